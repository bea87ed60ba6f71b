package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a record to a map from field names to values. */
final class RecordBinding implements Binding {
  private record Field(String name, Method accessor, Binding binding) {}

  private final Class<?> type;
  private final String name;
  private final Constructor<?> constructor;
  private final List<Field> fields = new ArrayList<>();

  RecordBinding(Class<?> type) {
    this.type = type;
    StoredAs stored = type.getAnnotation(StoredAs.class);
    this.name = stored == null ? type.getSimpleName() : stored.value();
    try {
      constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("A record without its canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  /** Adds the next field. They come after construction because a record may contain itself. */
  void addField(RecordComponent component, Binding binding) {
    StoredAs stored = component.getAnnotation(StoredAs.class);
    String field = stored == null ? component.getName() : stored.value();
    if (field.equals(SealedBinding.TYPE_FIELD)
        || fields.stream().anyMatch(other -> other.name.equals(field))) {
      throw new IllegalArgumentException("the stored name \"" + field + "\" is taken");
    }
    Method accessor = component.getAccessor();
    accessor.setAccessible(true);
    fields.add(new Field(field, accessor, binding));
  }

  Class<?> type() {
    return type;
  }

  String name() {
    return name;
  }

  @Override
  public Object read(JsonNode node) {
    if (!node.isObject()) {
      throw WrongTypeException.expected(name, node);
    }
    if (isOtherRecord(node)) {
      throw WrongTypeException.expected(name, node.path(SealedBinding.TYPE_FIELD));
    }
    @Nullable Object[] values = new Object[fields.size()];
    for (int i = 0; i < values.length; i++) {
      Field field = fields.get(i);
      try {
        values[i] = field.binding.readNullable(node.path(field.name));
      } catch (WrongTypeException e) {
        throw e.at("field " + field.name);
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new WrongTypeException("the constructor of " + name + " threw " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot construct " + type, e);
    }
  }

  @Override
  public ObjectNode write(Object value, JsonNode stored) {
    ObjectNode node = JsonNodeFactory.instance.objectNode();
    if (stored instanceof ObjectNode before && !isOtherRecord(before)) {
      node.setAll(before);
    }
    for (Field field : fields) {
      node.set(field.name, field.binding.writeNullable(get(field, value), node.path(field.name)));
    }
    return node;
  }

  @Override
  public boolean holdsRecords() {
    return true;
  }

  @Override
  public JsonNode identity(JsonNode node) {
    return fields.isEmpty() ? NOTHING : node.path(fields.getFirst().name);
  }

  private boolean isOtherRecord(JsonNode node) {
    return !node.path(SealedBinding.TYPE_FIELD).asText(name).equals(name);
  }

  private @Nullable Object get(Field field, Object value) {
    try {
      return field.accessor.invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot get " + name + "." + field.name, e);
    }
  }
}
