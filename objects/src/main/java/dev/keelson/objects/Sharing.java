package dev.keelson.objects;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether transactions may share a decoded value.
 *
 * <p>The library gives constructors only immutable collections, but a constructor may keep a copy
 * that can be changed. A change to a shared one would outlive an abort.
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

  /** Whether nothing in a value can be changed. A collection of an unfamiliar class might be. */
  static boolean isImmutable(Binding binding, @Nullable Object value) {
    if (value == null) {
      return true;
    }
    return switch (binding) {
      case Scalar scalar -> true;
      case OptionalBinding optional ->
          isImmutable(optional.content(), ((Optional<?>) value).orElse(null));
      case SealedBinding family -> isImmutable(family.of(value), value);
      case CollectionBinding collection ->
          IS_IMMUTABLE.get(value.getClass())
              && areImmutable(collection.element(), (Collection<?>) value);
      case MapBinding map ->
          IS_IMMUTABLE.get(value.getClass())
              && areImmutable(map.value(), ((Map<?, ?>) value).values());
      case RecordBinding record -> {
        for (RecordBinding.Field field : record.fields()) {
          if (!(field.binding() instanceof Scalar)
              && !isImmutable(field.binding(), field.heldBy(value))) {
            yield false;
          }
        }
        yield true;
      }
    };
  }

  private static boolean areImmutable(Binding binding, Collection<?> values) {
    if (!(binding instanceof Scalar)) {
      for (Object value : values) {
        if (!isImmutable(binding, value)) {
          return false;
        }
      }
    }
    return true;
  }
}
