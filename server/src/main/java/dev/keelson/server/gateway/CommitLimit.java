package dev.keelson.server.gateway;

import dev.keelson.server.support.Period;

/**
 * How many new commits a gateway may have in flight. A fixed count cannot suit every machine: on a
 * small one it queues seconds of work, clients take that for a failure, and their reconnecting adds
 * to the load. So the limit falls while even the quickest commits are slow, which means a standing
 * queue. Commits that wait for a turn or for a dead shard do not lower it, since others pass them.
 */
final class CommitLimit {
  static final int MOST = 3072;
  private static final int LEAST = 128;

  /** The room that a quiet gateway has for a sudden burst. */
  private static final int BURST = 512;

  private static final long SLOW_MICROS = 150_000;
  private static final long NONE = Long.MAX_VALUE;

  private final Period period = new Period(100_000);
  private int limit = BURST;
  private long quickestMicros = NONE;

  int get() {
    return limit;
  }

  void onCommitted(long micros) {
    quickestMicros = Math.min(quickestMicros, micros);
  }

  void tick(long now, int inFlight) {
    if (period.isDue(now)) {
      boolean queueing = quickestMicros != NONE && quickestMicros > SLOW_MICROS;
      int next = queueing ? limit * 3 / 4 : Math.min(limit * 9 / 8, Math.max(BURST, 2 * inFlight));
      limit = Math.clamp(next, LEAST, MOST);
      quickestMicros = NONE;
    }
  }
}
