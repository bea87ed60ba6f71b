package dev.keelson.client.internal;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Callback locking: which cached objects have been called back, and the callbacks that wait for an
 * open update. All but {@link #recalled} and {@link #hasLease} needs the client's lock.
 */
final class ReadLocks {
  private static final long LEASE_NANOS = 9_000_000_000L;

  final List<Tx> open = new ArrayList<>();

  private final Session session;
  private final Map<Long, Long> recalled = new ConcurrentHashMap<>();
  private final List<Reply.Callback> deferred = new ArrayList<>();
  private volatile long renewedNanos;

  ReadLocks(Session session) {
    this.session = session;
  }

  long recalled(long page) {
    return recalled.getOrDefault(page, 0L);
  }

  boolean hasLease() {
    return session.platform.nanoTime() - renewedNanos < LEASE_NANOS;
  }

  void onAnswered(long sentNanos) {
    renewedNanos = Math.max(renewedNanos, sentNanos);
  }

  void onOpened() {
    recalled.clear();
    deferred.clear();
  }

  void onPush(Reply reply) {
    if (reply instanceof Reply.Callback callback) {
      ObjectSet objects = callback.objects();
      for (int i = 0; i < objects.pageCount(); i++) {
        recalled.merge(objects.page(i), objects.mask(i), (a, b) -> a | b);
      }
      deferred.add(callback);
      acknowledge();
    } else if (reply instanceof Reply.Regained(ObjectSet objects)) {
      for (int i = 0; i < objects.pageCount(); i++) {
        long mask = objects.mask(i);
        recalled.computeIfPresent(
            objects.page(i), (_, old) -> (old & ~mask) == 0 ? null : old & ~mask);
      }
    }
  }

  /** Answers the callbacks that no update holds back, and tells whether there were any. */
  boolean acknowledge() {
    return deferred.removeIf(
        callback -> {
          if (open.stream().anyMatch(tx -> tx.defers(callback))) {
            return false;
          }
          session.post(new Request.Acknowledge(callback.key()), null);
          return true;
        });
  }
}
