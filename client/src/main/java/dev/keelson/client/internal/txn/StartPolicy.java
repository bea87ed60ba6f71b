package dev.keelson.client.internal.txn;

/**
 * Decides whether a transaction asks for a read index before its body. Not doing so saves a round
 * trip, and costs a second attempt if the cache was stale. Threads share this without a lock, since
 * it is only a guess.
 */
final class StartPolicy {

  /**
   * A stale attempt costs the servers about what a read index first would have, so this spares the
   * client.
   */
  private static final double MAX_FAILURES = 0.5;

  private static final double WEIGHT = 1.0 / 16;

  /** A round trip within a site takes about this long, and a rerun under half a first run. */
  private static final long QUICK_NANOS = 1_000_000;

  /** A run that waits for data moves the cache, and with a stale copy could not follow it. */
  private static final double MAX_FETCHING = 0.2;

  private double bodyNanos;
  private double failures;

  /** The share of first runs that wait for data. A new client's all do. */
  private double fetching = 1;

  boolean asksReadIndexFirst() {
    return hasLongBodies() || failures > MAX_FAILURES;
  }

  /** Whether running a body again is better than a round trip in the middle of it. */
  boolean prefersReruns(long roundTripNanos) {
    return bodyNanos < Math.max(QUICK_NANOS, roundTripNanos) && fetching < MAX_FETCHING;
  }

  void recordFetching(boolean hasFetched) {
    fetching += WEIGHT * ((hasFetched ? 1 : 0) - fetching);
  }

  boolean hasLongBodies() {
    return bodyNanos > Bodies.LONG_NANOS;
  }

  /**
   * Learns from a first attempt. Attempts that asked first slowly clear the record of failures, so
   * that starting on the cache is tried again.
   */
  void record(long computeNanos, boolean askedFirst, boolean failed) {
    bodyNanos += WEIGHT * (Math.min(computeNanos, 4 * Bodies.LONG_NANOS) - bodyNanos);
    failures += askedFirst ? -failures * WEIGHT / 8 : WEIGHT * ((failed ? 1 : 0) - failures);
  }
}
