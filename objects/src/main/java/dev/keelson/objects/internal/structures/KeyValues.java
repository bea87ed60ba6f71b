package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.client.internal.table.KeyField;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.EmptyNumber;
import dev.keelson.objects.internal.codec.SealedBinding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Collects the values of an indexed field from a stored member. */
public final class KeyValues {
  private final String[] names;
  private final List<KeyField.Default> defaults;

  /** The stored types of the records on the way to the node at hand. */
  private final String[] types;

  private final List<Object> values = new ArrayList<>(1);

  private KeyValues(String path, List<KeyField.Default> defaults) {
    this.names = path.split("\\.", -1);
    this.defaults = defaults;
    this.types = new String[names.length];
  }

  static TableForms.Fields in(byte[] member) {
    Document document = Document.decode(member);
    JsonNode fields = document.fields();
    return field -> {
      KeyValues found = new KeyValues(field.path(), field.defaults());
      found.collectFromRecord(fields, document.type(), 0);
      return found.values;
    };
  }

  /** The values in a node that the first so many names of a path lead to. */
  public static List<Object> below(JsonNode node, String path, int depth) {
    KeyValues found = new KeyValues(path, List.of());
    if (depth < 1 || depth > found.names.length) {
      throw new IllegalArgumentException(
          "\"%.80s\" does not pass %d records".formatted(path, depth));
    }
    found.collect(node, depth);
    return found.values;
  }

  /** A stored value as a {@link TableKey} takes it. One that it refuses stays a node. */
  public static Object of(JsonNode node) {
    if (Document.isReference(node)) {
      return new TableKey.Reference(Document.target(node));
    } else if (node.isNumber()) {
      return node.numberValue();
    } else if (node.isBoolean()) {
      return node.booleanValue();
    }
    return node.isTextual() ? node.textValue() : node;
  }

  private void collect(JsonNode node, int depth) {
    if (node.isArray()) {
      node.forEach(element -> collect(element, depth));
    } else if (depth < names.length) {
      if (node.isObject()) {
        collectFromRecord(node, node.path(SealedBinding.TYPE_FIELD).asText(), depth);
      }
    } else if (!node.isMissingNode() && !node.isNull()) {
      values.add(of(node));
    }
  }

  private void collectFromRecord(JsonNode record, String type, int depth) {
    types[depth] = type;
    JsonNode next = record.path(names[depth]);
    boolean isPlainNull = next.isNull() && !(next instanceof EmptyNumber);
    for (KeyField.Default absent : defaults) {
      if ((next.isMissingNode() || (isPlainNull && !absent.optional()))
          && isAt(absent.records(), depth)) {
        values.addAll(absent.values());
        return;
      }
    }
    collect(next, depth + 1);
  }

  private boolean isAt(List<String> records, int depth) {
    return records.size() == depth + 1
        && IntStream.rangeClosed(0, depth)
            .allMatch(i -> records.get(i).isEmpty() || records.get(i).equals(types[i]));
  }
}
