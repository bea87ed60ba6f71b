package dev.keelson.server.sequencer;

import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.RunningQuantile;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * How long the quick readers and writers of hot objects may keep others waiting. That goes by what
 * such holds are seen to take. A workstation that lacks CPU asks for far more, and one such among
 * hundreds would set the pace for all.
 *
 * <p>A holder that runs out of time loses only if another was waiting. Its retry gets longer, and
 * waits for a {@linkplain SlowRounds round} once that is no longer quick. So a workstation that
 * stalls now and then gets through between its stalls, and one that is always slow in a round.
 */
final class TurnLimits {
  /** A first limit, in usual holds. Uneven delays make one or two in a hundred longer. */
  private static final double USUAL_HOLDS = 2.25;

  /** By how much each retry's limit grows. Long limits let no more through, and stall others. */
  private static final double GROWTH = 1.5;

  /** A limit of up to this many first limits is quick, however slow the cluster is. */
  private static final int QUICK_LIMITS = 2;

  // The readers' share of what they ask for adapts to leave out the slowest few.
  private static final double LATE_SHARE = 0.03;
  private static final double STEP = 0.03;
  private static final double LEAST_SHARE = 0.2;
  private static final double MOST_SHARE = 2;

  private final RunningQuantile usualReadMicros = new RunningQuantile(0.5);
  private final RunningQuantile usualChangeMicros = new RunningQuantile(0.5);

  /** The limits that ran out, by the id of the retry. A client numbers those consecutively. */
  private final Long2LongLinkedOpenHashMap overrun = new Long2LongLinkedOpenHashMap();

  private double readersShare = 1;
  static double p(String k, double d) { return Double.parseDouble(System.getProperty(k, "" + d)); }

  /**
   * Replaces the limit that a request asks for, and judges whether it is slow.
   *
   * @param leastMicros what its body and its distance take, or 0 if its client does not say
   */
  void impose(Reservation request, long leastMicros) {
    long askedMicros = request.limitMicros;
    long usualMicros = (long) (USUAL_HOLDS * usualOf(request).value());
    long overrunMicros = overrun.remove(request.id);
    boolean isOfHotObject =
        request.defers || request.onlyReads() || (request.isReader() && overrunMicros > 0);
    if (leastMicros > 0 && usualMicros > 0 && isOfHotObject) {
      long firstMicros = usualMicros + leastMicros;
      if (request.onlyReads()) {
        firstMicros = Math.min(firstMicros, (long) (readersShare * askedMicros));
      }
      long micros = Math.max(firstMicros, (long) (p("grow", GROWTH) * overrunMicros));
      request.limitMicros = micros;
      request.holdMicros = Math.min(request.holdMicros, micros);
      request.lags = micros > QUICK_LIMITS * (usualMicros + leastMicros);
      request.slowMicros = request.lags ? micros : 0;
      request.yieldMicros = overrunMicros > 0 ? (long) (p("yield", 8) * micros) : 0;
    } else if (request.isQuickAndOnlyReads()) {
      request.limitMicros = (long) (readersShare * askedMicros);
    }
  }

  /** A request has ended, or its commit has come. */
  void onDone(Reservation holder, long now) {
    if (holder.state != Reservation.State.HELD) {
      return;
    } else if (now >= holder.grantedMicros + holder.strictLimitMicros) {
      overrun.put(holder.id + 1, holder.strictLimitMicros);
      if (overrun.size() > SequencerLimits.MAX_RESERVATIONS) {
        overrun.removeFirstLong();
      }
    }
    boolean isQuickReader = holder.isQuickAndOnlyReads() && !holder.passedCommit;
    if (isQuickReader || (holder.defers && !holder.isSlow())) {
      usualOf(holder).add(now - holder.grantedMicros);
    }
    if (isQuickReader) {
      // Late and timely readers push in opposite directions, and balance at LATE_SHARE.
      double change = STEP * ((holder.hasExpired(now) ? 1 : 0) - LATE_SHARE);
      readersShare = Math.clamp(readersShare * (1 + change), LEAST_SHARE, MOST_SHARE);
    }
  }

  private RunningQuantile usualOf(Reservation request) {
    return request.defers ? usualChangeMicros : usualReadMicros;
  }
}
