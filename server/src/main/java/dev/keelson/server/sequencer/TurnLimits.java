package dev.keelson.server.sequencer;

import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.RunningQuantile;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * How long the readers and writers of hot objects may keep others waiting. That goes by what they
 * are seen to take. A workstation that lacks CPU asks for far more, and one such among hundreds
 * would set the pace for all. A holder that runs out of time loses only if another was waiting.
 *
 * <p>A <em>turn</em> is the workstation's own part of a hold, as its gateway times it. One whose
 * turns are far longer than most <em>lags</em>, and waits for a {@linkplain SlowRounds round}. Its
 * limit there starts at its usual turn: two tries stall others less than one that is sure.
 */
final class TurnLimits {
  /** A workstation lags if its turns take this many times the usual one. */
  private static final int LAGGING_TURNS = 4;

  /** Writers go one at a time, so shorter turns than a reader's can fill an object's time. */
  private static final long QUICK_WRITER_MICROS = 24_000;

  /** A first limit, in usual holds. Uneven delays make one or two in a hundred longer. */
  private static final double USUAL_HOLDS = 2.25;

  /** By how much the limit of a workstation that lags grows with each retry. */
  private static final double GROWTH = 1.5;

  // The readers' share of what they ask for adapts to leave out the slowest few.
  private static final double LATE_SHARE = 0.03;
  private static final double STEP = 0.03;
  private static final double LEAST_SHARE = 0.2;
  private static final double MOST_SHARE = 2;

  /** The medians of one kind of request. */
  private record Usual(RunningQuantile turn, RunningQuantile hold) {
    Usual() {
      this(new RunningQuantile(0.5), new RunningQuantile(0.5));
    }
  }

  private final Usual writers = new Usual();
  private final Usual readers = new Usual();

  /** The limits that ran out, by the id of the retry. A client numbers those consecutively. */
  private final Long2LongLinkedOpenHashMap overrun = new Long2LongLinkedOpenHashMap();

  private double readersShare = 1;

  /**
   * Replaces the limit that a request has asked for, and makes it slow if its workstation lags.
   *
   * @param turnMicros what that workstation's turns have lately taken, or 0 if that is not known
   */
  void impose(Reservation request, long turnMicros) {
    long overrunMicros = overrun.remove(request.id);
    if (request.isQuickAndOnlyReads()) {
      request.limitMicros = (long) (readersShare * request.limitMicros);
    }
    if (request.defers && !request.isSlow()) {
      // When all turns have become long, cutting each short would let no change through.
      long leastMicros =
          (long) Math.max(USUAL_HOLDS * writers.hold.value(), GROWTH * overrunMicros);
      request.limitMicros = Math.max(request.limitMicros, leastMicros);
    }
    if (turnMicros == 0 || !(request.defers || request.isReader())) {
      return;
    }
    Usual usual = usualOf(request);
    usual.turn.add(turnMicros);
    long usualMicros = (long) (USUAL_HOLDS * usual.hold.value());
    long quickMicros = request.defers ? QUICK_WRITER_MICROS : SlowRounds.QUICK_MICROS;
    if (turnMicros > Math.max(quickMicros, LAGGING_TURNS * usual.turn.value())) {
      request.lags = true;
      request.limitMicros = Math.max(usualMicros + turnMicros, (long) (GROWTH * overrunMicros));
      request.slowMicros = request.limitMicros;
    } else if (usualMicros > 0
        && overrunMicros == 0
        && (request.isQuickAndOnlyReads() || (request.defers && !request.isSlow()))) {
      request.limitMicros = Math.min(request.limitMicros, usualMicros + 2 * turnMicros);
      request.turnMicros = request.defers ? turnMicros : 0;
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
      usualOf(holder).hold.add(now - holder.grantedMicros);
    }
    if (isQuickReader) {
      // Late and timely readers push in opposite directions, and balance at LATE_SHARE.
      double change = STEP * ((holder.hasExpired(now) ? 1 : 0) - LATE_SHARE);
      readersShare = Math.clamp(readersShare * (1 + change), LEAST_SHARE, MOST_SHARE);
    }
  }

  private Usual usualOf(Reservation request) {
    return request.defers ? writers : readers;
  }
}
