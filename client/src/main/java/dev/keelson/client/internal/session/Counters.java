package dev.keelson.client.internal.session;

import dev.keelson.client.ClientStats;
import dev.keelson.client.internal.platform.Platform;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The figures behind {@link ClientStats}. */
public final class Counters {
  private final AtomicLong commits = new AtomicLong();
  private final AtomicLong retries = new AtomicLong();
  private final AtomicLong hits = new AtomicLong();
  private final AtomicLong misses = new AtomicLong();
  private final AtomicLong fetchWaits = new AtomicLong();
  private final AtomicLong pulls = new AtomicLong();
  private final AtomicLong failedCacheSaves = new AtomicLong();
  private final AtomicLong reservationWaitNanos = new AtomicLong();

  // Guarded by the client's lock.
  private long requests;
  private long sessions;
  private long bytesSent;
  private long bytesReceived;

  public void onCommit() {
    commits.incrementAndGet();
  }

  public void onRetry() {
    retries.incrementAndGet();
  }

  public void onReads(long hit, long missed) {
    hits.addAndGet(hit);
    misses.addAndGet(missed);
  }

  void onRequest() {
    requests++;
  }

  public void onFetchWaits(int roundTrips) {
    fetchWaits.addAndGet(roundTrips);
  }

  public void onPull() {
    pulls.incrementAndGet();
  }

  public void onReservationWait(long nanos) {
    reservationWaitNanos.addAndGet(nanos);
  }

  public void onFailedCacheSave() {
    failedCacheSaves.incrementAndGet();
  }

  void onSession() {
    sessions++;
  }

  /** How many sessions have been opened, which also numbers the current one. Needs the lock. */
  public long sessions() {
    return sessions;
  }

  void retire(Platform.Link link) {
    bytesSent += link.bytesSent();
    bytesReceived += link.bytesReceived();
  }

  ClientStats toStats(long cachedBytes, Platform.@Nullable Link link) {
    return new ClientStats(
        commits.get(),
        retries.get(),
        hits.get(),
        misses.get(),
        requests,
        bytesSent + (link == null ? 0 : link.bytesSent()),
        bytesReceived + (link == null ? 0 : link.bytesReceived()),
        cachedBytes,
        reservationWaitNanos.get(),
        Math.max(0, sessions - 1),
        fetchWaits.get(),
        failedCacheSaves.get(),
        pulls.get());
  }
}
