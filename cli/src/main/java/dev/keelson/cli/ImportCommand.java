package dev.keelson.cli;

import dev.keelson.cli.transfer.ImportJournal;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.client.Database;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "import", description = "Add the objects and roots in a JSON Lines file.")
final class ImportCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The file, gzipped if its name ends in .gz, or - for standard input.")
  private Path file;

  @Option(names = "--replace-roots", description = "Take over the names of roots that exist.")
  private boolean replaceRoots;

  @Mixin private TransferOptions transfer;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + " is a folder. Give a JSON Lines file.");
    }
    try (var job = new InterruptibleJob(progress());
        InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file);
        InputStream text =
            TransferOptions.isGzip(file) ? new GZIPInputStream(input, 1 << 16) : input;
        Database database =
            Database.connect(connection.clientOptions().withCacheBytes(Importer.CACHE_BYTES))) {
      for (ImportJournal other : ImportJournal.all(database)) {
        err()
            .printf(
                "Another import is unfinished. Unless it is still running, run `keelson discard-import %s`.%n",
                other.root());
      }
      Importer.Result result =
          new Importer(database, replaceRoots, job).run(text, transfer.scratch);
      out().printf("Imported %s.%n", TransferOptions.summary(result.objects(), result.roots()));
      if (result.roots() == 0 && result.objects() > 0) {
        out().println("The file names no root, so only an export will find these objects.");
      }
    } catch (ZipException | EOFException e) {
      if (!TransferOptions.isGzip(file)) {
        throw e;
      }
      throw new CommandException(
          "%s is not a whole gzip file (%s). Nothing was imported."
              .formatted(file, Objects.requireNonNullElse(e.getMessage(), "it ends early")));
    }
    return 0;
  }
}
