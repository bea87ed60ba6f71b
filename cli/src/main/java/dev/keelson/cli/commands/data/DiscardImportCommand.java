package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Progress;
import dev.keelson.cli.transfer.ImportJournal;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.table.LoadNotice;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "discard-import",
    description = "Delete what a killed import left behind.",
    footer = "%nAn import that is still running fails. One that has set its roots loses nothing.")
public final class DiscardImportCommand extends Subcommand {
  @Parameters(paramLabel = "ROOT", description = "Its root, as `keelson roots` lists it.")
  private String root;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (Database database =
        Client.connectAsOperator(connection.clientOptions().withCacheBytes(Importer.CACHE_BYTES))) {
      if (database.<Boolean>update(tx -> LoadNotice.removeIfOrphaned(tx, root))) {
        out().println("Removed that root. Its import or copy had already ended.");
        return 0;
      }
      Progress progress = progress();
      ImportJournal.Removal removal = find(database).remove(status -> progress.say(status.get()));
      out()
          .println(
              removal.wasComplete()
                  ? "That import was complete. Its objects and roots stay."
                  : "Discarded the import. Objects deleted: %,d."
                      .formatted(removal.deletedObjects()));
    }
    return 0;
  }

  private ImportJournal find(Database database) {
    for (ImportJournal journal : ImportJournal.all(database)) {
      if (journal.root().equals(root)) {
        return journal;
      }
    }
    throw new CommandException(
        "No unfinished import has the root \"" + root + "\". `keelson roots` lists the roots.");
  }
}
