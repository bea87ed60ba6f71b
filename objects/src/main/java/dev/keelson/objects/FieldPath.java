package dev.keelson.objects;

import dev.keelson.client.internal.table.KeyField;
import dev.keelson.objects.internal.codec.Declared;
import dev.keelson.objects.internal.codec.EnumBinding;
import dev.keelson.objects.internal.codec.RecordBinding;
import dev.keelson.objects.internal.codec.Scalar;
import dev.keelson.objects.internal.codec.Scalars;
import dev.keelson.objects.internal.structures.KeyValues;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A field of a record or of the records in it, for declaring an index.
 *
 * @param type that of its values, boxed, and without any collection or {@code Optional} around them
 * @param isMany whether it is in a collection
 * @param defaults what it reads as where it is absent
 */
record FieldPath(String path, Declared type, boolean isMany, List<KeyField.Default> defaults) {
  private static final Set<Class<?>> TIMES =
      Set.of(
          Instant.class,
          OffsetDateTime.class,
          LocalDateTime.class,
          LocalDate.class,
          LocalTime.class,
          Duration.class);

  private static final Map<Class<?>, KeyField.Type> KEY_TYPES =
      Map.of(
          Ref.class, KeyField.Type.REFERENCE,
          Boolean.class, KeyField.Type.FLAG,
          Float.class, KeyField.Type.FLOAT,
          Double.class, KeyField.Type.DOUBLE);

  /**
   * One way along a path. A sealed interface gives one for each record that has the next name.
   *
   * @param records as in {@link KeyField.Default}
   */
  private record Route(List<String> records, Declared type, boolean isMany, boolean hasDefault) {
    Stream<Route> follow(String name) {
      return follow(name, type, false);
    }

    private Stream<Route> follow(String name, Declared holder, boolean isNamed) {
      Class<?> raw = holder.raw();
      if (raw.isInterface() && raw.isSealed()) {
        return Stream.of(raw.getPermittedSubclasses())
            .flatMap(kind -> follow(name, holder.subtype(kind), true));
      }
      return !raw.isRecord()
          ? Stream.empty()
          : partsOf(raw)
              .filter(part -> RecordBinding.storedName(part).equals(name))
              .map(part -> into(holder, isNamed ? RecordBinding.storedName(raw) : "", part));
    }

    private Route into(Declared holder, String record, RecordComponent part) {
      Declared held = holder.resolve(part.getGenericType());
      boolean inCollection = isMany;
      while (!held.arguments().isEmpty()
          && held.raw() != byte[].class
          && (held.raw() == Optional.class
              || held.raw().isArray()
              || Collection.class.isAssignableFrom(held.raw()))) {
        inCollection |= held.raw() != Optional.class;
        held = held.arguments().getFirst();
      }
      return new Route(
          Stream.concat(records.stream(), Stream.of(record)).toList(),
          new Declared(boxed(held.raw()), held.arguments()),
          inCollection,
          part.getType().isPrimitive() && part.isAnnotationPresent(MayBeAbsent.class));
    }

    KeyField.Default whenAbsent() {
      Scalar primitive =
          Scalars.builtIn(MethodType.methodType(type.raw()).unwrap().returnType()).orElseThrow();
      Object zero = KeyValues.of(primitive.write(Objects.requireNonNull(primitive.whenMissing())));
      return new KeyField.Default(records, false, List.of(zero));
    }
  }

  /** Follows stored names that are joined by dots. */
  static FieldPath of(Class<?> member, String path) {
    List<Route> routes = List.of(new Route(List.of(), Declared.of(member), false, false));
    for (String name : path.split("\\.", -1)) {
      routes = routes.stream().flatMap(route -> route.follow(name)).toList();
    }
    if (routes.isEmpty()) {
      throw new IllegalArgumentException(
          "%s has no field that is stored as \"%s\"".formatted(member.getSimpleName(), path));
    }
    Declared type = routes.getFirst().type;
    for (Route route : routes) {
      Class<?> other = route.type.raw();
      if (orderOf(other) != orderOf(type.raw()) || keyTypeOf(other) != keyTypeOf(type.raw())) {
        throw new IllegalArgumentException(
            "\"%s\" holds %s in one record and %s in another. An index needs one type"
                .formatted(path, type, route.type));
      }
    }
    return new FieldPath(
        path,
        type,
        routes.stream().anyMatch(Route::isMany),
        routes.stream().filter(Route::hasDefault).map(Route::whenAbsent).toList());
  }

  static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  /** The components of a key or a box, in order. */
  static Stream<RecordComponent> partsOf(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .filter(part -> part.getType() != UnknownFields.class);
  }

  /** Gives the values of those. */
  static Function<Object, List<@Nullable Object>> componentsOf(Class<?> record) {
    List<Method> accessors = partsOf(record).map(RecordComponent::getAccessor).toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    return value -> {
      List<@Nullable Object> components = new ArrayList<>();
      for (Method accessor : accessors) {
        try {
          components.add(accessor.invoke(value));
        } catch (ReflectiveOperationException e) {
          throw new IllegalArgumentException("Cannot get " + accessor, e);
        }
      }
      return components;
    };
  }

  /** Refuses unless its values are of this class. */
  FieldPath holding(Class<?> wanted) {
    if (boxed(wanted) != type.raw()) {
      throw new IllegalArgumentException(
          "\"%s\" holds %s, not %s".formatted(path, type, wanted.getTypeName()));
    }
    return this;
  }

  /** How its values are stored. */
  Scalar scalar() {
    Class<?> raw = type.raw();
    if (raw == Ref.class) {
      return Scalars.ofHandle(Documents::ref);
    }
    return raw.isEnum()
        ? EnumBinding.of(raw)
        : Scalars.builtIn(raw)
            .filter(scalar -> Comparable.class.isAssignableFrom(raw))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "\"%s\" holds %s, which cannot be in a key. Use text, numbers, flags, enums, UUIDs, times or references."
                            .formatted(path, type)));
  }

  KeyField stored() {
    return new KeyField(path, orderOf(type.raw()), keyTypeOf(type.raw()), defaults);
  }

  private static KeyField.Order orderOf(Class<?> type) {
    if (type == Ref.class) {
      return KeyField.Order.NONE;
    } else if (type == UUID.class) {
      return KeyField.Order.UUID;
    }
    return TIMES.contains(type) ? KeyField.Order.TIME : KeyField.Order.VALUE;
  }

  private static KeyField.Type keyTypeOf(Class<?> type) {
    return KEY_TYPES.getOrDefault(
        type, Number.class.isAssignableFrom(type) ? KeyField.Type.EXACT : KeyField.Type.TEXT);
  }
}
