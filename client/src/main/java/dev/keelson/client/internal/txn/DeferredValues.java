package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values that came with a writer's grant, from commits that are durable and have no numbers
 * yet. They lie over the reserved objects as those were at the grant, and only one attempt sees
 * them. They never enter the cache.
 */
final class DeferredValues {
  private final Reservation.Terms reserved;
  private final long number;
  private final Map<Long, Reply.DeferredWrite> byId = new LinkedHashMap<>();
  private final PageMasks ids = new PageMasks();
  private final PageMasks read = new PageMasks();

  DeferredValues(Reservation.Terms reserved, Reply.Granted grant) {
    this.reserved = reserved;
    this.number = grant.number();
    for (Reply.DeferredWrite deferred : grant.deferred()) {
      byId.put(deferred.write().id(), deferred);
      ids.add(deferred.write().id());
    }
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
    return version <= number && reserved.covers(id);
  }

  List<Request.DeferredRead> reads() {
    return byId.values().stream()
        .filter(deferred -> read.contains(deferred.write().id()))
        .map(deferred -> new Request.DeferredRead(deferred.write().id(), deferred.key()))
        .toList();
  }
}
