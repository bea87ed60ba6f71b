package dev.keelson.client.internal.index;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One of the objects that hold a sum: its root or a part. See {@link StoredSums}.
 *
 * @param value its share of the total
 * @param root for a part, its sum. Otherwise 0
 * @param parts for a root, none until it is spread
 * @param undone for a root, the newest commits whose additions have been undone, in ascending order
 * @param unfinished for a root, the undos that have begun and have yet to change its total
 */
public record SumObject(
    long value, long root, List<Long> parts, List<Long> undone, List<UnfinishedUndo> unfinished) {
  public static final SumObject ZERO = new SumObject(0, 0, List.of(), List.of(), List.of());

  /** How many undone commits a root lists. */
  public static final int MOST_NOTES = 1000;

  /** Whether it lists every commit that is undone. Release 0.7.0 counts both kinds of note. */
  public boolean hasAllNotes() {
    return undone.size() + unfinished.size() < MOST_NOTES;
  }

  public @Nullable UnfinishedUndo unfinishedUndoOf(long commit) {
    return unfinished.stream().filter(each -> each.commit() == commit).findAny().orElse(null);
  }

  /** Release 0.7.0 may have finished one, and then has only noted its commit as undone. */
  Optional<UnfinishedUndo> undoUnderWay() {
    return unfinished.stream()
        .filter(each -> !(hasAllNotes() && undone.contains(each.commit())))
        .findFirst();
  }

  SumObject withValue(long other) {
    return new SumObject(other, root, parts, undone, unfinished);
  }
}
