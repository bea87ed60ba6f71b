package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays that pages have given up. A new array for each fetched page would outlive the
 * young generation, and copying those is nearly all of the collector's pauses in a full cache.
 *
 * <p>Views read without a lock, so reuse waits for a grace period. A view may hold on to an evicted
 * page until it closes. It points into an array that a page has replaced only during one read, so
 * starting a fetch ends that. Arrays that do not fit in the pool are left to the collector.
 */
final class ArrayPool {
  /** Lengths are rounded up to one of this many steps between two powers of two. */
  private static final int STEP_BITS = 4;

  /** A somewhat longer array wastes less than a new one costs. */
  private static final int STEPS_TRIED = 5;

  private static final int MIN_BYTES = 256;
  private static final int MAX_BYTES = 128 << 10;

  /** With more open views than this, only the time that the oldest opened is looked at. */
  private static final int FEW_VIEWS = 8;

  /** When an open view began, and when it last pointed into no array. */
  static final class Epochs {
    private final long opened;
    private long quiet;

    private Epochs(long now) {
      opened = now;
      quiet = now;
    }
  }

  /** The evicted page, if any, still points at the array, and counts with all that it holds. */
  private record Retired(byte[] array, long epoch, @Nullable Page evicted, long bytes) {}

  private final long capacityBytes;
  private final ArrayDeque<Retired> replaced = new ArrayDeque<>();
  private final ArrayDeque<Retired> evicted = new ArrayDeque<>();
  private final List<ArrayDeque<byte[]>> freeByStep = new ArrayList<>();
  private long epoch;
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
    int end = Math.min(step(rounded) + STEPS_TRIED, freeByStep.size());
    for (int step = step(rounded); step < end; step++) {
      if (freeByStep.get(step).pollLast() instanceof byte[] array) {
        bytes -= array.length;
        return array;
      }
    }
    return new byte[rounded];
  }

  /** Takes an array that its page has replaced. */
  void retire(byte[] array) {
    if (isPooled(array.length) && makeRoom(array.length)) {
      bytes += array.length;
      replaced.add(new Retired(array, epoch, null, array.length));
    }
  }

  /** Takes an evicted page. Open views can go on reading it if there is room for it here. */
  void retire(Page page) {
    byte[] array = page.packed().array();
    if (isPooled(array.length) && makeRoom(page.weight())) {
      bytes += page.weight();
      evicted.add(new Retired(array, epoch, page, page.weight()));
    } else {
      page.empty();
    }
  }

  /** Leaves all that it holds to the collector. */
  void clear() {
    replaced.clear();
    evicted.clear();
    freeByStep.clear();
    nextToDrop = 0;
    bytes = 0;
  }

  long bytes() {
    return bytes;
  }

  Epochs onOpened() {
    return new Epochs(++epoch);
  }

  void onQuiet(Epochs view) {
    view.quiet = ++epoch;
  }

  /** Frees what none of the open views can be looking at. They come oldest first. */
  void free(Collection<Epochs> views) {
    if (replaced.isEmpty() && evicted.isEmpty()) {
      return;
    }
    long opened = views.isEmpty() ? Long.MAX_VALUE : views.iterator().next().opened;
    long quiet = opened;
    if (views.size() <= FEW_VIEWS) {
      quiet = Long.MAX_VALUE;
      for (Epochs view : views) {
        quiet = Math.min(quiet, view.quiet);
      }
    }
    freeBefore(opened, evicted);
    freeBefore(quiet, replaced);
  }

  private void freeBefore(long before, ArrayDeque<Retired> retired) {
    while (!retired.isEmpty() && retired.getFirst().epoch < before) {
      Retired next = retired.removeFirst();
      if (next.evicted != null) {
        next.evicted.empty();
      }
      bytes -= next.bytes - next.array.length;
      while (freeByStep.size() <= step(next.array.length)) {
        freeByStep.add(new ArrayDeque<>(0));
      }
      freeByStep.get(step(next.array.length)).add(next.array);
    }
  }

  /** Drops free arrays of each length in turn, since some lengths may never be wanted again. */
  private boolean makeRoom(long length) {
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
