package dev.keelson.cli.commands.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.TextTable;
import dev.keelson.cli.tables.Column;
import dev.keelson.cli.tables.Rows;
import dev.keelson.cli.tables.Sheet;
import dev.keelson.cli.tables.TableSearch;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.objects.Document;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectSnapshot;
import dev.keelson.objects.Ref;
import dev.keelson.protocol.FileFacts;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists a table's members. */
@Command(
    name = "query",
    description = "Find a table's members by key, range or box.",
    footer =
        """

        A search needs an index. Repeat --key, --from or --to for an index of several fields.
        Without any, all members are listed. For example:
          keelson query hull-12 parts --key tag=P-17 --select tag,kg,material/grade""")
public final class QueryCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "ID|ROOT", description = "The table, or its owner.")
  private String start;

  @Parameters(index = "1..*", paramLabel = "FIELD", description = "The fields that lead to it.")
  private List<String> path = new ArrayList<>();

  @Option(names = "--key", paramLabel = "FIELD=VALUE", description = "Those with this value.")
  private Map<String, String> key = new LinkedHashMap<>();

  @Option(names = "--from", paramLabel = "FIELD=VALUE", description = "Those from this value on.")
  private Map<String, String> from = new LinkedHashMap<>();

  @Option(names = "--to", paramLabel = "FIELD=VALUE", description = "Those below this value.")
  private Map<String, String> to = new LinkedHashMap<>();

  @Option(
      names = "--box",
      paramLabel = "[FIELD=]X,Y,Z,X,Y,Z",
      description = "Those whose box meets this one. Give the numbers in the index's order.")
  private @Nullable String box;

  @Option(
      names = "--select",
      split = ",",
      paramLabel = "FIELD",
      description =
          "The columns. a.b is in a nested record, and a/b in the object that a refers to. Default: all fields.")
  private List<String> select = new ArrayList<>();

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "COUNT",
      description = "Only the first so many.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = "--at",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "As they were at " + Moment.FORMS + ".")
  private @Nullable Moment at;

  @Option(names = "--json", description = "Print one JSON object a member.")
  private boolean json;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "Make a file for a spreadsheet, which `keelson update` takes back.")
  private @Nullable Path csv;

  @Option(names = "--decimal-comma", description = "In that file, write 1,5 for 1.5.")
  private boolean hasDecimalComma;

  @Mixin private ConnectionOptions connection;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(!key.isEmpty(), !(from.isEmpty() && to.isEmpty()), box != null)
            .filter(isGiven -> isGiven)
            .count()
        > 1) {
      throw misuse("Search by one of a key, a range and a box");
    } else if (json && csv != null) {
      throw misuse("Give either --json or --csv");
    } else if (repeatsAField()) {
      throw misuse("Give one value for each field");
    } else if (limit < 0) {
      throw misuse("--limit must be 0 or more");
    }
    try (Keelson db = Keelson.of(connection.connect())) {
      UnfinishedRestore.refuse(db.raw());
      try (ObjectSnapshot view =
          at == null ? db.snapshot() : db.history().asOf(at.commitIn(db.raw().history()))) {
        long commit = view.raw().commitNumber();
        LongStream found =
            search(new TableSearch(view, ObjectNames.idOf(view.raw(), start), path))
                .mapToLong(Ref::id)
                .distinct();
        // A stream that cannot end early fetches its index in fewer round trips.
        long[] ids = (limit == Long.MAX_VALUE ? found : found.limit(limit)).toArray();
        Rows rows = new Rows(view.raw(), ids, select.stream().distinct().map(Column::new).toList());
        if (csv != null) {
          writeSheet(rows, commit, csv);
          out()
              .printf(
                  Locale.ROOT, "Wrote %s: %,d rows as of commit %d.%n", csv, ids.length, commit);
        } else if (json) {
          printJson(rows);
        } else {
          printTable(rows);
        }
      }
    }
    return 0;
  }

  /** The later value has then silently replaced the earlier one. */
  private boolean repeatsAField() {
    return Stream.of("--key", "--from", "--to")
        .map(command::findOption)
        .anyMatch(
            option -> option.originalStringValues().size() > option.<Map<?, ?>>getValue().size());
  }

  private Stream<Ref<Document>> search(TableSearch table) {
    if (box != null) {
      int end = box.lastIndexOf('=');
      return table.intersecting(
          box.substring(0, Math.max(end, 0)), List.of(box.substring(end + 1).split(",", -1)));
    } else if (!key.isEmpty()) {
      return table.where(key);
    }
    return from.isEmpty() && to.isEmpty() ? table.all() : table.range(from, to);
  }

  /** The file appears only once it is whole and on disk. */
  private void writeSheet(Rows rows, long commit, Path file) throws IOException {
    if (FileFacts.isTaken(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path partial =
        file.resolveSibling("%s.%s.partial".formatted(file.getFileName(), UUID.randomUUID()));
    try {
      try (FileChannel out = FileChannel.open(partial, CREATE_NEW, WRITE)) {
        Sheet.write(
            rows,
            commit,
            hasDecimalComma ? ',' : '.',
            new BufferedWriter(
                new OutputStreamWriter(Channels.newOutputStream(out), UTF_8.newEncoder())));
        out.force(true);
      }
      Files.move(partial, file);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private void printJson(Rows rows) {
    List<String> names = rows.names();
    var out = out();
    rows.stream()
        .takeWhile(_ -> !out.checkError())
        .forEach(
            row -> {
              ObjectNode line = JsonNodeFactory.instance.objectNode().put("id", row.id());
              ObjectNode values = line.putObject("value");
              for (int i = 0; i < names.size(); i++) {
                if (!row.values().get(i).isMissingNode()) {
                  values.set(names.get(i), row.values().get(i));
                }
              }
              out.println(LineWriter.json(line));
            });
  }

  private void printTable(Rows rows) {
    TextTable.print(
        Stream.concat(
                Stream.of(after("ID", rows.names().stream())),
                rows.stream()
                    .map(
                        row -> after("" + row.id(), row.values().stream().map(QueryCommand::text))))
            .toList(),
        out());
  }

  private static List<String> after(String first, Stream<String> others) {
    return Stream.concat(Stream.of(first), others).toList();
  }

  private static String text(JsonNode value) {
    if (Document.isReference(value)) {
      return "#" + Document.target(value);
    } else if (value.isTextual()) {
      return value.textValue();
    }
    return value.isNull() || value.isMissingNode() ? "" : LineWriter.json(value);
  }
}
