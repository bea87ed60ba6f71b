package dev.keelson.client.internal.session;

import dev.keelson.client.ClientStats;
import dev.keelson.client.internal.platform.Platform;
import org.jspecify.annotations.Nullable;

/** The figures behind {@link ClientStats}. */
public final class Counters {
  private long commits;
  private long retries;
  private long hits;
  private long misses;
  private long requests;
  private long fetchWaits;
  private long reservationWaitNanos;
  private long sessions;
  private long bytesSent;
  private long bytesReceived;

  public synchronized void onCommit() {
    commits++;
  }

  public synchronized void onRetry() {
    retries++;
  }

  public synchronized void onReads(long hit, long missed) {
    hits += hit;
    misses += missed;
  }

  synchronized void onRequest() {
    requests++;
  }

  public synchronized void onFetchWaits(int roundTrips) {
    fetchWaits += roundTrips;
  }

  public synchronized void onReservationWait(long nanos) {
    reservationWaitNanos += nanos;
  }

  synchronized void onSession() {
    sessions++;
  }

  /** How many sessions have been opened, which also numbers the current one. */
  public synchronized long sessions() {
    return sessions;
  }

  synchronized void retire(Platform.Link link) {
    bytesSent += link.bytesSent();
    bytesReceived += link.bytesReceived();
  }

  synchronized ClientStats toStats(long cachedBytes, Platform.@Nullable Link link) {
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
