package dev.keelson.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.objects.Document;
import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashSet;
import java.util.Set;

/** Writes the objects of one type as CSV. */
final class CsvTable {
  private CsvTable() {}

  /** Reads the objects twice, first for the columns. Returns the number of rows. */
  static long write(SelectedObjects objects, Writer text) throws IOException {
    Set<String> fields = fieldsOf(objects);
    try (CsvWriter out = new CsvWriter(text, '.')) {
      out.write(
          TextNode.valueOf("$id"),
          fields.stream().map(field -> TextNode.valueOf(LineWriter.escaped(field))).toList());
      objects.forEach(
          "Exported",
          (id, bytes) -> {
            JsonNode values = Document.decode(bytes).fields();
            out.write(LongNode.valueOf(id), fields.stream().map(values::path).toList());
          },
          _ -> {});
    }
    return objects.count();
  }

  private static Set<String> fieldsOf(SelectedObjects objects) {
    Set<String> fields = new LinkedHashSet<>();
    objects.forEach(
        "Read the fields of",
        (_, bytes) -> {
          Document.decode(bytes).fields().fieldNames().forEachRemaining(fields::add);
          if (fields.size() >= CsvWriter.MAX_COLUMNS) {
            throw new CommandException(
                "These objects need more than the %,d columns of a spreadsheet. Export JSON Lines."
                    .formatted(CsvWriter.MAX_COLUMNS));
          }
        },
        _ -> {});
    return fields;
  }
}
