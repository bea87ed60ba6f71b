package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.internal.cbor.CborInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a written value holds, in a form that can be compared. Comparing records instead would trust
 * their {@code equals}, which may leave fields out.
 */
final class Content {
  private Content() {}

  static Object ofValue(Binding binding, @Nullable Object value) {
    return of(binding, written(binding, value));
  }

  /** That of some of a record's declared fields, and all its unknown ones. */
  static Object ofFields(RecordBinding record, Object value, Predicate<RecordField> wanted) {
    return of(record, written(record, value), wanted);
  }

  private static JsonNode written(Binding binding, @Nullable Object value) {
    Encoding out = new Encoding(0);
    Items.write(binding, out, value);
    return new CborInput(out.toArray(), 0).node();
  }

  /** Equal for equal values, in whatever order their sets and maps are. */
  static Object of(Binding binding, JsonNode node) {
    if (!node.isContainerNode()) {
      return scalar(node);
    }
    return switch (binding) {
      case Scalar scalar -> node;
      case OptionalBinding optional -> of(optional.content(), node);
      case SealedBinding family -> of(family.namedIn(node), node);
      case CollectionBinding collection -> {
        List<Object> items = new ArrayList<>();
        for (JsonNode item : node) {
          items.add(of(collection.element(), item));
        }
        // Records that hold arrays can be alike and yet be several elements of a set.
        yield collection.kind() == CollectionBinding.Kind.SET ? counted(items) : items;
      }
      case MapBinding map -> {
        Map<Object, Object> entries = new LinkedHashMap<>();
        for (Map.Entry<Object, MapBinding.Entry> entry : map.entries(node).entrySet()) {
          entries.put(entry.getKey(), of(map.value(), entry.getValue().value()));
        }
        yield map.isSorted() ? List.copyOf(entries.entrySet()) : entries;
      }
      case RecordBinding record -> of(record, node, field -> true);
    };
  }

  private static Object of(RecordBinding record, JsonNode node, Predicate<RecordField> wanted) {
    List<Object> parts = new ArrayList<>(List.of(record.name()));
    for (RecordField field : record.fields()) {
      if (wanted.test(field)) {
        parts.add(of(field.binding(), node.path(field.name())));
      }
    }
    if (record.carries()) {
      ObjectNode unknown = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) node);
      record.fields().forEach(field -> unknown.remove(field.name()));
      parts.add(unknown);
    }
    return parts;
  }

  private static Map<Object, Integer> counted(List<Object> items) {
    Map<Object, Integer> counts = new HashMap<>();
    items.forEach(item -> counts.merge(item, 1, Integer::sum));
    return counts;
  }

  private static Object scalar(JsonNode node) {
    return node.isBigDecimal() ? node.decimalValue() : node;
  }
}
