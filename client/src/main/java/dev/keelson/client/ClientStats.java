package dev.keelson.client;

/**
 * What a client has done since it connected.
 *
 * <p>If {@code requests} is close to {@code misses} although the cache has room, related objects
 * are on different pages: create them near each other, and read them in batches. If {@code retries}
 * is close to {@code commits}, or {@code reservationWaitNanos} grows, there is contention. Growing
 * {@code reconnects} point to the network or a failing node, and growing {@code failedCacheSaves}
 * to a full disk or another program holding the file. Growing {@code pulls} need no action.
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
