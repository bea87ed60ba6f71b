package dev.keelson.cli.commands.recovery;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.backup.BackupFiles;
import dev.keelson.cli.backup.BackupSet;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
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
        """

        If it is interrupted, run it again. The result is a rehearsal until it is promoted.
        An unfinished restore serves only an admin's --rehearsal commands, and refuses their
        commits, `export` and `backup`.

        Names that the backup or --folder lists as revoked stay out, so give the original's
        folder. The command refuses if its admin or one of the new nodes is on that list.

        With --some-parts, give each machine the whole chain for its parts, as in `ship.3
        mon.3 tue.backup`. Each checks its files before loading them, and says which parts are
        still missing. The restore ends when the last part is loaded.

        The restored database has a new identity and a new history. Its commit numbers start
        at a random point at least a billion past the backup's. That is past any that the original
        has reached since, in up to 16 take-overs, and past those of the promoted restores that
        the cluster folders note. So all those are refused as too old.""")
public final class RestoreCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;
  @Mixin PromotionOptions declared;
  @Mixin SomePartsOption someParts;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A full backup, and then any incremental ones in order, each with its parts.")
  List<Path> files;

  @Option(names = "--promote", description = "Then do as `keelson promote` does.")
  boolean promote;

  @Override
  public Integer call() throws IOException {
    if (!promote && (declared.unreachedAreGone || declared.abandonLaterCommits)) {
      throw misuse("--unreached-are-gone and --abandon-later-commits need --promote");
    }
    if (promote && someParts.scope() == BackupFiles.Scope.SOME_PARTS) {
      throw misuse("With --some-parts, run `keelson promote` once all parts are restored");
    }
    ClientOptions cluster = connection.clientOptions();
    Restore restore = Restore.of(files, someParts.scope(), progress().meter("Checked"));
    Restore.Result result =
        restore.into(
            cluster,
            folder.get(),
            progress().meter("Restored"),
            note -> err().println(printable(note)));
    restore.chain().forEach(each -> out().println("Restored " + BackupCommand.describe(each)));
    if (!result.partsToLoad().isEmpty()) {
      out()
          .printf(
              "The restore is unfinished: it waits for %s.%n",
              BackupSet.nameParts(result.partsToLoad(), restore.chain().getFirst().partCount()));
      return 0;
    } else if (someParts.scope() == BackupFiles.Scope.SOME_PARTS) {
      out().println("All parts are restored.");
    }
    if (!restore.areas().isEmpty()) {
      out()
          .println(
              "Groups have the rights of the backup's time, less those known to be taken away. Check them with `keelson area list`.");
    }
    RestoredNames.share(cluster, folder.get(), restore.highestNode(), restore.revoked(), out());
    if (promote) {
      PromoteCommand.promote(cluster, folder.get(), declared, false, out());
    } else if (result.rehearsal()) {
      out()
          .println(
              "It is a rehearsal, which serves only commands with --rehearsal."
                  + " If it replaces the original, run `keelson promote`.");
    }
    return 0;
  }
}
