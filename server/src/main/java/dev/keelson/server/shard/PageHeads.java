package dev.keelson.server.shard;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Where each page's newest version lies in a {@link Generation}. One thread adds, and any may look
 * up without a lock. Nothing is ever removed.
 */
final class PageHeads {
  static final long NOWHERE = -1;

  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

  /** Pairs of a page's complement, which is never 0, and its place. */
  private volatile long[] cells;

  private int size;

  PageHeads(int expectedPages) {
    cells = new long[2 * HashCommon.arraySize(expectedPages, 0.75f)];
  }

  int size() {
    return size;
  }

  long get(long page) {
    long[] table = cells;
    int at = find(table, page);
    return at < 0 ? NOWHERE : (long) CELL.getAcquire(table, at + 1);
  }

  /** All that was written before this call is visible to whoever gets the place. */
  void put(long page, long place) {
    long[] table = cells;
    int at = find(table, page);
    if (at >= 0) {
      CELL.setRelease(table, at + 1, place);
      return;
    }
    table[~at + 1] = place;
    CELL.setRelease(table, ~at, ~page);
    if (++size > table.length / 8 * 3) {
      cells = doubled(table);
    }
  }

  /** The page's cell, or the complement of the free one where it belongs. */
  private static int find(long[] table, long page) {
    int mask = table.length - 1;
    for (int at = (int) HashCommon.mix(page) << 1 & mask; ; at = (at + 2) & mask) {
      long key = (long) CELL.getAcquire(table, at);
      if (key == 0) {
        return ~at;
      } else if (key == ~page) {
        return at;
      }
    }
  }

  private static long[] doubled(long[] table) {
    long[] larger = new long[2 * table.length];
    for (int from = 0; from < table.length; from += 2) {
      if (table[from] != 0) {
        System.arraycopy(table, from, larger, ~find(larger, ~table[from]), 2);
      }
    }
    return larger;
  }
}
