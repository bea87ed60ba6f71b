package dev.keelson.server.gateway.commit;

/**
 * Estimates how many commits the cluster has fallen behind its usual rate, from the feed. Writers
 * have backlogs after a fail-over as in an overload, but a cluster that is catching up on those
 * arrears can carry the load, and should refuse nothing.
 */
final class Arrears {
  private static final double USUAL_MEMORY_MICROS = 2_000_000;

  /** Arrears that leave nobody a backlog were only a lull, and fade in about this time. */
  private static final double FADING_MICROS = 500_000;

  /** The feed comes unevenly, by about this much. */
  private static final double NOISE_MICROS = 50_000;

  /** To catch up more slowly would keep calls waiting until they time out. */
  private static final double LONGEST_CATCH_UP_MICROS = 20_000_000;

  /** Commits a microsecond, while the writers had no backlogs. */
  private double usualRate;

  // The arrears, and the most that they have been since there were none.
  private double commits;
  private double peak;
  private long peakMicros;

  private long lastNumber = -1;
  private long lastMicros;

  void tick(long commitNumber, boolean haveBacklogs, long now) {
    long micros = now - lastMicros;
    if (lastNumber >= 0 && micros > 0) {
      double rate = (double) (commitNumber - lastNumber) / micros;
      commits = Math.max(0, commits + (usualRate - rate) * micros);
      if (!haveBacklogs) {
        usualRate += (rate - usualRate) * Math.min(1, micros / USUAL_MEMORY_MICROS);
        commits *= Math.max(0, 1 - micros / FADING_MICROS);
      }
    }
    if (commits >= peak || !exist()) {
      peak = commits;
      peakMicros = now;
    }
    lastNumber = commitNumber;
    lastMicros = now;
  }

  boolean exist() {
    return commits > usualRate * NOISE_MICROS;
  }

  boolean areShrinking() {
    long micros = lastMicros - peakMicros;
    return exist()
        && micros > FADING_MICROS
        && commits < peak * (1 - micros / LONGEST_CATCH_UP_MICROS);
  }
}
