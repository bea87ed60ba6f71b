package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The holders of scattered objects, at ten bytes for each object and seat. Most pages that are held
 * in part have one such pair, for which a key and a list in {@link Holders} would take eighty.
 *
 * <p>A pair is hashed by its page and probed linearly, so a page's few pairs lie together.
 */
final class LoneHolders {
  /** A page with more goes to the {@link Holders}, where they would not lengthen others' probes. */
  private static final int MAX_PAIRS_A_PAGE = 4;

  private static final int FIRST_CELLS = 16;

  /** By cell: an object's complement, or 0 if the cell is free. */
  private long[] objects = new long[FIRST_CELLS];

  private char[] seats = new char[FIRST_CELLS];
  private int size;

  /** Its memory in longs, free cells included. */
  long weight() {
    return (long) Holders.HOLDER_WEIGHT * size;
  }

  /** As {@link Holders#touch}. */
  long touch(long page) {
    return objects[home(page)];
  }

  long slots(int seat, long page) {
    long slots = 0;
    for (int cell = home(page); objects[cell] != 0; cell = next(cell)) {
      slots |= isOn(cell, page) && seats[cell] == seat ? Ids.bit(~objects[cell]) : 0;
    }
    return slots;
  }

  /** Replaces a seat's slots of a page. If they are too many, it holds none, and returns false. */
  boolean trySet(int seat, long page, long slots) {
    int pairs = Long.bitCount(slots);
    for (int cell = home(page); objects[cell] != 0; ) {
      if (isOn(cell, page) && seats[cell] == seat) {
        free(cell);
      } else {
        pairs += isOn(cell, page) ? 1 : 0;
        cell = next(cell);
      }
    }
    boolean fits = pairs <= MAX_PAIRS_A_PAGE && seat <= Character.MAX_VALUE;
    for (long rest = fits ? slots : 0; rest != 0; rest &= rest - 1) {
      put(Ids.of(page, Long.numberOfTrailingZeros(rest)), (char) seat);
      size++;
      fitCells();
    }
    fitCells();
    return fits;
  }

  /** Adds the seats that hold any of these slots, once for each. */
  void collect(long page, long slots, IntArrayList found) {
    for (int cell = home(page); objects[cell] != 0; cell = next(cell)) {
      if (isOn(cell, page) && (slots & Ids.bit(~objects[cell])) != 0) {
        found.add(seats[cell]);
      }
    }
  }

  void forEachPage(LongConsumer visitor) {
    for (long object : objects) {
      if (object != 0) {
        visitor.accept(Ids.page(~object));
      }
    }
  }

  /** As {@link Holders#sweep}. */
  void sweep(IntPredicate isVacated) {
    for (int cell = 0; cell < objects.length; cell++) {
      while (objects[cell] != 0 && isVacated.test(seats[cell])) {
        free(cell);
      }
    }
    fitCells();
  }

  /** Moves back the later pairs that probed past the cell, so that they are still found. */
  private void free(int cell) {
    for (int later = next(cell); objects[later] != 0; later = next(later)) {
      if (distance(home(Ids.page(~objects[later])), later) >= distance(cell, later)) {
        objects[cell] = objects[later];
        seats[cell] = seats[later];
        cell = later;
      }
    }
    objects[cell] = 0;
    size--;
  }

  /** Keeps the table between a quarter and three quarters full. */
  private void fitCells() {
    int cells = objects.length;
    if (size > cells / 4 * 3 || (size < cells / 4 && cells > FIRST_CELLS)) {
      long[] oldObjects = objects;
      char[] oldSeats = seats;
      objects = new long[Math.max(FIRST_CELLS, 2 * size)];
      seats = new char[objects.length];
      for (int old = 0; old < cells; old++) {
        if (oldObjects[old] != 0) {
          put(~oldObjects[old], oldSeats[old]);
        }
      }
    }
  }

  private void put(long id, char seat) {
    int cell = home(Ids.page(id));
    while (objects[cell] != 0) {
      cell = next(cell);
    }
    objects[cell] = ~id;
    seats[cell] = seat;
  }

  private boolean isOn(int cell, long page) {
    return Ids.page(~objects[cell]) == page;
  }

  private int home(long page) {
    long hash = Integer.toUnsignedLong((int) HashCommon.mix(page));
    return (int) ((hash * objects.length) >>> Integer.SIZE);
  }

  private int next(int cell) {
    return cell + 1 == objects.length ? 0 : cell + 1;
  }

  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + objects.length;
  }
}
