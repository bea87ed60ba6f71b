package dev.keelson.cli;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupReader;
import dev.keelson.cli.backup.Contents;
import dev.keelson.cli.backup.Section;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Copy the running database, as of one commit, into a new file.",
    footer = "%nIf it is interrupted, run it again.",
    subcommands = BackupCommand.Verify.class)
final class BackupCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file to make.")
  @Nullable Path file;

  @Option(
      names = "--since",
      paramLabel = "BACKUP",
      description = "Copy only what has changed since this earlier backup.")
  @Nullable Path base;

  @Override
  public Integer call() throws IOException {
    if (file == null) {
      throw misuse("Missing required parameter: 'FILE'");
    }
    Contents contents =
        Backup.take(
            connection.clientOptions(), file, base, progress().meter("Copied"), err()::println);
    out().println("Wrote " + file + ": " + describe(contents));
    return 0;
  }

  static String describe(Contents contents) {
    Section.Origin origin = contents.preamble().origin();
    return String.format(
        Locale.ROOT,
        "%,d %s (%s) and %,d roots of database %016x at commit %d, taken %s.",
        contents.end().objects(),
        origin.isIncremental() ? "changes since commit " + origin.since() : "objects",
        Units.bytes(contents.end().bytes()),
        contents.end().roots().size(),
        contents.header().database(),
        contents.header().commitNumber(),
        Moment.print(Instant.ofEpochMilli(contents.header().takenAtMillis())));
  }

  @Command(name = "verify", description = "Check every byte of a backup. Needs no cluster.")
  static final class Verify extends Subcommand {
    @Parameters(paramLabel = "FILE", description = "The backup.")
    Path file;

    @Override
    public Integer call() throws IOException {
      Contents contents = BackupReader.verify(file, progress().meter("Checked"));
      out().println(file + " is whole: " + describe(contents));
      return 0;
    }
  }
}
