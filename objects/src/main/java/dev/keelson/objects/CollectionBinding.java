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
  public Object read(JsonNode node) {
    if (!node.isArray()) {
      throw WrongTypeException.expected("a list", node);
    }
    List<@Nullable Object> values = new ArrayList<>(node.size());
    for (JsonNode item : node) {
      values.add(element.readNullable(item));
    }
    if (isSet) {
      return Collections.unmodifiableSet(new LinkedHashSet<>(values));
    }
    return Collections.unmodifiableList(values);
  }

  @Override
  public JsonNode write(Object value, int depth) {
    Collection<?> values = (Collection<?>) value;
    ArrayNode array = JsonNodeFactory.instance.arrayNode(values.size());
    for (Object item : values) {
      array.add(element.writeNullable(item, depth));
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
