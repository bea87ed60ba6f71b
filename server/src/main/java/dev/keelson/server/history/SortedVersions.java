package dev.keelson.server.history;

import static dev.keelson.server.history.PageHeads.NOWHERE;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some pages of a {@link Generation} in order of id, which is found once for both of a checkpoint's
 * files. For one thread, while nothing is added to those pages.
 *
 * <p>The versions lie scattered over far more memory than the processor's cache holds. So it works
 * on a batch at a time, whose misses overlap.
 */
final class SortedVersions {
  private static final int BATCH = 32;

  /** A key is a version's slot, and below that the complement of its place. */
  private static final int PLACE_BITS = 56;

  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

  /** Marks the place of an object's version that was added last. */
  private static final long NEWEST = Long.MIN_VALUE;

  private final Generation generation;
  private final Supplier<long[]> pages;
  private @Nullable LongArrayList places;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private int loaded;

  SortedVersions(Generation generation) {
    this(generation, () -> generation.pagesIn(0, Long.MAX_VALUE, Integer.MAX_VALUE));
  }

  SortedVersions(Generation generation, long page) {
    this(generation, () -> new long[] {page});
  }

  private SortedVersions(Generation generation, Supplier<long[]> pages) {
    this.generation = generation;
    this.pages = pages;
  }

  Generation generation() {
    return generation;
  }

  /** Visits each object's newest version. */
  void forEachNewest(IntPredicate wantsShard, ObjectVisitor visitor) {
    forEach(wantsShard, false, visitor);
  }

  /** Visits each object's versions, newest first. Returns whether the visitor would go on. */
  boolean forEachVersion(IntPredicate wantsShard, ObjectVisitor visitor) {
    return forEach(wantsShard, true, visitor);
  }

  private boolean forEach(IntPredicate wantsShard, boolean wantsOlder, ObjectVisitor visitor) {
    if (places == null) {
      places = sort(pages.get());
    }
    int shard = -1;
    boolean isWanted = false;
    for (int from = 0, to, ready = 0; from < places.size(); from = to) {
      if (from >= ready) {
        ready = Math.min(from + BATCH, places.size());
        load(places, from, ready, wantsOlder);
      }
      to = from + 1;
      while (to < places.size() && (places.getLong(to) & NEWEST) == 0) {
        to++;
      }
      long newest = places.getLong(from) & PLACE_MASK;
      if (CommitLog.shardOf(generation.idAt(newest)) != shard) {
        shard = CommitLog.shardOf(generation.idAt(newest));
        isWanted = wantsShard.test(shard);
      }
      if (isWanted
          && !((wantsOlder && to > from + 1)
              ? visitByNumber(Arrays.copyOfRange(places.elements(), from, to), visitor)
              : generation.visit(newest, visitor))) {
        return false;
      }
    }
    return true;
  }

  /** A shard that has left and come back may have applied some commits twice. */
  private boolean visitByNumber(long[] ofObject, ObjectVisitor visitor) {
    ofObject[0] &= PLACE_MASK;
    LongArrays.mergeSort(
        ofObject, (a, b) -> Long.compare(generation.numberAt(b), generation.numberAt(a)));
    for (long place : ofObject) {
      if (!generation.visit(place, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** Brings some versions into the processor's cache. */
  private void load(LongArrayList all, int from, int to, boolean wantsOlder) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      if (wantsOlder || (all.getLong(i) & NEWEST) != 0) {
        sum += generation.touch(all.getLong(i) & PLACE_MASK);
      }
    }
    loaded = sum;
  }

  private LongArrayList sort(long[] all) {
    LongArrayList sorted = new LongArrayList(all.length > 1 ? generation.versions() : 1);
    long[] next = new long[Math.min(BATCH, all.length)];
    LongArrayList[] keys = new LongArrayList[next.length];
    Arrays.setAll(keys, _ -> new LongArrayList());
    for (int first = 0; first < all.length; first += BATCH) {
      int count = Math.min(BATCH, all.length - first);
      for (int i = 0; i < count; i++) {
        next[i] = generation.headOf(all[first + i]);
      }
      for (boolean more = true; more; ) {
        more = false;
        for (int i = 0; i < count; i++) {
          if (next[i] != NOWHERE) {
            long slot = Ids.slot(generation.idAt(next[i]));
            keys[i].add(slot << PLACE_BITS | (~next[i] & PLACE_MASK));
            next[i] = generation.previousOf(next[i]);
            more = true;
          }
        }
      }
      for (int i = 0; i < count; i++) {
        movePage(keys[i], sorted);
      }
    }
    return sorted;
  }

  private static void movePage(LongArrayList keys, LongArrayList sorted) {
    Arrays.sort(keys.elements(), 0, keys.size());
    long slot = -1;
    for (int i = 0; i < keys.size(); i++) {
      long key = keys.getLong(i);
      sorted.add((~key & PLACE_MASK) | (key >>> PLACE_BITS == slot ? 0 : NEWEST));
      slot = key >>> PLACE_BITS;
    }
    keys.clear();
  }
}
