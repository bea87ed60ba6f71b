package dev.keelson.bench.ship;

import java.util.Arrays;

/** What a transaction reads: visits to assemblies, each with a mask of slots. Reusable. */
public final class Footprint {
  private int[] assemblies = new int[96];
  private long[] masks = new long[96];
  private int[] starts = new int[96];
  private int visits;
  private int objects;

  /** Every object of the assemblies from {@code from} up to {@code to}. */
  public static Footprint whole(Ship ship, int from, int to) {
    var footprint = new Footprint();
    for (int assembly = from; assembly < to; assembly++) {
      footprint.add(assembly, ship.slotsOf(assembly));
    }
    return footprint;
  }

  public void clear() {
    visits = 0;
    objects = 0;
  }

  /** Adds a visit. An assembly may be visited more than once. */
  public void add(int assembly, long mask) {
    if (visits == assemblies.length) {
      assemblies = Arrays.copyOf(assemblies, 2 * visits);
      masks = Arrays.copyOf(masks, 2 * visits);
      starts = Arrays.copyOf(starts, 2 * visits);
    }
    assemblies[visits] = assembly;
    masks[visits] = mask;
    starts[visits++] = objects;
    objects += Long.bitCount(mask);
  }

  public int visits() {
    return visits;
  }

  public int objects() {
    return objects;
  }

  public int assembly(int visit) {
    return assemblies[visit];
  }

  public long mask(int visit) {
    return masks[visit];
  }

  /** Where a visit's slot comes in the order of reading, or -1 if it is not read. */
  public int position(int visit, int slot) {
    long bit = 1L << slot;
    return (masks[visit] & bit) == 0 ? -1 : starts[visit] + Long.bitCount(masks[visit] & (bit - 1));
  }

  /** The object at a position in the order of reading. */
  public long objectAt(int position) {
    int found = Arrays.binarySearch(starts, 0, visits, position);
    int visit = found >= 0 ? found : -found - 2;
    long slot = Long.expand(1L << (position - starts[visit]), masks[visit]);
    return Ship.object(assemblies[visit], Long.numberOfTrailingZeros(slot));
  }

  /** The objects' numbers, in the order of reading. */
  public long[] toArray() {
    long[] all = new long[objects];
    for (int visit = 0, next = 0; visit < visits; visit++) {
      for (long left = masks[visit]; left != 0; left &= left - 1) {
        all[next++] = Ship.object(assemblies[visit], Long.numberOfTrailingZeros(left));
      }
    }
    return all;
  }
}
