package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.internal.view.PastReads;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A commit's changes that are too large to hold together, in order of id. It keeps one part of
 * them, and fetches another when that is asked for. A commit may have deleted any amount.
 */
final class ChangeList extends AbstractList<Change> {
  /** A part takes this share of the room, since the caller may still hold the one before. */
  private static final int PART_SHARE = 4;

  /** Fetches what the commit did to some objects, and tells of each in any order. */
  interface Source {
    void forEach(long[] ids, Consumer<Change> each);
  }

  private record Part(int from, List<Change> changes) {}

  private final Source source;
  private final long[] ids;

  /** The position at which each part begins, and then the size. */
  private final int[] starts;

  private volatile Part held = new Part(0, List.of());

  private ChangeList(Source source, long[] ids, int[] starts) {
    this.source = source;
    this.ids = ids;
    this.starts = starts;
  }

  /** The wanted changes. They are all in memory if their earlier values fit into the room. */
  static List<Change> of(Source source, long[] ids, Predicate<Change> wanted, long roomBytes) {
    Map<Long, Long> sizes = new TreeMap<>();
    List<Change> kept = new ArrayList<>();
    long[] earlierBytes = {0};
    source.forEach(
        ids,
        change -> {
          if (wanted.test(change)) {
            sizes.put(change.id(), lengthOf(change.before()) + lengthOf(change.after()));
            earlierBytes[0] += lengthOf(change.before());
            kept.add(change);
            if (earlierBytes[0] > roomBytes) {
              kept.clear();
            }
          }
        });
    if (earlierBytes[0] <= roomBytes) {
      return inOrder(kept);
    }
    long[] wantedIds = sizes.keySet().stream().mapToLong(id -> id).toArray();
    return new ChangeList(
        source, wantedIds, divide(List.copyOf(sizes.values()), roomBytes / PART_SHARE));
  }

  @Override
  public Change get(int index) {
    Objects.checkIndex(index, ids.length);
    Part part = held;
    if (index < part.from || index >= part.from + part.changes.size()) {
      int found = Arrays.binarySearch(starts, index);
      int number = found >= 0 ? found : -found - 2;
      List<Change> changes = new ArrayList<>();
      source.forEach(Arrays.copyOfRange(ids, starts[number], starts[number + 1]), changes::add);
      part = new Part(starts[number], inOrder(changes));
      held = part;
    }
    return part.changes.get(index - part.from);
  }

  @Override
  public int size() {
    return ids.length;
  }

  /** Tells what became of some objects since a commit, given their later values. */
  static void pairWithEarlier(
      PastReads reads,
      long commit,
      long[] ids,
      Map<Long, byte @Nullable []> after,
      Consumer<Change> each) {
    Set<Long> unseen = Arrays.stream(ids).boxed().collect(Collectors.toCollection(HashSet::new));
    reads.forEachObject(
        commit,
        ids,
        (id, before) -> {
          if (unseen.remove(id)) {
            each.accept(new Change(id, before.value(), after.get(id)));
          }
        });
    unseen.forEach(id -> each.accept(new Change(id, null, after.get(id))));
  }

  static long lengthOf(byte @Nullable [] value) {
    return value == null ? 0 : value.length;
  }

  static List<Change> inOrder(List<Change> changes) {
    return changes.stream().sorted(Comparator.comparingLong(Change::id)).toList();
  }

  private static int[] divide(List<Long> sizes, long partBytes) {
    List<Integer> starts = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < sizes.size(); i++) {
      bytes += sizes.get(i);
      if (i == 0 || bytes > partBytes) {
        starts.add(i);
        bytes = sizes.get(i);
      }
    }
    starts.add(sizes.size());
    return starts.stream().mapToInt(start -> start).toArray();
  }
}
