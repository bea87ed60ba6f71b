package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells by their values which objects of two runs of a body are the same thing.
 *
 * <p>An object is known by whatever tells it from the others of its type: each field in which those
 * differ, in either run. A field that all share may change. Each place that refers to the object
 * counts as one of its fields, since a hanger's frame may be its key in an index.
 */
final class Counterparts {
  /** A place in another object, or a key of an index, or the name of a root. */
  private record Referrer(long id, Object place) {}

  /** By id, the fields of each object that a run wrote. */
  private final Map<Long, Map<Object, Object>> before;

  private final Map<Long, Map<Object, Object>> after;

  /** What a run has written. */
  record Output(Creations creations, List<Write> writes, Map<IndexId, IndexUse> indexes) {}

  Counterparts(Output before, Output after) {
    this.before = fieldsOf(before);
    this.after = fieldsOf(after);
  }

  /** For each of the later run's objects of a type, the earlier run's id of it, or else 0. */
  List<Long> of(List<Long> earlier, List<Long> later) {
    Set<Object> telling = differing(before, earlier);
    telling.addAll(differing(after, later));
    if (earlier.size() == later.size()
        && IntStream.range(0, later.size())
            .allMatch(
                n ->
                    only(telling, before.get(earlier.get(n)))
                        .equals(only(telling, after.get(later.get(n)))))) {
      return earlier; // Even those that nothing tells apart.
    }
    Map<Object, Long> old = owners(earlier, id -> only(telling, before.get(id)));
    Map<Object, Long> fresh = owners(later, id -> only(telling, after.get(id)));
    return later.stream()
        .map(id -> only(telling, after.get(id)))
        .map(marks -> fresh.getOrDefault(marks, 0L) == 0 ? 0 : old.getOrDefault(marks, 0L))
        .toList();
  }

  /** Whether, of equally many objects, one has the value that only one at another position had. */
  boolean swapValues(List<Long> earlier, List<Long> later) {
    Map<Object, Long> old = owners(earlier, id -> before.getOrDefault(id, Map.of()));
    return IntStream.range(0, later.size())
        .anyMatch(
            n ->
                old.get(after.get(later.get(n))) instanceof Long owner
                    && owner != 0
                    && !owner.equals(earlier.get(n)));
  }

  /** By mark, the only object that has it, or 0 if several do. */
  private static Map<Object, Long> owners(List<Long> ids, LongFunction<Object> mark) {
    Map<Object, Long> owners = new HashMap<>();
    ids.forEach(id -> owners.merge(mark.apply(id), id, (one, other) -> 0L));
    return owners;
  }

  private static Set<Object> differing(Map<Long, Map<Object, Object>> run, List<Long> ids) {
    Map<Object, Object> first = run.getOrDefault(ids.getFirst(), Map.of());
    Set<Object> paths = new HashSet<>();
    for (long id : ids) {
      Map<Object, Object> fields = run.getOrDefault(id, Map.of());
      Stream.concat(first.keySet().stream(), fields.keySet().stream())
          .filter(path -> !Objects.equals(first.get(path), fields.get(path)))
          .forEach(paths::add);
    }
    return paths;
  }

  private static Map<Object, Object> only(Set<Object> paths, @Nullable Map<Object, Object> fields) {
    Map<Object, Object> kept = new HashMap<>(fields == null ? Map.of() : fields);
    kept.keySet().retainAll(paths);
    return kept;
  }

  private static Map<Long, Map<Object, Object>> fieldsOf(Output run) {
    Map<Long, Map<Object, Object>> all = new HashMap<>();
    run.creations.objects().forEach(created -> all.put(created.id(), new HashMap<>()));
    BiConsumer<Long, Referrer> note =
        (target, referrer) -> {
          if (all.get(target) instanceof Map<Object, Object> fields) {
            fields.put(referrer, true);
          }
        };
    StoredForms forms = StoredForms.installed();
    for (Write write : run.writes) {
      if (all.get(write.id()) instanceof Map<Object, Object> fields) {
        fields.putAll(forms.fieldsByPath(write.value()));
      }
      forms.forEachPlace(
          write.value(),
          all::containsKey,
          (target, place) -> note.accept(target, new Referrer(write.id(), place)));
    }
    run.indexes.forEach(
        (index, use) ->
            use.changed()
                .forEach(
                    (key, target) ->
                        // The key of a set is the id itself.
                        note.accept(
                            target,
                            new Referrer(
                                index.root(), index.type().equals(IndexId.SET) ? "" : key))));
    return all;
  }
}
