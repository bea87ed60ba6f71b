package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.StoredObjects;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Some objects, each with the commit and length of the first value that a {@link Span} gave it. */
final class FirstWrites {
  /**
   * @param shrunkBytes by how much they made their pages smaller
   * @param lastHeavyCommit the last that wrote or replaced more than was asked about, or 0
   */
  record Weight(long shrunkBytes, long lastHeavyCommit) {}

  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private final LongArrayList lengths = new LongArrayList();

  /** By commit, what was written to objects that the span had written before. */
  private final Long2LongOpenHashMap rewritten = new Long2LongOpenHashMap();

  private long bytes;

  void add(long id, long number, int length) {
    ids.add(id);
    numbers.add(number);
    lengths.add(length);
    bytes += length;
  }

  void addLater(long number, int length) {
    rewritten.addTo(number, length);
    bytes += length;
  }

  void addAll(FirstWrites other) {
    ids.addAll(other.ids);
    numbers.addAll(other.numbers);
    lengths.addAll(other.lengths);
    other.rewritten.forEach(rewritten::addTo);
    bytes += other.bytes;
  }

  boolean isEmpty() {
    return ids.isEmpty() && rewritten.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** Any thread may ask, once nothing is added. */
  Weight weigh(StoredObjects before, long heavyBytes) {
    long shrunkBytes = shrinkageOf(before);
    return new Weight(
        shrunkBytes, shrunkBytes + bytes > heavyBytes ? lastHeavierThan(heavyBytes, before) : 0);
  }

  private long shrinkageOf(StoredObjects before) {
    long[] sorted = Arrays.copyOf(ids.elements(), ids.size());
    long[] sortedLengths = Arrays.copyOf(lengths.elements(), ids.size());
    LongArrays.radixSort(sorted, sortedLengths);
    long shrunkBytes = 0;
    for (int i = 0; i < sorted.length; ) {
      long page = Ids.page(sorted[i]);
      long slots = 0;
      long writtenBytes = 0;
      for (; i < sorted.length && Ids.page(sorted[i]) == page; i++) {
        slots |= Ids.bit(sorted[i]);
        writtenBytes += sortedLengths[i];
      }
      shrunkBytes += Math.max(0, before.bytesOf(page, slots) - writtenBytes);
    }
    return shrunkBytes;
  }

  private long lastHeavierThan(long heavyBytes, StoredObjects before) {
    Long2LongOpenHashMap byCommit = new Long2LongOpenHashMap(rewritten);
    for (int i = 0; i < ids.size(); i++) {
      long replacedBytes = before.bytesOf(Ids.page(ids.getLong(i)), Ids.bit(ids.getLong(i)));
      byCommit.addTo(numbers.getLong(i), Math.max(replacedBytes, lengths.getLong(i)));
    }
    return byCommit.long2LongEntrySet().stream()
        .filter(commit -> commit.getLongValue() > heavyBytes)
        .mapToLong(Long2LongMap.Entry::getLongKey)
        .max()
        .orElse(0);
  }
}
