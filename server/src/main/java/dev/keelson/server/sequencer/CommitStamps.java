package dev.keelson.server.sequencer;

import dev.keelson.server.support.ClusterClock;

/**
 * The times that one leader gives its commits. Within an epoch they never go back, so a time can be
 * searched for. When the clock is set, either way, they follow it at once in a new epoch: holding
 * them until the clock caught up would spread one wrong moment over days of commits.
 */
final class CommitStamps {
  private final ClusterClock clock;
  private long epochMillis;
  private long millis;
  private long readAtMillis;

  /** {@code last} is the last time in the log, or 0. */
  CommitStamps(ClusterClock clock, long last) {
    this.clock = clock;
    clock.onLogged(last);
    // The last leader's clock may have been a little ahead of this one.
    long read = clock.millis();
    millis = last - read > ClusterClock.STEP_MILLIS ? read : Math.max(last, read);
    epochMillis = millis;
    readAtMillis = clock.steadyMillis();
  }

  /** The time of the batch that is being filled. */
  long millis() {
    return millis;
  }

  /** When this epoch began. */
  long epochMillis() {
    return epochMillis;
  }

  /** Reads the clock for a new batch. Returns whether it has been set, so that an epoch begins. */
  boolean advance() {
    long read = clock.millis();
    long steady = clock.steadyMillis();
    long expected = millis + steady - readAtMillis;
    readAtMillis = steady;
    boolean wasSet = Math.abs(read - expected) > ClusterClock.STEP_MILLIS;
    millis = wasSet ? read : Math.max(millis, read);
    if (wasSet) {
      epochMillis = millis;
    }
    return wasSet;
  }
}
