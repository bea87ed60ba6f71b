package dev.keelson.cli;

import dev.keelson.cli.backup.BackupReader;
import dev.keelson.cli.backup.Contents;
import dev.keelson.cli.backup.Restore;
import dev.keelson.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Load a backup into a new, empty cluster of any size.",
    footer = "%nIf it is interrupted, run it again.")
final class RestoreCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "FILE", description = "The backup.")
  Path file;

  @Override
  public Integer call() throws IOException {
    ClientOptions cluster = connection.clientOptions();
    // Damage that turned up half way would leave the cluster neither empty nor restored.
    Contents contents = BackupReader.verify(file, progress().meter("Checked"));
    Restore.run(cluster, file, contents, progress().meter("Restored"));
    out().println("Restored " + BackupCommand.describe(contents));
    return 0;
  }
}
