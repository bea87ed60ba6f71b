package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The values that came with a grant, from commits that are durable and have no numbers yet, as one
 * attempt sees them. They lie over the other objects as those were at the grant. They never enter
 * the cache.
 */
final class DeferredValues {
  /** The objects that may be read beside them. */
  private final LongPredicate readable;

  private final long number;
  private final Map<Long, Reply.DeferredWrite> byId = new LinkedHashMap<>();
  private final PageMasks ids = new PageMasks();
  private final PageMasks read = new PageMasks();

  DeferredValues(LongPredicate readable, long number, List<Reply.DeferredWrite> writes) {
    this.readable = readable;
    this.number = number;
    for (Reply.DeferredWrite deferred : writes) {
      byId.put(deferred.write().id(), deferred);
      ids.add(deferred.write().id());
    }
  }

  long number() {
    return number;
  }

  PageMasks ids() {
    return ids;
  }

  /** Those that the attempt has read. */
  PageMasks read() {
    return read;
  }

  /** The object's deferred write, or null if it has none. */
  @Nullable Write find(long id) {
    return ids.contains(id) && byId.get(id) instanceof Reply.DeferredWrite deferred
        ? deferred.write()
        : null;
  }

  /** Whether this version of another object belongs to the same state as the deferred values. */
  boolean goesWith(long id, long version) {
    return version <= number && readable.test(id);
  }

  List<Request.DeferredRead> reads() {
    return byId.values().stream()
        .filter(deferred -> read.contains(deferred.write().id()))
        .map(deferred -> new Request.DeferredRead(deferred.write().id(), deferred.key()))
        .toList();
  }
}
