package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays that pages have given up. A new array for each fetched page would outlive the
 * young generation, and copying those is nearly all of the collector's pauses in a full cache.
 *
 * <p>Views read without a lock, so an array is reused only once every view that was open when it
 * was retired has closed. Arrays that do not fit in the pool are left to the collector.
 */
final class ArrayPool {
  /** Lengths are rounded up to one of this many steps between two powers of two. */
  private static final int STEP_BITS = 4;

  private static final int MIN_BYTES = 256;
  private static final int MAX_BYTES = 128 << 10;

  /** The evicted page, if any, still points at the array. */
  private record Retired(byte[] array, long clock, @Nullable Page evicted) {}

  private final long capacityBytes;
  private final ArrayDeque<Retired> retired = new ArrayDeque<>();
  private final List<ArrayDeque<byte[]>> freeByStep = new ArrayList<>();
  private long clock;
  private long bytes;
  private int nextToDrop;

  ArrayPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** An array of at least this length, with any contents. */
  byte[] take(int length) {
    if (!isPooled(length)) {
      return new byte[length];
    }
    int unit = Integer.highestOneBit(length) >> STEP_BITS;
    int rounded = (length + unit - 1) & -unit;
    // One of the next length wastes less than a new one costs.
    for (int step = step(rounded); step < Math.min(step(rounded) + 2, freeByStep.size()); step++) {
      if (freeByStep.get(step).pollLast() instanceof byte[] array) {
        bytes -= array.length;
        return array;
      }
    }
    return new byte[rounded];
  }

  void retire(byte[] array, @Nullable Page evicted) {
    if (isPooled(array.length) && makeRoom(array.length)) {
      bytes += array.length;
      retired.add(new Retired(array, clock, evicted));
    }
  }

  /** A view has opened at this tick of the cache's clock. */
  void onOpened(long tick) {
    clock = tick;
  }

  boolean hasRetired() {
    return !retired.isEmpty();
  }

  /** Frees what no view that began at this tick or later can have seen. */
  void freeBefore(long tick) {
    while (!retired.isEmpty() && retired.getFirst().clock < tick) {
      Retired next = retired.removeFirst();
      if (next.evicted != null) {
        next.evicted.empty();
      }
      while (freeByStep.size() <= step(next.array.length)) {
        freeByStep.add(new ArrayDeque<>(0));
      }
      freeByStep.get(step(next.array.length)).add(next.array);
    }
  }

  /** Drops free arrays of each length in turn, since some lengths may never be wanted again. */
  private boolean makeRoom(int length) {
    for (int empty = 0; bytes + length > capacityBytes && empty < freeByStep.size(); ) {
      nextToDrop = (nextToDrop + 1) % freeByStep.size();
      if (freeByStep.get(nextToDrop).pollFirst() instanceof byte[] array) {
        bytes -= array.length;
        empty = 0;
      } else {
        empty++;
      }
    }
    return bytes + length <= capacityBytes;
  }

  private static boolean isPooled(int length) {
    return length >= MIN_BYTES && length <= MAX_BYTES;
  }

  private static int step(int rounded) {
    int doublings = Integer.numberOfLeadingZeros(MIN_BYTES) - Integer.numberOfLeadingZeros(rounded);
    return (doublings << STEP_BITS)
        + (rounded >> doublings) / (MIN_BYTES >> STEP_BITS)
        - (1 << STEP_BITS);
  }
}
