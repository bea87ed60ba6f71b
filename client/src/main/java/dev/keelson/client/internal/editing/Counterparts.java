package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which objects of two runs of a body are the same thing. {@code EditingSession.redo} states
 * the rules, and journal/a-redo-went-by-a-serial-number.md why they can be no wider.
 *
 * <p>An object's <i>marks</i> are its fields and the places that refer to it. It is known by those
 * in which the objects of its type differ, in either run.
 */
final class Counterparts {
  /** A place in another object, or a key of an index, or the name of a root. */
  private record Referrer(long id, Object place) {}

  /** What a run has written. */
  record Output(Creations creations, List<Write> writes, Map<IndexId, IndexUse> indexes) {}

  /** By id, the marks of each object that a run created. */
  private final Map<Long, Map<Object, Object>> before;

  private final Map<Long, Map<Object, Object>> after;
  private final Creations first;
  private final Creations second;

  Counterparts(Output before, Output after) {
    this.before = fieldsOf(before);
    this.after = fieldsOf(after);
    first = before.creations;
    second = after.creations;
  }

  /** For each of the later run's objects of a type, the earlier run's id of it, or else 0. */
  List<Long> of(List<Long> earlier, List<Long> later) {
    if (first.wentTheSameWayAs(second)
        && first.values() == second.values()
        && !swapValues(earlier, later)) {
      return earlier;
    }
    List<Long> matches = byMarks(earlier, later);
    return hideAChange(earlier, matches) ? Collections.nCopies(later.size(), 0L) : matches;
  }

  private List<Long> byMarks(List<Long> earlier, List<Long> later) {
    Set<Object> telling = differing(before, earlier);
    telling.addAll(differing(after, later));
    List<Map<Object, Object>> marks = only(telling, after, later);
    if (marks.equals(only(telling, before, earlier))) {
      return earlier; // Even those that nothing tells apart.
    }
    Map<Object, Long> old = owners(earlier, only(telling, before, earlier));
    Map<Object, Long> fresh = owners(later, marks);
    return marks.stream()
        .map(mark -> fresh.getOrDefault(mark, 0L) == 0 ? 0 : old.getOrDefault(mark, 0L))
        .toList();
  }

  /**
   * Whether an object looks the same though its element in a parallel list has changed. The marks
   * of its type may then be mere serial numbers.
   */
  private boolean hideAChange(List<Long> earlier, List<Long> matches) {
    if (earlier.size() == 1 && matches.size() == 1) {
      return false;
    }
    Map<Long, Integer> positions = new HashMap<>();
    earlier.forEach(id -> positions.put(id, positions.size()));
    return first.lists().entrySet().stream()
        .anyMatch(
            old ->
                second.lists().get(old.getKey()) instanceof List<Long> fresh
                    && old.getValue().size() == earlier.size()
                    && fresh.size() == matches.size()
                    && IntStream.range(0, fresh.size())
                        .anyMatch(
                            n ->
                                positions.get(matches.get(n)) instanceof Integer was
                                    && !old.getValue().get(was).equals(fresh.get(n))));
  }

  /** Whether, of equally many objects, one has the value that only one at another position had. */
  private boolean swapValues(List<Long> earlier, List<Long> later) {
    Map<Object, Long> old = owners(earlier, earlier.stream().map(before::get).toList());
    return IntStream.range(0, later.size())
        .anyMatch(
            n ->
                old.get(after.get(later.get(n))) instanceof Long owner
                    && owner != 0
                    && !owner.equals(earlier.get(n)));
  }

  /** By mark, the only object that has it, or 0 if several do. */
  private static Map<Object, Long> owners(List<Long> ids, List<?> marks) {
    Map<Object, Long> owners = new HashMap<>();
    for (int n = 0; n < ids.size(); n++) {
      owners.merge(marks.get(n), ids.get(n), (one, other) -> 0L);
    }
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

  private static List<Map<Object, Object>> only(
      Set<Object> marks, Map<Long, Map<Object, Object>> run, List<Long> ids) {
    List<Map<Object, Object>> kept = new ArrayList<>();
    for (long id : ids) {
      kept.add(new HashMap<>(run.getOrDefault(id, Map.of())));
      kept.getLast().keySet().retainAll(marks);
    }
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
