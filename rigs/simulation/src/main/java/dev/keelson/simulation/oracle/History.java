package dev.keelson.simulation.oracle;

import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every version that the committed transactions wrote, replayed in order. */
public final class History {
  /** An object as a commit left it. The value is null if it does not exist. */
  public record State(long number, byte @Nullable [] value) {
    static final State NEVER_WRITTEN = new State(0, null);
  }

  private final NavigableMap<Long, NavigableMap<Long, State>> objects = new TreeMap<>();
  private long last;

  /** The newest commit number. */
  public long last() {
    return last;
  }

  public State at(long id, long number) {
    Map.Entry<Long, State> entry = versions(id).floorEntry(number);
    return entry == null ? State.NEVER_WRITTEN : entry.getValue();
  }

  /** The ids ever written in a range. */
  public Set<Long> ids(long from, long to) {
    return objects.subMap(from, to).keySet();
  }

  /** What the newest versions of all objects take. */
  public long liveBytes() {
    return ids(0, Long.MAX_VALUE).stream()
        .mapToLong(id -> at(id, last).value() instanceof byte[] value ? value.length : 0)
        .sum();
  }

  void append(Map<Long, byte @Nullable []> writes) {
    last++;
    writes.forEach(
        (id, value) ->
            objects.computeIfAbsent(id, _ -> new TreeMap<>()).put(last, new State(last, value)));
  }

  /** Forgets the commits after this one. */
  void truncate(long number) {
    objects.values().forEach(versions -> versions.tailMap(number, false).clear());
    objects.values().removeIf(Map::isEmpty);
    last = number;
  }

  /** The commit numbers at which the object's state passes a test. */
  BitSet when(long id, Predicate<State> test) {
    BitSet numbers = new BitSet();
    State state = State.NEVER_WRITTEN;
    for (State next : versions(id).values()) {
      numbers.set((int) state.number, (int) next.number, test.test(state));
      state = next;
    }
    numbers.set((int) state.number, (int) last + 1, test.test(state));
    return numbers;
  }

  private NavigableMap<Long, State> versions(long id) {
    return objects.getOrDefault(id, Collections.emptyNavigableMap());
  }
}
