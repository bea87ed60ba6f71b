package dev.keelson.objects;

import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.objects.internal.codec.Declared;
import dev.keelson.objects.internal.codec.EnumBinding;
import dev.keelson.objects.internal.codec.RecordBinding;
import dev.keelson.objects.internal.codec.Scalar;
import dev.keelson.objects.internal.codec.Scalars;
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
 */
record FieldPath(String path, Declared type, boolean isMany) {
  private static final Set<Class<?>> TIMES =
      Set.of(
          Instant.class,
          OffsetDateTime.class,
          LocalDateTime.class,
          LocalDate.class,
          LocalTime.class,
          Duration.class);

  /** Follows stored names that are joined by dots. */
  static FieldPath of(Class<?> member, String path) {
    Declared type = Declared.of(member);
    boolean isMany = false;
    for (String name : path.split("\\.", -1)) {
      type =
          fields(type, name)
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "%s has no field that is stored as \"%s\""
                              .formatted(member.getSimpleName(), path)));
      while (!type.arguments().isEmpty()
          && type.raw() != byte[].class
          && (type.raw() == Optional.class
              || type.raw().isArray()
              || Collection.class.isAssignableFrom(type.raw()))) {
        isMany |= type.raw() != Optional.class;
        type = type.arguments().getFirst();
      }
    }
    return new FieldPath(path, new Declared(boxed(type.raw()), type.arguments()), isMany);
  }

  static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  /** Gives the components of a record, in order. */
  static Function<Object, List<@Nullable Object>> componentsOf(Class<?> record) {
    List<Method> accessors =
        Stream.of(record.getRecordComponents()).map(RecordComponent::getAccessor).toList();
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

  private static Stream<Declared> fields(Declared type, String name) {
    Class<?> raw = type.raw();
    if (raw.isInterface() && raw.isSealed()) {
      return Stream.of(raw.getPermittedSubclasses())
          .flatMap(kind -> fields(type.subtype(kind), name));
    }
    return !raw.isRecord()
        ? Stream.empty()
        : Stream.of(raw.getRecordComponents())
            .filter(component -> RecordBinding.storedName(component).equals(name))
            .map(component -> type.resolve(component.getGenericType()));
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

  IndexSpec.Field stored() {
    return new IndexSpec.Field(path, order());
  }

  private IndexSpec.Order order() {
    if (type.raw() == Ref.class) {
      return IndexSpec.Order.NONE;
    } else if (type.raw() == UUID.class) {
      return IndexSpec.Order.UUID;
    }
    return TIMES.contains(type.raw()) ? IndexSpec.Order.TIME : IndexSpec.Order.VALUE;
  }
}
