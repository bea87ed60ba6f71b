package dev.keelson.server.gateway.commit;

import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Period;

/**
 * How many of a gateway's writers are waiting for a commit's answer. Once nearly all are, they have
 * backlogs. Commits need not look very slow then, since each client runs only a few at once.
 */
final class Occupancy {
  // The shares at which backlogs begin and end. At Keelworks' peak about a third are waiting.
  private static final double BACKLOGGED = 0.65;
  private static final double RELIEVED = 0.5;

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

  /** The sessions with {@code unanswered > 0}, and the moving average of their share. */
  private int waiting;

  private double usuallyWaiting;

  private int arrivedInTick;
  private long tickMicros;
  private double lagMicros;
  private long roundTripMicros;
  private boolean haveBacklogs;

  void onLag(long micros) {
    lagMicros = micros;
  }

  void onRoundTrip(long micros) {
    roundTripMicros = micros;
  }

  void onArrived(Share share) {
    waiting += share.unanswered++ == 0 ? 1 : 0;
    active += share.wroteInPeriod == period ? 0 : 1;
    share.wroteInPeriod = period;
    arrivedInTick++;
  }

  void onAnswered(Share share) {
    waiting -= --share.unanswered == 0 ? 1 : 0;
  }

  void tick(long now) {
    // By Little's law, so many more commits are waiting for a thread, and so many are in the
    // network.
    double rate = (double) arrivedInTick / Math.max(AgentContext.TICK_MICROS, now - tickMicros);
    double unseen = rate * lagMicros;
    double travelling = rate * Math.max(0, roundTripMicros - lagMicros);
    arrivedInTick = 0;
    tickMicros = now;
    lagMicros *= 1 - WEIGHT;
    int writers = Math.max(1, Math.max(active, lastActive));
    double idle = Math.max(0, 1 - (waiting + unseen) / writers) * Math.exp(-travelling / writers);
    usuallyWaiting += WEIGHT * (1 - idle - usuallyWaiting);
    haveBacklogs = usuallyWaiting > (haveBacklogs ? RELIEVED : BACKLOGGED);
    if (counting.isDue(now)) {
      period++;
      lastActive = active;
      active = 0;
    }
  }

  int waiting() {
    return waiting;
  }

  boolean haveBacklogs() {
    return haveBacklogs;
  }
}
