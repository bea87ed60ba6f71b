package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.data.FieldReverts.Outcome;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.Revert;
import dev.keelson.client.internal.txn.DryRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
        can take back. Commits that have been undone or reverted are left out.

        A field that anybody has written since is a conflict, whatever its value. So is a
        reference that would be left dangling, and a later change of a created object or of plain
        bytes. With those, or if it added to a sum, a commit that has a conflict stays whole.

        A later change of a root, or of an entry of an index or a set, stops it as it stops an
        undo. So does a step of an import or an alternative, or a change of a table's indexes.
        Locks and claims are checked only by --apply. If the commits do not fit one transaction,
        it says which to revert first.""")
public final class RevertCommand extends Subcommand {
  private record Run(Outcome outcome, long commit) {}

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
      description = "Leave what is in conflict as it is, and revert the rest.")
  private boolean keepsConflicts;

  @Option(names = "--apply", description = "Store the changes.")
  private boolean apply;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (Database database = connection.connect()) {
      UnfinishedRestore.refuse(database);
      History history = database.history();
      FieldReverts fields = new FieldReverts();
      Revert revert =
          ((Client) database)
              .revertOf(
                  author,
                  since.commitOrStartIn(history),
                  until.commitIn(history),
                  Thread::startVirtualThread,
                  fields::onWrite);
      Map<Long, List<String>> kept = new TreeMap<>();
      Run run;
      do {
        run = run(database, revert, fields, kept.keySet());
        kept.putAll(run.outcome.mustStay());
      } while (!run.outcome.mustStay().isEmpty());
      report(run, kept);
    }
    return 0;
  }

  private Run run(Database database, Revert revert, FieldReverts fields, Set<Long> kept) {
    Revert.Plan plan = revert.plan(kept);
    List<Outcome> outcomes = new ArrayList<>();
    long commit =
        DryRun.allowedIn(
            () ->
                database.write(
                    tx -> {
                      Outcome outcome = fields.applyIn(tx, revert.planIn(tx, plan));
                      outcomes.add(outcome);
                      if (!apply
                          || !outcome.mustStay().isEmpty()
                          || !(keepsConflicts
                              || (kept.isEmpty() && outcome.conflicts().isEmpty()))) {
                        DryRun.end(tx);
                      }
                    }));
    return new Run(outcomes.getLast(), commit);
  }

  private void report(Run run, Map<Long, List<String>> kept) {
    Revert.Plan plan = run.outcome.plan();
    List<Long> commits = plan.commits();
    plan.undone().forEach(each -> out().printf("Commit %d has been undone already.%n", each));
    if (commits.isEmpty() && kept.isEmpty() && run.outcome.changes().isEmpty()) {
      throw new CommandException("\"" + author + "\" has no commit to revert in that span.");
    }
    run.outcome.changes().forEach(line -> out().println(printable(line)));
    plan.structures().forEach(name -> out().println(printable(name + ": goes back")));
    List<String> conflicts = new ArrayList<>(run.outcome.conflicts());
    kept.forEach(
        (commit, lines) ->
            lines.forEach(line -> conflicts.add(line + ". All of commit " + commit + " stays")));
    conflicts.forEach(line -> out().println(printable("Conflict: " + line)));
    String span =
        commits.isEmpty()
            ? "what the undone commits had left"
            : String.format(
                Locale.ROOT,
                "%,d commits from %d to %d",
                commits.size(),
                commits.getFirst(),
                commits.getLast());
    if (!keepsConflicts && !conflicts.isEmpty()) {
      throw new CommandException(
          "Nothing was stored, because of the conflicts, such as: %s. --keep-conflicts leaves those as they are."
              .formatted(printable(conflicts.getFirst())));
    } else if (commits.isEmpty() && run.outcome.changes().isEmpty()) {
      out().println("Nothing was stored, since every commit stays.");
    } else if (!apply) {
      out().printf("Nothing was stored yet. Add --apply to revert %s.%n", span);
    } else if (run.commit == Commit.NONE) {
      out().printf("Nothing is left to revert of %s.%n", span);
    } else {
      out().printf("Commit %d reverted %s.%n", run.commit, span);
    }
  }
}
