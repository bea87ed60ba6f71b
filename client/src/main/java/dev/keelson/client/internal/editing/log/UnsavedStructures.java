package dev.keelson.client.internal.editing.log;

import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.KeyRange;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Step;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Each key's and each sum's states after the edits of an {@link EditLog}. */
public final class UnsavedStructures {
  /**
   * A key after an edit.
   *
   * @param position the edit's place in the log
   * @param replaced see {@link IndexUse#replaced}, for the first edit that changed the key
   * @param restsOnDisplay false if that first change was blind or redone
   */
  public record KeyState(
      Object key,
      long id,
      long edit,
      int position,
      long replaced,
      boolean restsOnDisplay,
      @Nullable KeyState previous) {
    /**
     * Whether the key is removed, and an edit so far clashes if its committed entry changes. Later
     * edits leave such keys out of the ranges that they record, so draining an index takes no more
     * heap than any other edits.
     */
    public boolean isCheckedRemoval() {
      return id == Entry.NONE && replaced != EntryRead.UNKNOWN;
    }
  }

  /** All that has been added to a sum, up to an edit. */
  public record SumState(long total, int position, @Nullable SumState previous) {}

  private final Map<IndexId, NavigableMap<Object, KeyState>> indexes = new ConcurrentHashMap<>();
  private final Map<Long, SumState> sums = new ConcurrentHashMap<>();

  /** A key's state after the log's first so many edits, or null if they have not changed it. */
  @Nullable KeyState find(IndexId index, Object key, int edits) {
    NavigableMap<Object, KeyState> keys = indexes.get(index);
    return keys == null ? null : within(keys.get(key), edits);
  }

  /** The same for the first changed key that a scan of this range would meet. */
  @Nullable KeyState firstIn(IndexId index, KeyRange range, boolean ascending, int edits) {
    NavigableMap<Object, KeyState> keys = indexes.get(index);
    KeyRange rest = range;
    while (keys != null
        && rest.firstIn(keys, ascending) instanceof Map.Entry<Object, KeyState> first) {
      if (within(first.getValue(), edits) instanceof KeyState state) {
        return state;
      }
      rest = rest.beyond(first.getKey(), ascending);
    }
    return null;
  }

  @Nullable SumState sum(long id, int edits) {
    SumState state = sums.get(id);
    while (state != null && state.position >= edits) {
      state = state.previous;
    }
    return state;
  }

  /** Throws if a sum's additions would together be beyond a long. */
  void checkFits(RecordedEdit edit) {
    edit.added.forEach(this::totalWith);
  }

  void add(RecordedEdit edit, int position) {
    edit.indexes.forEach(
        (index, use) ->
            use.changed()
                .forEach(
                    (key, id) -> {
                      var keys =
                          indexes.computeIfAbsent(index, unused -> new ConcurrentSkipListMap<>());
                      KeyState previous = keys.get(key);
                      KeyState first = edit.origin == Step.Origin.RESOLVED ? null : previous;
                      long replaced = first == null ? use.replaced(key) : first.replaced;
                      boolean restsOnDisplay =
                          first == null
                              ? edit.origin == Step.Origin.MADE && replaced != EntryRead.UNKNOWN
                              : first.restsOnDisplay;
                      keys.put(
                          key,
                          new KeyState(
                              previous == null ? key : previous.key, // As the map spells it.
                              id,
                              edit.serial,
                              position,
                              replaced,
                              restsOnDisplay,
                              previous));
                    }));
    edit.added.forEach(
        (id, amount) -> sums.put(id, new SumState(totalWith(id, amount), position, sums.get(id))));
  }

  /** What a save must do, in a fixed order, to the structures that the edits have not deleted. */
  public Changes changes(UnsavedObjects objects) {
    Changes changes = new Changes();
    indexes.entrySet().stream()
        .filter(index -> !index.getKey().equals(RootIndex.ID))
        .filter(index -> !objects.isDeleted(index.getKey().root()))
        .sorted(Comparator.comparingLong(index -> index.getKey().root()))
        .forEach(
            index ->
                index
                    .getValue()
                    .forEach((key, state) -> changes.of(index.getKey()).put(key, state.id)));
    new TreeMap<>(sums)
        .forEach(
            (id, state) -> {
              if (!objects.isDeleted(id)) {
                changes.add(id, state.total);
              }
            });
    return changes;
  }

  /** Sets and removes the roots that the edits have changed. */
  public void writeRootsIn(Tx tx) {
    indexes
        .getOrDefault(RootIndex.ID, Collections.emptyNavigableMap())
        .forEach(
            (name, root) -> tx.restoreRoot((String) name, root.id == Entry.NONE ? null : root.id));
  }

  /** The last state of each changed key, by index. */
  public Map<IndexId, NavigableMap<Object, KeyState>> keys() {
    return indexes;
  }

  private long totalWith(long id, long amount) {
    return Changes.plus(id, sums.get(id) instanceof SumState state ? state.total : 0, amount);
  }

  private static @Nullable KeyState within(@Nullable KeyState last, int edits) {
    KeyState state = last;
    while (state != null && state.position >= edits) {
      state = state.previous;
    }
    return state;
  }
}
