package dev.keelson.records;

import dev.keelson.records.Model.Part;
import java.util.SplittableRandom;

/** The floor of a cached read: an open-addressed map from ids to records that are decoded. */
final class RecordMap {
  private final long[] keys;
  private final Part[] parts;

  RecordMap(long[] ids, int count) {
    keys = new long[Integer.highestOneBit(count) * 4];
    parts = new Part[keys.length];
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < count; i++) {
      int cell = cellOf(ids[i]);
      keys[cell] = ids[i];
      parts[cell] = Specimen.PART.maker().apply(random);
    }
  }

  Part get(long id) {
    return parts[cellOf(id)];
  }

  private int cellOf(long id) {
    int cell = (int) ((id * 0x9E3779B97F4A7C15L) >>> 32) & (keys.length - 1);
    while (keys[cell] != id && keys[cell] != 0) {
      cell = (cell + 1) & (keys.length - 1);
    }
    return cell;
  }
}
