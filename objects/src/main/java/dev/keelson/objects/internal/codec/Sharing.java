package dev.keelson.objects.internal.codec;

import dev.keelson.client.internal.heap.FixedList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether transactions may share a decoded value.
 *
 * <p>The library gives constructors immutable collections, but a constructor may keep a copy that
 * can be changed, and an array or an {@code EnumSet} always can. A change to a shared one would
 * outlive an abort.
 */
final class Sharing {
  private static final List<String> IMMUTABLE_CLASSES =
      List.of(
          FixedList.class.getName(),
          "java.util.ImmutableCollections$",
          "java.util.Collections$Unmodifiable",
          "java.util.Collections$Empty",
          "java.util.Collections$Singleton");

  private static final ClassValue<Boolean> IS_IMMUTABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return IMMUTABLE_CLASSES.stream().anyMatch(type.getName()::startsWith);
        }
      };

  private Sharing() {}

  /** Whether a value of this type can be, or contain, a collection or an array. */
  static boolean mayChange(Binding binding) {
    return mayChange(binding, new HashSet<>());
  }

  private static boolean mayChange(Binding binding, Set<RecordBinding> seen) {
    return switch (binding) {
      case Scalar scalar -> scalar.type().isArray();
      case CollectionBinding collection -> true;
      case MapBinding map -> true;
      case OptionalBinding optional -> mayChange(optional.content(), seen);
      case SealedBinding family -> family.members().stream().anyMatch(r -> mayChange(r, seen));
      case RecordBinding record ->
          seen.add(record) && record.fields().stream().anyMatch(f -> mayChange(f.binding(), seen));
    };
  }

  /** Whether nothing in a value can be changed. A collection of an unfamiliar class might be. */
  @SuppressWarnings("IfChainToSwitch") // This runs for each first read, and a switch is slower.
  static boolean isImmutable(Binding binding, @Nullable Object value) {
    if (value == null) {
      return true;
    } else if (binding instanceof RecordBinding record) {
      List<RecordField> fields = record.changeableFields();
      for (int i = 0; i < fields.size(); i++) {
        if (!isImmutable(fields.get(i).binding(), fields.get(i).heldBy(value))) {
          return false;
        }
      }
      return true;
    } else if (binding instanceof CollectionBinding collection) {
      return IS_IMMUTABLE.get(value.getClass())
          && (isAlwaysImmutable(collection.element())
              || areImmutable(collection.element(), (Collection<?>) value));
    } else if (binding instanceof MapBinding map) {
      return IS_IMMUTABLE.get(value.getClass())
          && (isAlwaysImmutable(map.value())
              || areImmutable(map.value(), ((Map<?, ?>) value).values()));
    } else if (binding instanceof SealedBinding family) {
      return isImmutable(family.of(value), value);
    } else if (binding instanceof OptionalBinding optional) {
      return isImmutable(optional.content(), ((Optional<?>) value).orElse(null));
    }
    return isAlwaysImmutable(binding);
  }

  /** Whether a change in place to one of these values could change the other too. */
  static boolean haveMutablePartInCommon(
      Binding binding, @Nullable Object one, @Nullable Object other) {
    return !Collections.disjoint(mutableParts(binding, one), mutableParts(binding, other));
  }

  /** Without recursion, since a value may be nested deeper than the stack allows. */
  private static Set<Object> mutableParts(Binding binding, @Nullable Object whole) {
    record Part(Binding binding, @Nullable Object value) {}
    Set<Object> mutable = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Part> rest = new ArrayDeque<>(List.of(new Part(binding, whole)));
    while (rest.poll() instanceof Part part) {
      Object value = part.value;
      if (value == null || isAlwaysImmutable(part.binding)) {
        continue;
      }
      switch (part.binding) {
        case Scalar scalar -> {}
        case CollectionBinding collection -> {
          if (!isAlwaysImmutable(collection.element())) {
            Object[] items =
                value instanceof Object[] all ? all : ((Collection<?>) value).toArray();
            Arrays.stream(items).forEach(each -> rest.add(new Part(collection.element(), each)));
          }
        }
        case MapBinding map ->
            ((Map<?, ?>) value).values().forEach(each -> rest.add(new Part(map.value(), each)));
        case OptionalBinding optional ->
            rest.add(new Part(optional.content(), ((Optional<?>) value).orElse(null)));
        case SealedBinding family -> rest.add(new Part(family.of(value), value));
        case RecordBinding record ->
            record
                .changeableFields()
                .forEach(f -> rest.add(new Part(f.binding(), f.heldBy(value))));
      }
      boolean isContainer = value instanceof Collection || value instanceof Map;
      if (value.getClass().isArray() || (isContainer && !IS_IMMUTABLE.get(value.getClass()))) {
        mutable.add(value);
      }
    }
    return mutable;
  }

  private static boolean isAlwaysImmutable(Binding binding) {
    return binding instanceof Scalar scalar
        ? !scalar.type().isArray()
        : binding instanceof RecordBinding record && record.changeableFields().isEmpty();
  }

  private static boolean areImmutable(Binding binding, Collection<?> values) {
    for (Object value : values) {
      if (!isImmutable(binding, value)) {
        return false;
      }
    }
    return true;
  }
}
