package dev.keelson.server.gateway.commit;

/**
 * Estimates how many commits the cluster has fallen behind its usual rate, from the feed. Writers
 * have backlogs after a fail-over as in an overload, but a cluster that is catching up on those
 * arrears can carry the load, and should refuse nothing.
 */
final class Arrears {
  private static final double USUAL_MEMORY_MICROS = 2_000_000;
  private static final double RECENT_MEMORY_MICROS = 1_000_000;

  /** Arrears that leave nobody a backlog were only a lull, and fade in about this time. */
  private static final double FADING_MICROS = 500_000;

  /** The feed comes unevenly, by about this much. */
  private static final double NOISE_MICROS = 50_000;

  /** To catch up more slowly would keep calls waiting until they time out. */
  private static final double LONGEST_CATCH_UP_MICROS = 20_000_000;

  // In commits a microsecond: the rate while no writer had a backlog, and that of late.
  private double usualRate;
  private double recentRate;

  private double commits;
  private long lastNumber = -1;
  private long lastMicros;

  void tick(long commitNumber, boolean haveBacklogs, long now) {
    long micros = now - lastMicros;
    if (lastNumber >= 0 && micros > 0) {
      double rate = (double) (commitNumber - lastNumber) / micros;
      commits = Math.max(0, commits + (usualRate - rate) * micros);
      recentRate += (rate - recentRate) * Math.min(1, micros / RECENT_MEMORY_MICROS);
      if (!haveBacklogs) {
        usualRate += (rate - usualRate) * Math.min(1, micros / USUAL_MEMORY_MICROS);
        commits *= Math.max(0, 1 - micros / FADING_MICROS);
      }
    }
    lastNumber = commitNumber;
    lastMicros = now;
  }

  boolean areShrinking() {
    return commits > usualRate * NOISE_MICROS
        && (recentRate - usualRate) * LONGEST_CATCH_UP_MICROS > commits;
  }
}
