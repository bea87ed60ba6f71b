package dev.keelson.server.gateway.session;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each key, the seats that hold some of its 64 bits, and which.
 *
 * <p>Most look-ups find no holder, and a general map would take three cache misses in turn to say
 * so. Here a key's cell has the union of its holders' bits beside it, so that takes one, which can
 * overlap with those of other keys.
 */
final class Holders {
  /** A key's own memory, and a holder's, in longs. */
  private static final int KEY_WEIGHT = 8;

  static final int HOLDER_WEIGHT = 2;

  private static final int FIRST_CELLS = 16;
  private static final long[] NOBODY = {0};

  /**
   * Two longs a cell, probed linearly: the key's complement, or 0 if the cell is free, and at least
   * the bits that its holders have.
   */
  private long[] cells = new long[2 * FIRST_CELLS];

  /** By cell: a count, and then a seat and its bits for each holder, in order of seat. */
  private long[][] lists = emptyLists(FIRST_CELLS);

  private int size;
  private long weight;

  long weight() {
    return weight;
  }

  /**
   * Brings the key's cell into the processor's cache, without waiting to see what it holds.
   *
   * @return a number that must be stored, or the compiler drops the load
   */
  long touch(long key) {
    return cells[2 * home(key)];
  }

  /** The same for the holders of these bits, if it has any. */
  long touchHolders(long key, long bits) {
    int cell = cellOf(key);
    return (cells[2 * cell + 1] & bits) == 0 ? 0 : lists[cell][0];
  }

  long bits(int seat, long key) {
    long[] list = lists[cellOf(key)];
    int at = find(list, seat);
    return at < 0 ? 0 : list[at + 1];
  }

  /** Replaces a seat's bits of a key. */
  void set(int seat, long key, long bits) {
    int cell = cellOf(key);
    int at = find(lists[cell], seat);
    cells[2 * cell + 1] |= bits;
    if (bits == 0) {
      if (at >= 0) {
        remove(cell, at);
      }
    } else if (at >= 0) {
      lists[cell][at + 1] = bits;
    } else {
      insert(cell, key, ~at, seat, bits);
    }
  }

  /** Adds the seats that hold this bit. */
  void collect(long key, long bit, IntArrayList seats) {
    int cell = cellOf(key);
    if ((cells[2 * cell + 1] & bit) == 0) {
      return;
    }
    long[] list = lists[cell];
    long union = 0;
    for (int at = 1, end = end(list); at < end; at += 2) {
      union |= list[at + 1];
      if ((list[at + 1] & bit) != 0) {
        seats.add((int) list[at]);
      }
    }
    cells[2 * cell + 1] = union;
  }

  /** Visits each key, with at least the bits that are held. */
  void forEach(LongLongBiConsumer visitor) {
    for (int at = 0; at < cells.length; at += 2) {
      if (cells[at] != 0) {
        visitor.accept(~cells[at], cells[at + 1]);
      }
    }
  }

  /** Drops these seats from every key. */
  void sweep(IntPredicate isVacated) {
    long[] keys =
        IntStream.range(0, lists.length)
            .filter(cell -> cells[2 * cell] != 0)
            .mapToLong(cell -> ~cells[2 * cell])
            .toArray();
    for (long key : keys) {
      int cell = cellOf(key);
      for (int at = end(lists[cell]) - 2; at > 0; at -= 2) {
        if (isVacated.test((int) lists[cell][at])) {
          remove(cell, at);
        }
      }
    }
  }

  private void insert(int cell, long key, int at, int seat, long bits) {
    int end = end(lists[cell]);
    if (end == lists[cell].length) {
      lists[cell] = Arrays.copyOf(lists[cell], end + 2 * (1 + end / 8));
    }
    long[] list = lists[cell];
    System.arraycopy(list, at, list, at + 2, end - at);
    list[at] = seat;
    list[at + 1] = bits;
    weight += HOLDER_WEIGHT;
    if (++list[0] == 1) {
      cells[2 * cell] = ~key;
      weight += KEY_WEIGHT;
      if (++size > lists.length / 4 * 3) {
        resize(2 * lists.length);
      }
    }
  }

  /** A list shrinks once it is half empty. */
  private void remove(int cell, int at) {
    long[] list = lists[cell];
    System.arraycopy(list, at + 2, list, at, end(list) - at - 2);
    weight -= HOLDER_WEIGHT;
    if (--list[0] == 0) {
      free(cell);
    } else if (end(list) < list.length / 2) {
      lists[cell] = Arrays.copyOf(list, end(list));
    }
  }

  /** Moves back the later keys that probed past the cell, so that they are still found. */
  private void free(int cell) {
    int mask = lists.length - 1;
    for (int next = (cell + 1) & mask; cells[2 * next] != 0; next = (next + 1) & mask) {
      if (((next - home(~cells[2 * next])) & mask) >= ((next - cell) & mask)) {
        put(cell, cells[2 * next], cells[2 * next + 1], lists[next]);
        cell = next;
      }
    }
    put(cell, 0, 0, NOBODY);
    weight -= KEY_WEIGHT;
    if (--size < lists.length / 8 && lists.length > FIRST_CELLS) {
      resize(lists.length / 2);
    }
  }

  private void resize(int count) {
    long[] oldCells = cells;
    long[][] oldLists = lists;
    cells = new long[2 * count];
    lists = emptyLists(count);
    for (int old = 0; old < oldLists.length; old++) {
      if (oldCells[2 * old] != 0) {
        put(cellOf(~oldCells[2 * old]), oldCells[2 * old], oldCells[2 * old + 1], oldLists[old]);
      }
    }
  }

  private void put(int cell, long keyComplement, long union, long[] list) {
    cells[2 * cell] = keyComplement;
    cells[2 * cell + 1] = union;
    lists[cell] = list;
  }

  /** The key's cell, or the free one where it belongs. */
  private int cellOf(long key) {
    int cell = home(key);
    while (cells[2 * cell] != ~key && cells[2 * cell] != 0) {
      cell = (cell + 1) & (lists.length - 1);
    }
    return cell;
  }

  private int home(long key) {
    return (int) HashCommon.mix(key) & (lists.length - 1);
  }

  private static long[][] emptyLists(int count) {
    long[][] lists = new long[count][];
    Arrays.fill(lists, NOBODY);
    return lists;
  }

  private static int end(long[] list) {
    return 1 + 2 * (int) list[0];
  }

  /** The seat's index, or the complement of where it belongs. */
  private static int find(long[] list, int seat) {
    int low = 0;
    for (int high = (int) list[0]; low < high; ) {
      int middle = (low + high) >>> 1;
      long other = list[1 + 2 * middle];
      if (other == seat) {
        return 1 + 2 * middle;
      } else if (other < seat) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~(1 + 2 * low);
  }
}
