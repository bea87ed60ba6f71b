package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.undo.UndoMessages;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "undo",
    description = "Put back what a commit changed, in a new commit.",
    footer =
        "%nIt changes nothing if any of the commit's objects has changed since. An undo of over 64 MiB"
            + " takes several commits. If that is interrupted, run it again to finish it. The sums"
            + " that it changes cannot be read until then.")
public final class UndoCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "COMMIT", description = "Its number, as `keelson log` shows it.")
  long commit;

  @Option(
      names = "--release-sum",
      paramLabel = "ID",
      description =
          "For an unfinished undo that can never end, as in a copy or a restored backup: undo"
              + " nothing, and let this sum be read again. Its total needs correcting.")
  @Nullable Long sum;

  @Override
  public Integer call() {
    try (Database database = connection.connect()) {
      if (sum != null) {
        release(database, sum);
        return 0;
      }
      long undoing = database.history().undo(commit);
      if (undoing == Commit.NONE) {
        out().printf("Commit %d changed nothing, so there is nothing to undo.%n", commit);
      } else if (!database
          .history()
          .commit(undoing)
          .message()
          .equals(UndoMessages.ofUndo(commit))) {
        out()
            .printf(
                "Commit %d finished undoing commit %d. `keelson log` lists its parts.%n",
                undoing, commit);
      } else {
        out().printf("Commit %d undid commit %d.%n", undoing, commit);
      }
    }
    return 0;
  }

  private void release(Database database, long id) {
    long total =
        database.update(
            tx -> {
              StoredSums sums = new StoredSums(tx);
              if (!IndexNodes.isOfSum(tx.get(id))
                  || sums.load(id).unfinishedUndoOf(commit) == null) {
                throw new CommandException(
                    "Object %d is no sum that waits for the undo of commit %d."
                        .formatted(id, commit));
              }
              sums.setUnfinished(id, commit, null);
              tx.setMessage("Release Sum#%d from the undo of commit %d".formatted(id, commit));
              return sums.storedTotal(id);
            });
    out()
        .printf(
            "Sum#%d reads %d again. That does not count what the undo has put back so far, so"
                + " correct it with an addition.%n",
            id, total);
  }
}
