package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The client's latest commits that were left in doubt, so that the cache can take one in when it is
 * resolved. It keeps no values. Guarded by the client's lock.
 */
final class Doubts {
  private record Entry(ObjectSet written, ObjectSet changed, OptionalLong number) {}

  private final SequencedMap<Doubt, Entry> entries = new LinkedHashMap<>();

  void add(Doubt doubt, List<Write> writes) {
    long[] ids =
        writes.stream()
            .filter(write -> write.kind() != Write.Kind.DELETE)
            .mapToLong(Write::id)
            .toArray();
    ObjectSet changed = ObjectSet.of(writes.stream().mapToLong(Write::id).toArray());
    entries.put(doubt, new Entry(ObjectSet.of(ids), changed, OptionalLong.empty()));
    if (entries.size() > Limits.LANES) {
      entries.pollFirstEntry();
    }
  }

  boolean knows(Doubt doubt) {
    return entries.containsKey(doubt);
  }

  /**
   * @param changed what the history says of a doubt that is not known here, as of an earlier run
   */
  void onCommitted(Cache cache, Doubt doubt, long number, @Nullable ObjectSet changed) {
    Entry entry =
        entries.replace(
            doubt, new Entry(ObjectSet.EMPTY, ObjectSet.EMPTY, OptionalLong.of(number)));
    if (entry == null) {
      cache.updates.committedWithoutValues(number, ObjectSet.EMPTY, changed);
    } else {
      cache.updates.committedWithoutValues(number, entry.written, entry.changed);
    }
  }

  OptionalLong numberOf(Doubt doubt) {
    return entries.get(doubt) instanceof Entry entry ? entry.number : OptionalLong.empty();
  }
}
