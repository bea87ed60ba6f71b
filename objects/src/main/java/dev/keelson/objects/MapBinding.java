package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a map to an object if its keys are text, and otherwise to an array of {@code [key, value]}
 * pairs, in which a key can be a reference.
 */
record MapBinding(Binding key, Binding value, boolean textKeys) implements Binding {
  @Override
  public Object read(JsonNode node) {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    entries(node).forEach((k, v) -> map.put(k, value.readNullable(v)));
    return Collections.unmodifiableMap(map);
  }

  @Override
  public JsonNode write(Object map, JsonNode stored) {
    Map<Object, JsonNode> before =
        value.holdsRecords() && stored.isContainerNode() ? entries(stored) : Map.of();
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    ArrayNode pairs = JsonNodeFactory.instance.arrayNode();
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
      Object k = Objects.requireNonNull(entry.getKey(), "A stored map cannot have a null key");
      JsonNode written = value.writeNullable(entry.getValue(), before.getOrDefault(k, NOTHING));
      if (textKeys) {
        object.set(key.write(k, NOTHING).textValue(), written);
      } else {
        pairs.addArray().add(key.write(k, NOTHING)).add(written);
      }
    }
    return textKeys ? object : pairs;
  }

  private Map<Object, JsonNode> entries(JsonNode node) {
    if (!node.isContainerNode()) {
      throw WrongTypeException.expected("a map", node);
    }
    Map<Object, JsonNode> entries = new LinkedHashMap<>();
    if (node.isObject()) {
      node.forEachEntry((name, item) -> entries.put(key.read(TextNode.valueOf(name)), item));
      return entries;
    }
    for (JsonNode pair : node) {
      if (!pair.isArray() || pair.size() != 2) {
        throw WrongTypeException.expected("a [key, value] pair", pair);
      }
      entries.put(key.read(pair.get(0)), pair.get(1));
    }
    return entries;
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
