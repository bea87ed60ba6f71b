package dev.keelson.objects;

import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An object's value before and after a program's edit, as Java instances.
 *
 * @param before gives the value that the program read, or null if that is not known
 */
record Edit(RecordBinding type, Supplier<@Nullable Object> before, Object after) {
  /** Whether the edit made no record of this kind, and only passed on those that it was given. */
  boolean reusesEvery(RecordBinding kind) {
    Set<Object> given = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Object> written = Collections.newSetFromMap(new IdentityHashMap<>());
    collect(type, before.get(), kind, given);
    collect(type, after, kind, written);
    return given.containsAll(written);
  }

  private static void collect(
      Binding binding, @Nullable Object value, RecordBinding kind, Set<Object> found) {
    if (value == null || !binding.holdsRecords()) {
      return;
    }
    switch (binding) {
      case Scalar scalar -> {}
      case OptionalBinding optional ->
          collect(optional.content(), ((Optional<?>) value).orElse(null), kind, found);
      case CollectionBinding collection ->
          ((Collection<?>) value).forEach(item -> collect(collection.element(), item, kind, found));
      case MapBinding map ->
          ((Map<?, ?>) value).values().forEach(item -> collect(map.value(), item, kind, found));
      case SealedBinding family -> collect(family.of(value), value, kind, found);
      case RecordBinding record -> {
        if (record.equals(kind)) {
          found.add(value);
        }
        record.fields().forEach(f -> collect(f.binding(), record.get(f, value), kind, found));
      }
    }
  }
}
