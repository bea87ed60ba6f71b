package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.internal.undo.UndoMessages;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "undo",
    description = "Put back what a commit changed, in a new commit.",
    footer =
        "%nIt changes nothing if any of the commit's objects has changed since. An undo of over 64 MiB"
            + " takes several commits. If that is interrupted, run it again to finish it.")
public final class UndoCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "COMMIT", description = "Its number, as `keelson log` shows it.")
  long commit;

  @Override
  public Integer call() {
    try (Database database = connection.connect()) {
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
}
