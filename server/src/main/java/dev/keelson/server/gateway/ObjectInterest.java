package dev.keelson.server.gateway;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Which sessions track only some of a page's objects, and which. A workstation that caches objects
 * from all over the database would otherwise be told of nearly every change.
 *
 * <p>A page has one array: a count, and then a session's number and its slot mask for each holder,
 * in order of number.
 */
final class ObjectInterest {
  /** A page's own memory, and a holder's, in longs. */
  private static final int PAGE_WEIGHT = 6;

  static final int HOLDER_WEIGHT = 2;

  private static final long[] NOBODY = {0};

  private final Long2ObjectOpenHashMap<long[]> byPage = new Long2ObjectOpenHashMap<>();
  private long weight;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  ObjectInterest() {
    byPage.defaultReturnValue(NOBODY);
  }

  long weight() {
    return weight;
  }

  boolean isEmpty() {
    return weight == 0;
  }

  /**
   * Brings these pages' holders into the processor's cache, with loads that do not wait for one
   * another. Changing them one by one would take the misses in turn.
   */
  void load(int count, IntToLongFunction pages) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] holders = byPage.get(pages.applyAsLong(i));
      sum += holders[0] + holders[holders.length / 2];
    }
    loaded = sum;
  }

  long slots(int session, long page) {
    long[] holders = byPage.get(page);
    int at = find(holders, session);
    return at < 0 ? 0 : holders[at + 1];
  }

  /** Replaces a session's slots of a page. */
  void set(int session, long page, long slots) {
    long[] holders = byPage.get(page);
    int at = find(holders, session);
    if (at < 0 && slots != 0) {
      insert(page, holders, ~at, session, slots);
    } else if (at >= 0 && slots != 0) {
      holders[at + 1] = slots;
    } else if (at >= 0) {
      remove(page, holders, at);
    }
  }

  /** Visits the sessions that track any of these slots. */
  void forEachHolder(long page, long slots, IntConsumer visitor) {
    long[] holders = byPage.get(page);
    for (int at = 1, end = end(holders); at < end; at += 2) {
      if ((holders[at + 1] & slots) != 0) {
        visitor.accept((int) holders[at]);
      }
    }
  }

  long[] pages() {
    return byPage.keySet().toLongArray();
  }

  /** Drops a page's closed sessions, and returns the weight that it looked at. */
  int sweep(long page, IntPredicate isClosed) {
    long[] holders = byPage.get(page);
    int end = end(holders);
    for (int at = end - 2; at > 0; at -= 2) {
      if (isClosed.test((int) holders[at])) {
        holders = remove(page, holders, at);
      }
    }
    return PAGE_WEIGHT + end;
  }

  private void insert(long page, long[] holders, int at, int session, long slots) {
    int end = end(holders);
    weight += HOLDER_WEIGHT + (end == 1 ? PAGE_WEIGHT : 0);
    if (end == holders.length) {
      holders = Arrays.copyOf(holders, end + 2 * (1 + end / 8));
      byPage.put(page, holders);
    }
    System.arraycopy(holders, at, holders, at + 2, end - at);
    holders[at] = session;
    holders[at + 1] = slots;
    holders[0]++;
  }

  /** Returns the page's array, which shrinks once it is half empty. */
  private long[] remove(long page, long[] holders, int at) {
    System.arraycopy(holders, at + 2, holders, at, end(holders) - at - 2);
    weight -= HOLDER_WEIGHT;
    if (--holders[0] == 0) {
      byPage.remove(page);
      weight -= PAGE_WEIGHT;
    } else if (end(holders) < holders.length / 2) {
      holders = Arrays.copyOf(holders, end(holders));
      byPage.put(page, holders);
    }
    return holders;
  }

  private static int end(long[] holders) {
    return 1 + 2 * (int) holders[0];
  }

  /** The session's index, or the complement of where it belongs. */
  private static int find(long[] holders, int session) {
    int low = 0;
    for (int high = (int) holders[0]; low < high; ) {
      int middle = (low + high) >>> 1;
      long number = holders[1 + 2 * middle];
      if (number == session) {
        return 1 + 2 * middle;
      } else if (number < session) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~(1 + 2 * low);
  }
}
