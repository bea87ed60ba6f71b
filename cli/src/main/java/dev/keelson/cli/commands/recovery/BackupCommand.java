package dev.keelson.cli.commands.recovery;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupFiles;
import dev.keelson.cli.backup.BackupSet;
import dev.keelson.cli.backup.Contents;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.RestorePlan;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.Units;
import dev.keelson.client.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "backup",
    description = "Copy the running database, as of one commit, into a new file.",
    subcommands = {BackupCommand.Begin.class, BackupCommand.Verify.class},
    footer =
        """

        If it is interrupted, run it again. Within 12 hours it continues from FILE.partial, if
        the history still has that commit. Otherwise it starts over. The file is private to
        its owner, appears only when it is complete, and never replaces another. It cannot be
        a pipe. A run without --at never continues one that had it.

        It holds the baselines of its commit and of earlier ones, whenever they were named.

        An incremental backup may build on any earlier backup of the same database, however
        old, except one from `salvage` or from 0.1.0.

        A backup may have 2 to 1,000 parts, which need an admin's credentials. Each holds every
        N-th shard and all the roots. A part can be started, or taken again, while its commit is
        pinned or in the history.

        A baseline that is named or dropped between the starts of two parts is restored only if
        every part has its commit. Otherwise `verify` and `restore` name it. A part taken again
        after that fits only a restore that has not begun to load that part.""")
public final class BackupCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file to make.")
  @Nullable Path file;

  @Option(
      names = "--since",
      paramLabel = "BACKUP",
      description = "Copy only what has changed since this earlier backup, or any part of it.")
  @Nullable Path base;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      converter = PartConverter.class,
      description = "Copy only the K-th of N parts, such as 3/24. Needs --at.")
  Section.@Nullable Part part;

  @Option(
      names = "--at",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description =
          "Copy the database as it was at "
              + Moment.FORMS
              + ". For parts, give the number from `keelson backup begin`.")
  @Nullable Moment at;

  @Override
  public Integer call() throws IOException {
    if (file == null) {
      throw misuse("Missing required parameter: 'FILE'");
    }
    Meter meter = progress().meter("Copied");
    if (at != null) {
      long commit;
      try (Database database = connection.connect()) {
        commit = at.commitIn(database.history());
      }
      Contents contents =
          Backup.takePart(
              connection.clientOptions(),
              file,
              part == null ? Section.Part.WHOLE : part,
              commit,
              base,
              meter,
              err()::println);
      String share =
          part == null ? "" : BackupSet.nameParts(List.of(part.number()), part.count()) + ", with ";
      out().println("Wrote " + file + ": " + share + describe(contents));
    } else if (part == null) {
      Contents contents =
          Backup.take(connection.clientOptions(), file, base, meter, err()::println);
      out().println("Wrote " + file + ": " + describe(contents));
    } else {
      throw misuse("--part needs --at. Give all parts the number from `keelson backup begin`");
    }
    return 0;
  }

  static String describe(BackupSet backup) {
    return (backup.missingParts().isEmpty()
            ? ""
            : BackupSet.nameParts(backup.parts(), backup.partCount()) + ", with ")
        + describe(backup.contents());
  }

  static String describe(Contents contents) {
    Section.Origin origin = contents.preamble().origin();
    int baselines = contents.preamble().past().baselines().size();
    return String.format(
        Locale.ROOT,
        "%,d %s (%s) and %,d roots of database %016x at commit %d, taken %s.%s",
        contents.end().objects(),
        origin.isIncremental() ? "changes since commit " + origin.since() : "objects",
        Units.bytes(contents.end().bytes()),
        contents.end().roots().size(),
        contents.header().database(),
        contents.header().commitNumber(),
        Moment.print(Instant.ofEpochMilli(contents.header().takenAtMillis())),
        baselines == 0
            ? ""
            : " With %d baseline%s.".formatted(baselines, baselines == 1 ? "" : "s"));
  }

  static final class PartConverter implements ITypeConverter<Section.Part> {
    private static final Pattern FORM = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

    @Override
    public Section.Part convert(String text) {
      Matcher form = FORM.matcher(text);
      if (form.matches()) {
        var part =
            new Section.Part(Integer.parseInt(form.group(1)), Integer.parseInt(form.group(2)));
        if (part.isValid() && part.count() > 1) {
          return part;
        }
      }
      throw new TypeConversionException(
          "'%s' is not K/N, with N from 2 to %d and K from 1 to N"
              .formatted(text, Section.Part.MAX_COUNT));
    }
  }

  @Command(
      name = "begin",
      description = "Print the newest commit's number, for the parts of a backup.",
      footer =
          """

          The commit is pinned like a silent client's snapshot, until the next `backup begin`.
          To release it sooner, run `keelson pins --drop 0000000000000001`.""")
  static final class Begin extends Subcommand {
    @Mixin ConnectionOptions connection;

    @Override
    public Integer call() {
      out().println(Backup.begin(connection.clientOptions()));
      return 0;
    }
  }

  @Command(name = "verify", description = "Check every byte of a backup. Needs no cluster.")
  static final class Verify extends Subcommand {
    @Mixin SomePartsOption someParts;

    @Parameters(
        arity = "1..*",
        paramLabel = "FILE",
        description = "The backup or its parts, and then any that build on it.")
    List<Path> files;

    @Override
    public Integer call() throws IOException {
      RestorePlan plan = BackupFiles.verify(files, someParts.scope(), progress().meter("Checked"));
      for (BackupSet backup : plan.chain()) {
        String subject =
            backup.parts().size() == 1
                ? backup.file() + " is"
                : "%s and %d more are".formatted(backup.file(), backup.parts().size() - 1);
        out().println(subject + " whole: " + describe(backup));
      }
      plan.omissions().forEach(note -> err().println(printable(note)));
      return 0;
    }
  }
}
