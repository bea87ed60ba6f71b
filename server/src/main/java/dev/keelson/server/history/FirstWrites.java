package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.StoredObjects;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Some objects, each with the length of the first value that a {@link Span} gave it. */
final class FirstWrites {
  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList lengths = new LongArrayList();

  void add(long id, int length) {
    ids.add(id);
    lengths.add(length);
  }

  void addAll(FirstWrites other) {
    ids.addAll(other.ids);
    lengths.addAll(other.lengths);
  }

  boolean isEmpty() {
    return ids.isEmpty();
  }

  /** By how much they made their pages smaller. Any thread may ask, once nothing is added. */
  long shrinkageOf(StoredObjects before) {
    LongArrays.radixSort(ids.elements(), lengths.elements(), 0, ids.size());
    long shrunkBytes = 0;
    for (int i = 0; i < ids.size(); ) {
      long page = Ids.page(ids.getLong(i));
      long slots = 0;
      long writtenBytes = 0;
      for (; i < ids.size() && Ids.page(ids.getLong(i)) == page; i++) {
        slots |= Ids.bit(ids.getLong(i));
        writtenBytes += lengths.getLong(i);
      }
      shrunkBytes += Math.max(0, before.bytesOf(page, slots) - writtenBytes);
    }
    return shrunkBytes;
  }
}
