package dev.keelson.client.internal.index;

import java.util.List;

/**
 * One of the objects that hold a sum: its root or a part. See {@link StoredSums}.
 *
 * @param value its share of the total
 * @param root for a part, its sum. Otherwise 0
 * @param parts for a root, none until it is spread
 * @param undone for a root, the newest commits whose additions have been undone, in ascending order
 */
public record SumObject(long value, long root, List<Long> parts, List<Long> undone) {
  public static final SumObject ZERO = new SumObject(0, 0, List.of(), List.of());

  SumObject withValue(long other) {
    return new SumObject(other, root, parts, undone);
  }
}
