package dev.keelson.client.internal.table;

import dev.keelson.client.internal.cache.PageMasks;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Those of a transaction's writes that may need {@link Upkeep}. Most transactions have none. */
final class TableWrites {
  /** An object's value after the write with this position. It is empty for a deletion. */
  private record Value(int position, byte[] bytes, @Nullable Value previous) {}

  final MemberWrites members = new MemberWrites();

  /** The objects that have to do with a table, before or after their write. */
  final Set<Long> concerned = new LinkedHashSet<>();

  /** Those whose replaced value the transaction has not seen, so that it may be a member's. */
  final Set<Long> unseen = new LinkedHashSet<>();

  /** See {@link TableHook#noteInMicroseconds}. */
  final PageMasks inMicroseconds = new PageMasks();

  private final Map<Long, Value> latest = new HashMap<>();
  private int count;

  void add(long id, byte[] value) {
    members.add(id, value);
    latest.put(id, new Value(count++, value, latest.get(id)));
  }

  int count() {
    return count;
  }

  boolean hasChangedAfter(long id, int writes) {
    return latest.get(id) instanceof Value value && value.position >= writes;
  }

  /** An object's value after the first so many writes, or null if they did not write it. */
  byte @Nullable [] valueAfter(long id, int writes) {
    Value value = latest.get(id);
    while (value != null && value.position >= writes) {
      value = value.previous;
    }
    return value == null ? null : value.bytes;
  }
}
