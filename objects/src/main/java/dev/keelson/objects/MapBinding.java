package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a map to an object if its keys are text, and otherwise to an array of {@code [key, value]}
 * pairs, in which a key can be a reference.
 */
record MapBinding(Scalar key, Binding value, boolean textKeys) implements Binding {
  record Entry(JsonNode key, JsonNode value) {}

  @Override
  public Object read(JsonNode node, Listener listener) {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    entries(node).forEach((k, entry) -> map.put(k, value.readNullable(entry.value(), listener)));
    return Collections.unmodifiableMap(map);
  }

  @Override
  public JsonNode write(Object map, int depth, Tracer tracer) {
    List<Entry> entries = new ArrayList<>();
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
      Object k = Objects.requireNonNull(entry.getKey(), "A stored map cannot have a null key");
      entries.add(new Entry(key.write(k), value.writeNullable(entry.getValue(), depth, tracer)));
    }
    return node(entries);
  }

  JsonNode node(List<Entry> entries) {
    if (textKeys) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      entries.forEach(entry -> object.set(entry.key().textValue(), entry.value()));
      return object;
    }
    ArrayNode pairs = JsonNodeFactory.instance.arrayNode(entries.size());
    entries.forEach(entry -> pairs.addArray().add(entry.key()).add(entry.value()));
    return pairs;
  }

  /** The stored entries in order, by their keys as this program reads them. */
  Map<Object, Entry> entries(JsonNode node) {
    if (!node.isContainerNode()) {
      throw WrongTypeException.expected("a map", node);
    }
    Map<Object, Entry> entries = new LinkedHashMap<>();
    if (node.isObject()) {
      node.forEachEntry((name, item) -> add(entries, new Entry(TextNode.valueOf(name), item)));
      return entries;
    }
    for (JsonNode pair : node) {
      if (!pair.isArray() || pair.size() != 2) {
        throw WrongTypeException.expected("a [key, value] pair", pair);
      }
      add(entries, new Entry(pair.get(0), pair.get(1)));
    }
    return entries;
  }

  private void add(Map<Object, Entry> entries, Entry entry) {
    Object read = key.read(entry.key());
    if (entries.put(read, entry) != null) {
      throw new WrongTypeException("two keys of the map both read as %.80s".formatted(read));
    }
  }

  @Override
  public Object whenMissing() {
    return Map.of();
  }

  @Override
  public boolean holdsRecords() {
    return value.holdsRecords();
  }
}
