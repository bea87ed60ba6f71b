package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.Creations;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which objects of two runs of a body are the same thing. {@code EditingSession.redo} states
 * the rules, and journal/no-rule-for-ids-suits-every-body.md why they can be no wider.
 *
 * <p>Two objects must have the same position or the same value, and also look alike. An object's
 * <i>marks</i> are its fields and the places that refer to it. It is known by those in which the
 * objects of its type differ, in either run.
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
  private final List<Write> firstWrites;
  private final List<Write> secondWrites;
  private final LongPredicate isShifted;

  /**
   * @param isShifted see {@link ShiftedLists}
   */
  Counterparts(Output before, Output after, LongPredicate isShifted) {
    this.isShifted = isShifted;
    firstWrites = before.writes;
    secondWrites = after.writes;
    this.before = fieldsOf(before);
    this.after = fieldsOf(after);
    first = before.creations;
    second = after.creations;
  }

  /** For each of the later run's objects of a type, the earlier run's id of it, or else 0. */
  List<Long> of(String type, List<Long> earlier, List<Long> later) {
    List<ByteBuffer> then = valuesOf(earlier, firstWrites);
    List<ByteBuffer> now = valuesOf(later, secondWrites);
    List<Long> beganAs = formerOwners(earlier, first.digestsOf(type), second.digestsOf(type));
    List<Long> allowed =
        first.keepsPositionsIn(second, type, isShifted)
                && !swap(earlier, beganAs)
                && !swap(earlier, formerOwners(earlier, then, now))
            ? earlier
            : byValue(beganAs, valuesOf(beganAs, firstWrites), now);
    List<Long> alike = alike(earlier, later);
    return IntStream.range(0, later.size())
        .mapToObj(n -> allowed.get(n).equals(alike.get(n)) ? allowed.get(n) : Long.valueOf(0))
        .toList();
  }

  /** The first that begins as another did has its id, if all of those also end as before. */
  private static List<Long> byValue(
      List<Long> beganAs, List<ByteBuffer> then, List<ByteBuffer> now) {
    Set<Long> given = new HashSet<>();
    List<Long> ids = new ArrayList<>();
    beganAs.forEach(id -> ids.add(given.add(id) ? id : Long.valueOf(0)));
    return IntStream.range(0, ids.size())
            .allMatch(n -> ids.get(n) == 0 || then.get(n).equals(now.get(n)))
        ? ids
        : Collections.nCopies(ids.size(), 0L);
  }

  private List<Long> alike(List<Long> earlier, List<Long> later) {
    if (first.wentTheSameWayAs(second) && first.values() == second.values()) {
      List<Long> sameMarks =
          formerOwners(
              earlier,
              earlier.stream().map(before::get).toList(),
              later.stream().map(after::get).toList());
      if (!swap(earlier, sameMarks)) {
        return earlier;
      }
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

  /** For each later value, the only earlier object that had it, or 0. */
  private static List<Long> formerOwners(List<Long> earlier, List<?> then, List<?> now) {
    Map<Object, Long> owners = owners(earlier, then);
    return now.stream().map(value -> owners.getOrDefault(value, 0L)).toList();
  }

  /** Whether, of equally many objects, one has the value of one at another position. */
  private static boolean swap(List<Long> earlier, List<Long> formerOwners) {
    return IntStream.range(0, earlier.size())
        .anyMatch(n -> formerOwners.get(n) != 0 && !formerOwners.get(n).equals(earlier.get(n)));
  }

  private static List<ByteBuffer> valuesOf(List<Long> ids, List<Write> writes) {
    Map<Long, byte[]> values = new HashMap<>();
    writes.forEach(write -> values.put(write.id(), write.value()));
    return ids.stream().map(id -> ByteBuffer.wrap(values.getOrDefault(id, new byte[0]))).toList();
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
