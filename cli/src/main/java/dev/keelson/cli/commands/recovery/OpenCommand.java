package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.client.internal.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "open",
    description = "Let workstations use a new, empty database that waits for your word.",
    footer =
        "%nOne that was founded from read-only settings waits so, since it cannot tell its first"
            + " start from the loss of all its disks. Run this by hand, and never at each start.")
public final class OpenCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Override
  public Integer call() {
    try (AdminClient admin = AdminClient.connect(connection.clientOptions()).ofEitherKind()) {
      admin.openEmpty();
      out().printf("Database %016x serves workstations.%n", admin.describe().identity());
    }
    return 0;
  }
}
