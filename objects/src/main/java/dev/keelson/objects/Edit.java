package dev.keelson.objects;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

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
    return instances(before.get(), kind).containsAll(instances(after, kind));
  }

  /** Whether the edit made a record of this kind that equals one that it was given and left out. */
  boolean rebuildsAny(RecordBinding kind) {
    Object read = before.get();
    if (read == null) {
      return true;
    }
    Set<Object> given = instances(read, kind);
    Set<Object> written = instances(after, kind);
    Set<Object> leftOut = given.stream().filter(not(written::contains)).collect(toSet());
    return written.stream().filter(not(given::contains)).anyMatch(leftOut::contains);
  }

  private Set<Object> instances(@Nullable Object value, RecordBinding kind) {
    Set<Object> found = Collections.newSetFromMap(new IdentityHashMap<>());
    collect(type, value, kind, found);
    return found;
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
