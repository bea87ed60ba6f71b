package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.AreaBounds;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.KeyField;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Documents;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a table's members through its indexes, by keys that are given as text. */
public final class TableSearch {
  private final ObjectView view;
  private final long tableId;
  private final DocumentTable table;
  private final List<IndexSpec> indexes;

  /** For the table that these fields lead to from an object, or that object itself. */
  public TableSearch(ObjectView view, long start, List<String> fields) {
    long id = start;
    for (String field : fields) {
      JsonNode value = new Column(field).ownValueIn(documentOf(view, id).fields());
      if (!Document.isReference(value)) {
        throw new CommandException("Object %d has no reference in \"%s\".".formatted(id, field));
      }
      id = Column.follow(view.raw(), id, field, value);
    }
    if (!Membership.isDefinition(view.raw().get(id))) {
      throw new CommandException(
          "Object %d is no table. Add the fields that lead to one: %s"
              .formatted(id, String.join(", ", fieldsWithReferences(documentOf(view, id)))));
    }
    this.view = view;
    tableId = id;
    table = new DocumentTable(id);
    indexes =
        TableDefinition.read(view.raw(), id).ready().stream()
            .filter(index -> !index.fields().isEmpty())
            .toList();
  }

  public Stream<Ref<Document>> all() {
    return members(table.all(view));
  }

  /** The key has values for the first fields of an index. */
  public Stream<Ref<Document>> where(Map<String, String> key) {
    IndexSpec index = indexFor(key, Map.of());
    return members(table.where(view, pathsOf(index), valuesOf(index, key)));
  }

  /** From one key up to another, which is left out. An empty key leaves that end open. */
  public Stream<Ref<Document>> range(Map<String, String> from, Map<String, String> to) {
    IndexSpec index = indexFor(from, to);
    return members(table.range(view, pathsOf(index), endOf(index, from), endOf(index, to), false));
  }

  /**
   * Those whose box meets the one with these corners.
   *
   * @param field one that holds the box, or is the index's first. Empty if there is one such index
   */
  public Stream<Ref<Document>> intersecting(String field, List<String> corners) {
    List<List<String>> fitting =
        indexes.stream()
            .filter(index -> index.kind() == IndexSpec.Kind.BOX)
            .map(TableSearch::pathsOf)
            .filter(paths -> paths.size() == corners.size())
            .filter(paths -> field.isEmpty() || (paths.getFirst() + ".").startsWith(field + "."))
            .distinct()
            .toList();
    if (fitting.size() != 1) {
      throw new CommandException(
          "%s for %d numbers. The table has: %s"
              .formatted(
                  fitting.isEmpty() ? "There is no such box index" : "Name the field of the box",
                  corners.size(),
                  indexes));
    }
    return members(
        table.intersecting(
            view,
            fitting.getFirst(),
            corners.stream().map(text -> number(text, "a box")).toList()));
  }

  private Stream<Ref<Document>> members(Stream<Ref<Document>> entries) {
    return entries.filter(entry -> AreaBounds.isMember(view.raw(), tableId, entry.id()));
  }

  private IndexSpec indexFor(Map<String, String> one, Map<String, String> other) {
    return indexes.stream()
        .filter(index -> index.kind() != IndexSpec.Kind.BOX)
        .filter(beginsWith(one).and(beginsWith(other)))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "No index of the table begins with these fields. It has: " + indexes));
  }

  private static Predicate<IndexSpec> beginsWith(Map<String, String> key) {
    return index ->
        key.size() <= index.fields().size()
            && key.keySet().containsAll(pathsOf(index).subList(0, key.size()));
  }

  private static List<String> pathsOf(IndexSpec index) {
    return index.fields().stream().map(KeyField::path).toList();
  }

  private static @Nullable List<JsonNode> endOf(IndexSpec index, Map<String, String> key) {
    return key.isEmpty() ? null : valuesOf(index, key);
  }

  private static List<JsonNode> valuesOf(IndexSpec index, Map<String, String> key) {
    return index.fields().stream()
        .limit(key.size())
        .map(field -> valueOf(field, key.getOrDefault(field.path(), "")))
        .toList();
  }

  private static JsonNode valueOf(KeyField field, String text) {
    if (field.order() == KeyField.Order.NONE) {
      if (!text.matches("#?\\d{1,18}")) {
        throw misfit(text, "an object's id", field.path());
      }
      return Document.reference(Long.parseLong(text.replace("#", "")));
    }
    return switch (field.type()) {
      case TEXT, MICROSECONDS, REFERENCE -> TextNode.valueOf(text);
      case EXACT, FLOAT, DOUBLE -> number(text, field.path());
      case FLAG -> {
        if (!text.matches("true|false")) {
          throw misfit(text, "true or false", field.path());
        }
        yield BooleanNode.valueOf(text.equals("true"));
      }
      case UNSTATED ->
          throw new CommandException(
              "The index on %s is from release 0.5.0, and does not say whether it holds text or numbers. Add it again from the program."
                  .formatted(field.path()));
    };
  }

  private static JsonNode number(String text, String purpose) {
    try {
      return DecimalNode.valueOf(new BigDecimal(text.strip()));
    } catch (NumberFormatException e) {
      throw misfit(text, "a number, such as -1.5,", purpose);
    }
  }

  private static CommandException misfit(String text, String wanted, String purpose) {
    return new CommandException("Give %s for %s, and not \"%s\".".formatted(wanted, purpose, text));
  }

  private static Document documentOf(ObjectView view, long id) {
    byte[] stored = view.raw().get(id);
    if (stored != null && Document.isDocument(stored)) {
      return Documents.read(stored);
    }
    throw new CommandException("Object " + id + " is neither a table nor a record.");
  }

  private static List<String> fieldsWithReferences(Document document) {
    return document.fields().properties().stream()
        .filter(field -> Document.isReference(field.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
