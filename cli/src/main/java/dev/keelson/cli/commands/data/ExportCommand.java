package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.EscapingWriter;
import dev.keelson.cli.console.FileOrStream;
import dev.keelson.cli.console.StandardOutput;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.cli.transfer.Exporter;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.cli.transfer.Selection;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.Database;
import dev.keelson.protocol.FileFacts;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write one snapshot of the database as JSON Lines or CSV.")
public final class ExportCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      defaultValue = FileOrStream.STREAM,
      description = "The file to make, gzipped if its name ends in .gz. Default: standard output.")
  private FileOrStream target;

  @Option(names = "--force", description = "Replace the file if it exists.")
  private boolean force;

  @Option(
      names = "--root",
      paramLabel = "NAME",
      description = "Only this root and what it leads to.")
  private @Nullable String root;

  @Option(
      names = "--follow",
      paramLabel = "AREA",
      description =
          "With --root, also follow references from other areas into this one. '' is outside all areas. It may be repeated.")
  private Set<String> followedAreas = new LinkedHashSet<>();

  @Option(names = "--type", paramLabel = "NAME", description = "Only the objects of this type.")
  private @Nullable String type;

  @Option(
      names = "--csv",
      description = "Write CSV, as for a file named *.csv: a row an object. Needs --type.")
  private boolean csv;

  @Option(
      names = "--at",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "As it was at " + Moment.FORMS + ".")
  private @Nullable Moment at;

  @Option(
      names = "--without-alternative",
      paramLabel = "NAME",
      description = "Leave out this alternative's edits. It may be repeated.")
  private Set<String> withoutAlternatives = new LinkedHashSet<>();

  @Mixin private TransferOptions transfer;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    // JSON Lines under that name would be opened in a spreadsheet, with their formulas.
    csv |= target.file() != null && TransferOptions.isCsv(target.file());
    if (csv && type == null) {
      throw new CommandException("A CSV file holds the objects of one type. Add --type NAME.");
    }
    Exporter.Result result;
    try (var job = new InterruptibleJob(progress())) {
      // Unlike System.out, this stream reports a full disk or a closed pipe.
      Path file = target.file();
      result =
          file == null
              ? export(new FileOutputStream(FileDescriptor.out), job)
              : exportToFile(file, job);
    }
    err()
        .printf(
            "Exported %s as of commit %d.%n",
            TransferOptions.summary(result.objects(), result.roots()), result.commitNumber());
    result.omissions().forEach(omission -> err().println(printable(omission)));
    if (result.plainObjects() > 0) {
      err()
          .printf(
              "%,d of them are plain bytes. An import gives objects new ids, and cannot update ids inside those.%n",
              result.plainObjects());
    }
    if (result.leftOut() > 0) {
      err()
          .printf(
              "They refer to objects of other types or areas (%,d), so import will refuse this file by itself.%n",
              result.leftOut());
    }
    return 0;
  }

  /** The file appears only once it is whole and on disk. */
  private Exporter.Result exportToFile(Path file, Reporter reporter) throws IOException {
    if (FileFacts.exists(file) && !FileFacts.isRegularFile(file)) {
      throw new CommandException(
          file + " is not a file. Leave it out to write to standard output.");
    }
    if (FileFacts.isTaken(file) && !force) {
      throw new CommandException(file + " already exists. Give --force to replace it.");
    }
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path partial = Files.createTempFile(folder.toRealPath(), file.getFileName() + ".", ".partial");
    try {
      Exporter.Result result;
      try (var output = new FileOutputStream(partial.toFile());
          OutputStream text =
              TransferOptions.isGzip(file) ? new GZIPOutputStream(output, 1 << 16) : output) {
        result = export(text, reporter);
        if (text instanceof GZIPOutputStream gzip) {
          gzip.finish();
        }
        output.getFD().sync();
      }
      if (force) {
        Files.move(partial, file, ATOMIC_MOVE);
      } else {
        Files.move(partial, file);
      }
      PrivateFiles.syncFolderOf(file);
      return result;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private Exporter.Result export(OutputStream output, Reporter reporter) throws IOException {
    try (Database database = connection.connect()) {
      UnfinishedRestore.refuse(database);
      var selection =
          new Selection(
              root,
              type,
              at == null ? null : at.commitIn(database.history()),
              withoutAlternatives,
              followedAreas);
      return csv
          ? Exporter.csv(database, selection, csvWriter(output), transfer.scratch, reporter)
          : Exporter.run(database, selection, output, transfer.scratch, reporter);
    }
  }

  /** CSV has no escapes, so a file or a pipe gets the exact text, and only a terminal does not. */
  private Writer csvWriter(OutputStream output) {
    Writer exact = new OutputStreamWriter(output, UTF_8);
    return target.file() == null && StandardOutput.isTerminal() ? new EscapingWriter(exact) : exact;
  }
}
