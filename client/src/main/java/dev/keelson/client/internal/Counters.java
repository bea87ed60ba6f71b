package dev.keelson.client.internal;

import dev.keelson.client.ClientStats;
import org.jspecify.annotations.Nullable;

/** The figures behind {@link ClientStats}. Guarded by the client's lock. */
final class Counters {
  long commits;
  long retries;
  long hits;
  long misses;
  long requests;
  long fetchWaits;
  long reservationWaitNanos;
  long sessions;
  private long bytesSent;
  private long bytesReceived;

  void retire(Platform.Link link) {
    bytesSent += link.bytesSent();
    bytesReceived += link.bytesReceived();
  }

  ClientStats toStats(long cachedBytes, Platform.@Nullable Link link) {
    return new ClientStats(
        commits,
        retries,
        hits,
        misses,
        requests,
        bytesSent + (link == null ? 0 : link.bytesSent()),
        bytesReceived + (link == null ? 0 : link.bytesReceived()),
        cachedBytes,
        reservationWaitNanos,
        Math.max(0, sessions - 1),
        fetchWaits);
  }
}
