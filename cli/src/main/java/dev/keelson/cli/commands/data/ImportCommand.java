package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.FileOrStream;
import dev.keelson.cli.transfer.GzipInput;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.FileFacts;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.input.ProxyInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Add the objects and roots in a JSON Lines file.",
    footer = "%nIf it is killed or loses the cluster, run it again with the same file.")
public final class ImportCommand extends Subcommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The file, gzipped if its name ends in .gz, or - for standard input.")
  private FileOrStream source;

  @Option(names = "--replace-roots", description = "Take over the names of roots that exist.")
  private boolean replaceRoots;

  @Option(names = "--area", description = "Put the objects in this area. Default: in none.")
  private String area = "";

  @Mixin private TransferOptions transfer;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    Path file = source.file();
    if (file != null && FileFacts.isDirectory(file)) {
      throw new CommandException(file + " is a folder. Give a JSON Lines file.");
    } else if (file != null && TransferOptions.isCsv(file)) {
      throw new CommandException(
          "CSV cannot be imported. Convert %s to JSON Lines, as in docs/develop/import.md."
              .formatted(file));
    }
    try (var job = new InterruptibleJob(progress());
        InputStream input = file == null ? System.in : Files.newInputStream(file);
        InputStream text = file != null && TransferOptions.isGzip(file) ? gunzip(input) : input;
        Database database = Client.connectAsOperator(options())) {
      Importer.Result result =
          new Importer(
                  database, options(), replaceRoots, job, note -> err().println(printable(note)))
              .run(text, transfer.scratch);
      out().printf("Imported %s.%n", TransferOptions.summary(result.objects(), result.roots()));
      if (result.roots() == 0 && result.objects() > 0) {
        out().println("The file names no root, so only an export will find these objects.");
      }
    }
    return 0;
  }

  private ClientOptions options() {
    return connection.clientOptions().withCacheBytes(Importer.CACHE_BYTES).withArea(area);
  }

  private InputStream gunzip(InputStream input) throws IOException {
    try {
      return new ProxyInputStream(new GzipInput(input)) {
        @Override
        protected void handleIOException(IOException e) {
          throw notWhole(e);
        }
      };
    } catch (IOException e) {
      throw notWhole(e);
    }
  }

  private CommandException notWhole(IOException cause) {
    String damage = cause instanceof EOFException ? "it ends early" : "it is damaged or unreadable";
    var error =
        new CommandException(
            "%s is not a whole gzip file (%s). Nothing was imported."
                .formatted(source.file(), damage));
    error.initCause(cause);
    return error;
  }
}
