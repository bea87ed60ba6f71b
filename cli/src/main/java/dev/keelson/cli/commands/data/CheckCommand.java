package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.transfer.Verifier;
import dev.keelson.client.Database;
import dev.keelson.client.internal.table.TableCheck;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "check",
    description = "Verify the indexes and declared references of all tables.",
    footer = "%nIt reads one snapshot, changes nothing, and exits with 1 if it finds a fault.")
public final class CheckCommand extends Subcommand {
  @Mixin private TransferOptions transfer;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (var job = new InterruptibleJob(progress());
        Database database = connection.connect()) {
      TableCheck.Totals totals =
          Verifier.run(
              database, transfer.scratch, job, fault -> out().println(Printable.printable(fault)));
      out()
          .printf(
              "Tables: %,d. Members: %,d. Entries: %,d. Faults: %,d.%n",
              totals.tables(), totals.members(), totals.entries(), totals.faults());
      if (totals.faults() > 0) {
        out().println("To mend an index, drop it and add it again.");
      }
      return totals.faults() == 0 ? 0 : 1;
    }
  }
}
