package dev.keelson.client.internal.draft;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refuses keys that a redo could not recognize. */
final class CreationKeys {
  private CreationKeys() {}

  static void check(@Nullable Object key) {
    if (key instanceof Collection<?> parts) {
      parts.forEach(CreationKeys::check);
    } else if (key instanceof Map<?, ?> parts) {
      check(parts.keySet());
      check(parts.values());
    } else if (key instanceof Map.Entry<?, ?> pair) {
      check(pair.getKey());
      check(pair.getValue());
    } else if (key instanceof Optional<?> part) {
      part.ifPresent(CreationKeys::check);
    } else if (key instanceof Record record) {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        check(component.getType().isArray() ? new int[0] : valueOf(component, record));
      }
    } else if (key != null && key.getClass().isArray()) {
      throw new IllegalArgumentException(
          "A key cannot be or hold an array, since that equals no other. Use an immutable list.");
    }
  }

  /** Null if the record's module does not let it be read. */
  private static @Nullable Object valueOf(RecordComponent component, Record record) {
    Method accessor = component.getAccessor();
    try {
      return accessor.trySetAccessible() ? accessor.invoke(record) : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("The key's " + component.getName() + " cannot be read", e);
    }
  }
}
