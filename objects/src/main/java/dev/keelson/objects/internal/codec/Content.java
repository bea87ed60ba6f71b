package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.internal.cbor.CborInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  static boolean areEqual(Binding binding, @Nullable Object one, @Nullable Object other) {
    return isCopy(binding, one, other)
        || Arrays.equals(bytesOf(binding, one), bytesOf(binding, other))
        || ofValue(binding, one).equals(ofValue(binding, other));
  }

  /** Whether two containers hold the same instances, which is quick to see without writing them. */
  @SuppressWarnings({"IdentityHashMapUsage", "ReferenceEquality"}) // No equals is trusted.
  private static boolean isCopy(Binding binding, @Nullable Object one, @Nullable Object other) {
    if (one instanceof Map<?, ?> map && other instanceof Map<?, ?> copy) {
      return binding instanceof MapBinding bound
          && !bound.isSorted()
          && new IdentityHashMap<>(map).equals(new IdentityHashMap<>(copy));
    } else if (one instanceof Collection<?> items && other instanceof Collection<?> copy) {
      return Arrays.equals(items.toArray(), copy.toArray(), (a, b) -> a == b ? 0 : 1)
          || (binding instanceof CollectionBinding bound
              && bound.kind() == CollectionBinding.Kind.SET
              && instancesIn(items).equals(instancesIn(copy)));
    }
    return one != null
        && one.getClass().componentType() instanceof Class<?> element
        && element.isPrimitive()
        && Objects.deepEquals(one, other);
  }

  private static Set<Object> instancesIn(Collection<?> items) {
    Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>(items.size()));
    instances.addAll(items);
    return instances;
  }

  private static JsonNode written(Binding binding, @Nullable Object value) {
    return new CborInput(bytesOf(binding, value), 0).node();
  }

  private static byte[] bytesOf(Binding binding, @Nullable Object value) {
    Encoding out = new Encoding(0);
    Items.write(binding, out, value);
    return out.toArray();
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
      case RecordBinding record -> ofRecord(record, node);
    };
  }

  private static Object ofRecord(RecordBinding record, JsonNode node) {
    List<Object> parts = new ArrayList<>(List.of(record.name()));
    for (RecordField field : record.fields()) {
      parts.add(of(field.binding(), node.path(field.name())));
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
