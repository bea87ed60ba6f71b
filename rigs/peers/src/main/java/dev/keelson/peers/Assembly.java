package dev.keelson.peers;

import dev.keelson.bench.ship.Graph;
import java.util.Arrays;

/**
 * One version of an assembly, with all its objects. It is not changed once others can see it.
 *
 * @param version how many writes of its objects there have been
 */
public record Assembly(int number, int version, byte[][] values) {
  /** How many of an assembly's latest writes a store lists. A copy further behind is refetched. */
  public static final int RECENT_WRITES = 32;

  private static final byte[][] NO_VALUES = new byte[Graph.SLOTS][];

  /** What a client has of an assembly that it has not cached: a copy too old to bring forward. */
  static Assembly absent(int number) {
    return new Assembly(number, -1 - RECENT_WRITES, NO_VALUES);
  }

  /** A copy that shares no memory with this. */
  Assembly copy() {
    byte[][] copies = new byte[values.length][];
    Arrays.setAll(copies, slot -> values[slot] == null ? null : values[slot].clone());
    return new Assembly(number, version, copies);
  }

  /** A copy under a later version, whose changed values are still to be put in. */
  Assembly at(int later) {
    return new Assembly(number, later, values.clone());
  }
}
