package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.tables.EarlierUpdates;
import dev.keelson.cli.tables.Sheet;
import dev.keelson.cli.tables.SheetChanges;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.txn.DryRun;
import dev.keelson.objects.Keelson;
import dev.keelson.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes back a spreadsheet. */
@Command(
    name = "update",
    description = "Store the cells that you have changed in a file from `keelson query --csv`.",
    footer =
        """

        It lists the changes, and stores them only with --apply: all in one commit, or none.
        A row that you edited is refused if its object has changed since the query.""")
public final class UpdateCommand extends Subcommand {
  private static final int SHOWN_VALUES = 10;

  @Parameters(paramLabel = "FILE", description = "The file, saved as CSV in UTF-8.")
  private Path file;

  @Option(names = "--apply", description = "Store the changes.")
  private boolean apply;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    Sheet sheet = Sheet.read(file);
    try (Keelson db = Keelson.of(connection.connect())) {
      UnfinishedRestore.refuse(db.raw());
      SheetChanges edits = new SheetChanges(db, sheet, author());
      edits.changes().forEach(this::print);
      edits.untriedValues().forEach(this::printUntried);
      List<String> refusals = new ArrayList<>();
      long commit =
          DryRun.allowedIn(
              () ->
                  db.write(
                      tx -> {
                        refusals.clear();
                        refusals.addAll(edits.refusals());
                        refusals.addAll(edits.writeIn(tx));
                        tx.setMessage(EarlierUpdates.messageFor(sheet, file));
                        if (!apply) {
                          DryRun.end(tx.raw());
                        }
                      }));
      if (!refusals.isEmpty()) {
        refusals.forEach(refusal -> err().println(printable(refusal)));
        throw new CommandException("Nothing was stored, for the reasons above.");
      }
      String cells = String.format(Locale.ROOT, "%,d changed cells", edits.changes().size());
      if (edits.changes().isEmpty()) {
        out().println("No cell has been changed.");
      } else if (apply) {
        out().printf("Commit %d stored %s.%n", commit, cells);
      } else {
        out().printf("Nothing was stored yet. Add --apply to store %s.%n", cells);
      }
    }
    return 0;
  }

  private String author() throws IOException {
    ClientOptions options = connection.clientOptions();
    Path folder = options.credentials();
    return folder != null
        ? Credentials.subjectOf(Credentials.load(folder).certificate()).name()
        : options.name();
  }

  private void printUntried(String column, SequencedSet<JsonNode> values) {
    String some =
        values.stream()
            .limit(SHOWN_VALUES)
            .map(LineWriter::json)
            .map("%.40s"::formatted)
            .collect(Collectors.joining(", "));
    out()
        .println(
            printable(
                "Check that your programs accept these values of %s, which no row had: %s%s"
                    .formatted(
                        column,
                        some,
                        values.size() > SHOWN_VALUES
                            ? " and %d more".formatted(values.size() - SHOWN_VALUES)
                            : "")));
  }

  private void print(SheetChanges.Change change) {
    out()
        .println(
            printable(
                "Row %d, object %d, %s: %s -> %s"
                    .formatted(
                        change.row(),
                        change.id(),
                        change.column(),
                        LineWriter.json(change.from()),
                        LineWriter.json(change.to()))));
  }
}
