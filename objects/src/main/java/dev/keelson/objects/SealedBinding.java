package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Binds a closed set of records, told apart by name. Data can choose no class outside the set. */
final class SealedBinding implements Binding {
  /** The field that names the record when it is nested in an object. */
  static final String TYPE_FIELD = "@type";

  private final Map<String, RecordBinding> byName = new TreeMap<>();
  private final Map<Class<?>, RecordBinding> byClass = new HashMap<>();

  SealedBinding(Collection<RecordBinding> records) {
    for (RecordBinding record : records) {
      RecordBinding other = byName.put(record.name(), record);
      if (other != null && other.type() != record.type()) {
        throw new IllegalArgumentException(
            "%s and %s are both stored as \"%s\". Give one another name with @StoredAs."
                .formatted(other.type().getName(), record.type().getName(), record.name()));
      }
      byClass.put(record.type(), record);
    }
  }

  boolean has(String name) {
    return byName.containsKey(name);
  }

  RecordBinding named(String name) {
    RecordBinding record = byName.get(name);
    if (record == null) {
      throw new WrongTypeException(
          "its type is " + name + ", not " + String.join(" or ", byName.keySet()));
    }
    return record;
  }

  RecordBinding of(Object value) {
    RecordBinding record = byClass.get(value.getClass());
    if (record == null) {
      throw new IllegalArgumentException(
          "Expected a %s but got a %s"
              .formatted(String.join(" or ", byName.keySet()), value.getClass().getName()));
    }
    return record;
  }

  /** The record that a nested node names. */
  RecordBinding namedIn(JsonNode node) {
    if (!node.path(TYPE_FIELD).isTextual()) {
      throw WrongTypeException.expected("a record with an \"" + TYPE_FIELD + "\"", node);
    }
    return named(node.path(TYPE_FIELD).textValue());
  }

  @Override
  public Object read(JsonNode node, Listener listener) {
    return namedIn(node).read(node, listener);
  }

  @Override
  public JsonNode write(Object value, int depth, Tracer tracer) {
    RecordBinding record = of(value);
    return record.write(value, depth, tracer).put(TYPE_FIELD, record.name());
  }

  @Override
  public @Nullable RecordBinding recordIn(JsonNode node) {
    return node.isObject() ? namedIn(node) : null;
  }

  @Override
  public boolean holdsRecords() {
    return true;
  }
}
