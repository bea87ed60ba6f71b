package dev.keelson.server.gateway.commit;

import dev.keelson.server.support.Period;

/**
 * How many of a gateway's writers are waiting for a commit's answer. Once nearly all are, they have
 * backlogs. Commits need not look very slow then, since each client runs only a few at once.
 */
final class Occupancy {
  /** At Keelworks' peak about a third are waiting. */
  private static final double SATURATED = 0.65;

  /** At each tick. */
  private static final double WEIGHT = 0.1;

  /** What is kept of one session. */
  static final class Share {
    /** Its commits that are in flight, or whose answers are held. */
    private int unanswered;

    private long wroteInPeriod = -1;
  }

  private final Period counting = new Period(1_000_000);
  private long period;

  // The sessions that have written in this period, and in the last.
  private int active;
  private int lastActive;

  /** The sessions with {@code unanswered > 0}, and their moving average. */
  private int waiting;

  private double usuallyWaiting;

  void onArrived(Share share) {
    waiting += share.unanswered++ == 0 ? 1 : 0;
    active += share.wroteInPeriod == period ? 0 : 1;
    share.wroteInPeriod = period;
  }

  void onAnswered(Share share) {
    waiting -= --share.unanswered == 0 ? 1 : 0;
  }

  void tick(long now) {
    usuallyWaiting += WEIGHT * (waiting - usuallyWaiting);
    if (counting.isDue(now)) {
      period++;
      lastActive = active;
      active = 0;
    }
  }

  int waiting() {
    return waiting;
  }

  boolean isSaturated() {
    return usuallyWaiting > SATURATED * Math.max(active, lastActive);
  }
}
