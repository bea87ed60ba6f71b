package dev.keelson.client;

/**
 * What a client has done since it connected.
 *
 * @param commits transactions committed, read-only ones included
 * @param retries runs of a body that were thrown away
 * @param hits object reads served from the cache
 * @param misses objects that a read, {@code getMany} or {@code prefetch} had to ask a server for
 * @param requests requests sent, heartbeats aside
 * @param reservationWaitNanos time that updates waited for reservations
 * @param reconnects sessions opened after the first
 * @param fetchWaits round trips for objects that callers waited for, one after another. Batches
 *     that are in flight together count once. What comes with the one round trip that every {@code
 *     read} makes does not count
 * @param failedCacheSaves saves of the cache file that failed. Each later save tries anew
 * @param pulls reads that had to bring a cached page up to date, since it changes faster than this
 *     client reads it
 */
public record ClientStats(
    long commits,
    long retries,
    long hits,
    long misses,
    long requests,
    long bytesSent,
    long bytesReceived,
    long cachedBytes,
    long reservationWaitNanos,
    long reconnects,
    long fetchWaits,
    long failedCacheSaves,
    long pulls) {
  /** The share of reads that the cache served, from 0 to 1. */
  public double hitRate() {
    return hits + misses == 0 ? 1 : (double) hits / (hits + misses);
  }
}
