package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a record to a map from field names to values. */
final class RecordBinding implements Binding {
  /**
   * @param lookalike the kind of stored value that, under an unknown name, may be this field's own
   */
  record Field(
      String name,
      Method accessor,
      java.lang.reflect.Field member,
      Binding binding,
      boolean isKey,
      @Nullable JsonNodeType lookalike) {
    /** What a record holds here, which its accessor may hide. */
    @Nullable Object heldBy(Object record) {
      try {
        return member.get(record);
      } catch (IllegalAccessException e) {
        throw new LinkageError("Cannot get " + member, e);
      }
    }
  }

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
    java.lang.reflect.Field member;
    try {
      member = type.getDeclaredField(component.getName());
    } catch (NoSuchFieldException e) {
      throw new LinkageError("A record without the field of a component", e);
    }
    member.setAccessible(true);
    boolean isKey = component.isAnnotationPresent(Key.class);
    JsonNodeType lookalike =
        component.isAnnotationPresent(MayBeAbsent.class) ? null : binding.quantityKind();
    fields.add(new Field(field, accessor, member, binding, isKey, lookalike));
  }

  Class<?> type() {
    return type;
  }

  String name() {
    return name;
  }

  List<Field> fields() {
    return fields;
  }

  boolean hasKey() {
    return fields.stream().anyMatch(Field::isKey);
  }

  /** The names of the stored fields that this record lacks. */
  List<String> unknownFields(JsonNode node) {
    return node.propertyStream()
        .map(Map.Entry::getKey)
        .filter(stored -> !stored.equals(SealedBinding.TYPE_FIELD))
        .filter(stored -> fields.stream().noneMatch(field -> field.name.equals(stored)))
        .toList();
  }

  /** A stored node's unknown fields, with their values. */
  ObjectNode unknownPart(JsonNode node) {
    ObjectNode part = JsonNodeFactory.instance.objectNode();
    unknownFields(node).forEach(field -> part.set(field, node.get(field)));
    return part;
  }

  /** Refuses a node that is no version of this record, whatever its name. */
  void checkIsVersion(JsonNode node) {
    if (!node.isObject()) {
      throw WrongTypeException.expected(name, node);
    }
    if (!node.path(SealedBinding.TYPE_FIELD).asText(name).equals(name)) {
      throw WrongTypeException.expected(name, node.path(SealedBinding.TYPE_FIELD));
    }
    List<Field> missing = fields.stream().filter(field -> !node.has(field.name)).toList();
    if (missing.isEmpty()) {
      return;
    }
    List<String> unknown = unknownFields(node);
    if (missing.size() == fields.size() && !unknown.isEmpty()) {
      throw new WrongTypeException(
          "it has the fields %.200s, and none in common with %s"
              .formatted(unknown, type.getName()));
    }
    for (Field field : missing) {
      List<String> alike =
          unknown.stream().filter(u -> node.get(u).getNodeType() == field.lookalike).toList();
      if (!alike.isEmpty()) {
        throw new WrongTypeException(
            ("it has no field %1$s, but has %2$.200s, which %3$s lacks. If you renamed the field,"
                    + " mark %1$s with @StoredAs(\"%4$.80s\"). If it is another field, mark it"
                    + " with @MayBeAbsent. If this is another type, give yours a name of its own"
                    + " with @StoredAs")
                .formatted(field.name, String.join(", ", alike), type.getName(), alike.getFirst()));
      }
    }
  }

  @Override
  public Object read(JsonNode node, Listener listener) {
    checkIsVersion(node);
    @Nullable Object[] values = new Object[fields.size()];
    int known = node.has(SealedBinding.TYPE_FIELD) ? 1 : 0;
    for (int i = 0; i < values.length; i++) {
      Field field = fields.get(i);
      JsonNode stored = node.path(field.name);
      known += stored.isMissingNode() ? 0 : 1;
      try {
        values[i] = field.binding.readNullable(stored, listener);
      } catch (WrongTypeException e) {
        throw e.at("field " + field.name);
      }
    }
    Object record = construct(values);
    listener.onRecord(record, node, known < node.size());
    return record;
  }

  private Object construct(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      throw new WrongTypeException("the constructor of " + name + " threw " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot construct " + type, e);
    }
  }

  @Override
  public ObjectNode write(Object value, int depth, Tracer tracer) {
    if (depth > Document.MAX_DEPTH) {
      throw Document.tooDeep(name);
    }
    JsonNode origin = tracer.originOf(value);
    ObjectNode node =
        origin == null ? JsonNodeFactory.instance.objectNode() : new PassedOn(this, origin);
    for (Field field : fields) {
      node.set(field.name, field.binding.writeNullable(get(field, value), depth + 1, tracer));
    }
    return node;
  }

  @Override
  public boolean holdsRecords() {
    return true;
  }

  @Override
  public @Nullable RecordBinding recordIn(JsonNode node) {
    return node.isObject() ? this : null;
  }

  private @Nullable Object get(Field field, Object value) {
    try {
      return field.accessor.invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot get " + name + "." + field.name, e);
    }
  }
}
