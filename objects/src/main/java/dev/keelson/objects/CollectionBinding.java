package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds a list or a set to an array. */
record CollectionBinding(Binding element, boolean isSet) implements Binding {
  @Override
  public Object read(JsonNode node, Listener listener) {
    if (!node.isArray()) {
      throw WrongTypeException.expected("a list", node);
    }
    List<@Nullable Object> values = items(node, listener);
    if (!isSet) {
      return Collections.unmodifiableList(values);
    }
    Set<@Nullable Object> set = new LinkedHashSet<>(values);
    if (set.size() < values.size()) {
      // An element that stands for several stored ones must not be traced to one of them.
      set = new LinkedHashSet<>(items(node, Listener.NONE));
    }
    return Collections.unmodifiableSet(set);
  }

  private List<@Nullable Object> items(JsonNode node, Listener listener) {
    List<@Nullable Object> values = new ArrayList<>(node.size());
    for (JsonNode item : node) {
      values.add(element.readNullable(item, listener));
    }
    return values;
  }

  @Override
  public JsonNode write(Object value, int depth, Tracer tracer) {
    Collection<?> values = (Collection<?>) value;
    ArrayNode array = JsonNodeFactory.instance.arrayNode(values.size());
    for (Object item : values) {
      array.add(element.writeNullable(item, depth, tracer));
    }
    return array;
  }

  @Override
  public Object whenMissing() {
    return isSet ? Set.of() : List.of();
  }

  @Override
  public boolean holdsRecords() {
    return element.holdsRecords();
  }
}
