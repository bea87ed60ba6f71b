package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.txn.DryRun;
import dev.keelson.client.internal.work.Revert;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes back what one author committed in a span. */
@Command(
    name = "revert",
    description = "Take back an author's commits in a span, field by field, and keep later work.",
    footer =
        """

        It lists the changes, and stores them only with --apply: all in one commit, which `undo`
        can take back. A field that no longer has the author's value is a conflict.

        Any other later change stops it, as it stops an undo: to a created object, plain bytes, a
        root, or an entry of an index or a set. So does a step of an import or an alternative, or a
        change of a table's indexes. Commits that have been undone are left out. Locks and claims
        are checked only by --apply. If the commits do not fit one transaction, it says which to
        revert first.""")
public final class RevertCommand extends Subcommand {
  @Option(names = "--author", required = true, description = "As `keelson log` shows the name.")
  private String author;

  @Option(
      names = "--since",
      required = true,
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "The commits after " + Moment.FORMS + ".")
  private Moment since;

  @Option(
      names = "--until",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "Up to and including this one. Default: the present.")
  private Moment until = new Moment(History::newest);

  @Option(
      names = "--keep-conflicts",
      description = "Leave the fields in conflict as they are, and revert the rest.")
  private boolean keepsConflicts;

  @Option(names = "--apply", description = "Store the changes.")
  private boolean apply;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (Database database = connection.connect()) {
      UnfinishedRestore.refuse(database);
      History history = database.history();
      long after = since.commitOrStartIn(history);
      StandingCommits standing = new StandingCommits(author, until.commitIn(history));
      history.commitsAfter(after).forEach(standing::add);
      List<Long> commits = standing.commits();
      standing.undone().forEach(each -> out().printf("Commit %d has been undone already.%n", each));
      if (commits.isEmpty()) {
        throw new CommandException("\"" + author + "\" has no commit to revert in that span.");
      }
      revert(database, commits);
    }
    return 0;
  }

  private void revert(Database database, List<Long> commits) {
    Revert revert = ((Client) database).revertOf(commits, Thread::startVirtualThread);
    List<String> changes = new ArrayList<>();
    List<String> conflicts = new ArrayList<>();
    long commit =
        DryRun.allowedIn(
            () ->
                database.write(
                    tx -> {
                      FieldReverts fields = new FieldReverts(tx);
                      revert.applyIn(tx, author, fields);
                      changes.clear();
                      changes.addAll(fields.changes());
                      conflicts.clear();
                      conflicts.addAll(fields.conflicts());
                      if (!apply || !(keepsConflicts || conflicts.isEmpty())) {
                        DryRun.end(tx);
                      }
                    }));
    changes.forEach(line -> out().println(printable(line)));
    revert.structures().forEach(name -> out().println(printable(name + ": goes back")));
    conflicts.forEach(line -> out().println(printable("Conflict: " + line)));
    String span =
        String.format(
            Locale.ROOT,
            "%,d commits from %d to %d",
            commits.size(),
            commits.getFirst(),
            commits.getLast());
    if (!keepsConflicts && !conflicts.isEmpty()) {
      throw new CommandException(
          "Nothing was stored, because of the conflicts. --keep-conflicts leaves those fields as they are.");
    } else if (!apply) {
      out().printf("Nothing was stored yet. Add --apply to revert %s.%n", span);
    } else if (commit == Commit.NONE) {
      out().printf("Nothing is left to revert of %s.%n", span);
    } else {
      out().printf("Commit %d reverted %s.%n", commit, span);
    }
  }
}
