package dev.keelson.objects.internal.codec;

import java.util.Collection;
import java.util.HashSet;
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
