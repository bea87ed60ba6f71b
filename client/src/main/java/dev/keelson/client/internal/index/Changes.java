package dev.keelson.client.internal.index;

import dev.keelson.client.Transaction;
import dev.keelson.client.internal.txn.CommitHook;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Changes to structures that wait for a commit.
 *
 * @param entries by index, each key's new id or {@link Entry#NONE}
 * @param sums by the id of a sum, the amount to add
 */
public record Changes(Map<IndexId, NavigableMap<Object, Long>> entries, Map<Long, Long> sums)
    implements CommitHook.LateWrites {
  public Changes() {
    this(new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  /** Adds two amounts of the sum with this id. */
  public static long plus(long sum, long value, long amount) {
    try {
      return Math.addExact(value, amount);
    } catch (ArithmeticException e) {
      throw new ArithmeticException(
          "Sum#%d cannot hold %d plus %d, which is beyond a long".formatted(sum, value, amount));
    }
  }

  public boolean isEmpty() {
    return entries.isEmpty() && sums.isEmpty();
  }

  public NavigableMap<Object, Long> of(IndexId index) {
    return entries.computeIfAbsent(index, unused -> new TreeMap<>());
  }

  public void add(long sum, long amount) {
    sums.put(sum, plus(sum, sums.getOrDefault(sum, 0L), amount));
  }

  /** Writes them to the structures' objects. */
  @Override
  public void applyIn(Transaction tx) {
    if (entries.size() + sums.size() > 1) {
      tx.prefetch(
          LongStream.concat(
                  entries.keySet().stream().mapToLong(IndexId::root),
                  sums.keySet().stream().mapToLong(id -> id))
              .toArray());
    }
    StoredStructures stored = new StoredStructures(tx);
    entries.forEach((index, changes) -> stored.entries(index).change(changes));
    sums.forEach(stored::add);
  }
}
