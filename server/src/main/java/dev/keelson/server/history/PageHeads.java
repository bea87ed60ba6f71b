package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Where each page's newest version lies in a {@link Generation}, and which of its slots have any.
 * One thread adds, and any may look up without a lock. Nothing is ever removed.
 */
final class PageHeads {
  static final long NOWHERE = -1;

  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int CELL_LONGS = 3;

  /**
   * For each page its complement, which is never 0, its place and its slots. Every table keeps a
   * free cell, at which a search ends. That goes for a replaced one too, which readers may still
   * have.
   */
  private volatile long[] cells;

  private int size;

  PageHeads(int expectedPages) {
    cells = new long[CELL_LONGS * HashCommon.arraySize(expectedPages, 0.75f)];
  }

  int size() {
    return size;
  }

  long get(long page) {
    long[] table = cells;
    int at = find(table, page);
    return at < 0 ? NOWHERE : (long) CELL.getAcquire(table, at + 1);
  }

  /** At least the slots of the versions up to any place that was got before. */
  long slots(long page) {
    long[] table = cells;
    int at = find(table, page);
    return at < 0 ? 0 : (long) CELL.getAcquire(table, at + 2);
  }

  /** Brings the page's cell into the processor's cache, without waiting to see what it holds. */
  long touch(long page) {
    long[] table = cells;
    return table[CELL_LONGS * ((int) HashCommon.mix(page) & (table.length / CELL_LONGS - 1))];
  }

  /**
   * All that was written before this call is visible to whoever gets the place. Returns whether the
   * object is new here.
   */
  boolean put(long id, long place) {
    long page = Ids.page(id);
    long[] table = cells;
    int at = find(table, page);
    if (at >= 0) {
      long slots = table[at + 2];
      CELL.setRelease(table, at + 2, slots | Ids.bit(id));
      CELL.setRelease(table, at + 1, place);
      return (slots & Ids.bit(id)) == 0;
    }
    if (++size > table.length / CELL_LONGS * 3L / 4) {
      table = doubled(table);
      cells = table;
      at = find(table, page);
    }
    table[~at + 1] = place;
    table[~at + 2] = Ids.bit(id);
    CELL.setRelease(table, ~at, ~page);
    return true;
  }

  /** The page's cell, or the complement of the free one where it belongs. */
  private static int find(long[] table, long page) {
    int mask = table.length / CELL_LONGS - 1;
    for (int cell = (int) HashCommon.mix(page) & mask; ; cell = (cell + 1) & mask) {
      int at = cell * CELL_LONGS;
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
    for (int from = 0; from < table.length; from += CELL_LONGS) {
      if (table[from] != 0) {
        System.arraycopy(table, from, larger, ~find(larger, ~table[from]), CELL_LONGS);
      }
    }
    return larger;
  }
}
