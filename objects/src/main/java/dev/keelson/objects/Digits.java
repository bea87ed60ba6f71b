package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stored digits of the values that a program carries from the elements that it takes out
 * of a collection into those that it builds for it, as when it moves a point along one axis.
 *
 * <p>It pairs no elements. A value gets the digits of the one that left the same field and reads as
 * it does. If different ones do, the write is refused. The same goes for the order and the
 * duplicates of what it reads as a set or a sorted map. Likewise a number or flag that those which
 * left did not have yet stays absent, unless one of them had the value that absence reads as.
 */
final class Digits {
  private final Map<Inventory.Value, Inventory.Reading> inexact = new HashMap<>();
  private final Set<Inventory.Value> ambiguous = new HashSet<>();

  /** By path, whether absence is the only source of what a missing field reads as. */
  private final Map<String, Boolean> unset = new HashMap<>();

  Digits(Inventory gone) {
    gone.records().forEach(this::noteUnset);
    List<Inventory.Reading> readings = gone.readings();
    for (Inventory.Reading reading : readings) {
      if (!reading.isExact()) {
        inexact.put(reading.value(), reading);
      } else if (!Views.identical(reading.view(), reading.stored())) {
        inexact.putIfAbsent(reading.value(), reading); // The same number, of another kind.
      }
    }
    for (Inventory.Reading reading : readings) {
      if (!inexact.isEmpty()
          && inexact.get(reading.value()) instanceof Inventory.Reading other
          && !Views.identical(other.stored(), reading.stored())) {
        ambiguous.add(reading.value());
      }
    }
  }

  private void noteUnset(Inventory.Nested record) {
    for (RecordField field : record.binding().fields()) {
      JsonNode stored = record.node().path(field.name());
      boolean isAbsent =
          stored.isMissingNode() || (stored.isNull() && !(stored instanceof EmptyNumber));
      if (field.hasPrimitiveForm()
          && (isAbsent || readsAsMissing(field, field.binding().view(stored)))) {
        unset.merge(PartlyKnown.pathOf(record.path(), field.name()), isAbsent, Boolean::logicalAnd);
      }
    }
  }

  private static boolean readsAsMissing(RecordField field, JsonNode value) {
    JsonNode missing = field.binding().view(MissingNode.getInstance());
    return missing.isNull() ? value.isNull() : Views.identical(missing, value);
  }

  /** A written node with those digits. The records that it passes on have their own. */
  JsonNode restore(Binding binding, JsonNode written, String path) {
    if ((inexact.isEmpty() && !unset.containsValue(true))
        || written.isNull()
        || written instanceof PassedOn) {
      return written;
    }
    return switch (binding) {
      case EnumBinding constant -> written; // What a fallback stands for is an unknown field.
      case Scalar scalar -> storedAs(written, path);
      case OptionalBinding optional -> restore(optional.content(), written, path);
      case SealedBinding family -> restore(family.namedIn(written), written, path);
      case CollectionBinding collection -> {
        ArrayNode items = JsonNodeFactory.instance.arrayNode(written.size());
        for (JsonNode item : collection.isSet() ? inStoredOrder(written, path) : written) {
          items.add(restore(collection.element(), item, path));
        }
        yield items;
      }
      case MapBinding map ->
          map.node(
              inStoredOrder(map, written, path)
                  .map(
                      e ->
                          new MapBinding.Entry(
                              restore(map.key(), e.key(), path),
                              restore(map.value(), e.value(), path)))
                  .toList());
      case RecordBinding record -> {
        ObjectNode fields = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) written);
        for (RecordField field : record.fields()) {
          String inner = PartlyKnown.pathOf(path, field.name());
          JsonNode value = written.get(field.name());
          boolean staysAbsent =
              field.hasPrimitiveForm()
                  && unset.getOrDefault(inner, false)
                  && readsAsMissing(field, value);
          fields.set(
              field.name(),
              staysAbsent ? NullNode.getInstance() : restore(field.binding(), value, inner));
        }
        yield fields;
      }
    };
  }

  /** The written elements of a set, which may hold records that are passed on. */
  private Iterable<JsonNode> inStoredOrder(JsonNode set, String path) {
    Map<Object, Deque<JsonNode>> items = new HashMap<>();
    set.forEach(
        item -> items.computeIfAbsent(Views.exactly(item), key -> new ArrayDeque<>()).add(item));
    JsonNode order = storedAs(set, path);
    return Views.identical(order, set)
        ? set
        : order.valueStream().map(item -> next(items.get(Views.exactly(item)), item)).toList();
  }

  /** The last of those that are alike also stands for its twins. */
  private static JsonNode next(@Nullable Deque<JsonNode> alike, JsonNode otherwise) {
    return alike == null ? otherwise : alike.size() > 1 ? alike.remove() : alike.element();
  }

  private Stream<MapBinding.Entry> inStoredOrder(MapBinding map, JsonNode written, String path) {
    Map<Object, MapBinding.Entry> entries = map.entries(written);
    return map.entries(storedAs(written, path)).keySet().stream().map(entries::get);
  }

  private JsonNode storedAs(JsonNode written, String path) {
    Inventory.Value value = Inventory.Value.of(path, written);
    Inventory.Reading source = inexact.get(value);
    if (source == null || (source.isExact() && ambiguous.contains(value))) {
      return written;
    } else if (ambiguous.contains(value)) {
      throw source.uncertainValue();
    }
    return source.stored();
  }
}
