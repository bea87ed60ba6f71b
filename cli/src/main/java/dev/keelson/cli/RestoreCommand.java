package dev.keelson.cli;

import dev.keelson.cli.backup.Restore;
import dev.keelson.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Load a backup into a new, empty cluster of any size.",
    footer =
        "%nIf it is interrupted, run it again. The result is a rehearsal until it is promoted.")
final class RestoreCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;
  @Mixin PromotionOptions declared;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A full backup, and then any incremental ones in order.")
  List<Path> files;

  @Option(names = "--promote", description = "Then do as `keelson promote` does.")
  boolean promote;

  @Override
  public Integer call() throws IOException {
    if (!promote && (declared.unreachedAreGone || declared.abandonLaterCommits)) {
      throw misuse("--unreached-are-gone and --abandon-later-commits need --promote");
    }
    ClientOptions cluster = connection.clientOptions();
    Restore restore = Restore.of(files, progress().meter("Checked"));
    boolean rehearsal = restore.into(cluster, folder.get(), progress().meter("Restored"));
    restore.chain().forEach(each -> out().println("Restored " + BackupCommand.describe(each)));
    RestoredNames.share(cluster, folder.get(), restore.highestNode());
    if (promote) {
      PromoteCommand.promote(cluster, folder.get(), declared, false, out());
    } else if (rehearsal) {
      out()
          .println(
              "It is a rehearsal, which serves only commands with --rehearsal."
                  + " If it replaces the original, run `keelson promote`.");
    }
    return 0;
  }
}
