package dev.keelson.objects;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Works out bindings from declared types, and refuses any type whose values could be mutated. */
final class Binder {
  private final Map<Class<?>, RecordBinding> records = new HashMap<>();

  /** Whether to bind the types that references lead to as well. */
  private final boolean followsReferences;

  private Binder(boolean followsReferences) {
    this.followsReferences = followsReferences;
  }

  /** The binding of an object's type. */
  static SealedBinding of(Class<?> type) {
    return new Binder(false).family(type);
  }

  /** Refuses a type unless it can be read, and so can all that its references lead to. */
  static void checkReachable(Class<?> type) {
    new Binder(true).family(type);
  }

  /** The binding of a record, or of all the records under a sealed interface. */
  private SealedBinding family(Class<?> type) {
    return new SealedBinding(members(type).map(this::record).toList());
  }

  private static Stream<Class<?>> members(Class<?> type) {
    if (type.isRecord()) {
      return Stream.of(type);
    }
    if (type.isInterface() && type.isSealed()) {
      return Stream.of(type.getPermittedSubclasses()).flatMap(Binder::members);
    }
    throw new IllegalArgumentException(
        type.getTypeName() + " is neither a record nor a sealed interface of records");
  }

  private RecordBinding record(Class<?> type) {
    RecordBinding binding = records.get(type);
    if (binding == null) {
      binding = new RecordBinding(type);
      records.put(type, binding);
      for (RecordComponent component : type.getRecordComponents()) {
        try {
          binding.addField(component, bind(component.getGenericType()));
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(
              type.getSimpleName() + "." + component.getName() + ": " + e.getMessage(), e);
        }
      }
    }
    return binding;
  }

  private Binding bind(Type type) {
    return switch (type) {
      case Class<?> plain when plain.isRecord() -> record(plain);
      case Class<?> plain when plain.isEnum() -> Scalar.ofEnum(plain);
      case Class<?> plain when plain.isInterface() && plain.isSealed() -> family(plain);
      case Class<?> plain -> Scalar.builtIn(plain).orElseThrow(() -> unsupported(type));
      case ParameterizedType generic -> bindGeneric(generic);
      default -> throw unsupported(type);
    };
  }

  private Binding bindGeneric(ParameterizedType type) {
    Type raw = type.getRawType();
    Type[] arguments = type.getActualTypeArguments();
    if (raw.equals(Ref.class) && arguments[0] instanceof Class<?> target) {
      ObjectCodec<?> codec = target(target);
      return Scalar.ofHandle(id -> new Ref<>(codec, id));
    }
    if (raw.equals(Index.class)
        && arguments[0] instanceof Class<?> key
        && arguments[1] instanceof Class<?> target) {
      NodeCodec nodes = NodeCodec.of(key);
      ObjectCodec<?> codec = target(target);
      return Scalar.ofHandle(id -> new Index<>(nodes, codec, id));
    }
    if (raw.equals(List.class) || raw.equals(Set.class)) {
      return new CollectionBinding(bind(arguments[0]), raw.equals(Set.class));
    }
    if (raw.equals(Optional.class)) {
      return new OptionalBinding(bind(arguments[0]));
    }
    if (raw.equals(Map.class)) {
      if (!(bind(arguments[0]) instanceof Scalar key)) {
        throw new IllegalArgumentException(
            "a map's keys must be text, numbers, times, enums or references");
      }
      boolean text = arguments[0] instanceof Class<?> k && (k == String.class || k.isEnum());
      return new MapBinding(key, bind(arguments[1]), text);
    }
    throw unsupported(type);
  }

  private ObjectCodec<?> target(Class<?> type) {
    if (followsReferences) {
      family(type);
    }
    return ObjectCodec.of(type);
  }

  private static IllegalArgumentException unsupported(Type type) {
    return new IllegalArgumentException(
        type.getTypeName()
            + " cannot be stored. Use primitives, String, BigDecimal, BigInteger, UUID, java.time"
            + " values, Blob, enums, records without type parameters, sealed interfaces of"
            + " records, Ref, Index, Optional, List, Set or Map.");
  }
}
