package dev.keelson.server.sequencer;

import dev.keelson.server.support.RunningQuantile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The times at which distant or long updates may go ahead of quick ones. A round is open until one
 * of its members holds up a quick request. When those members have ended, a pause of twice their
 * length follows. No request is exempt, however long it has waited, so quick updates have two
 * thirds of the time to themselves. An office that works alone holds up nobody, and never waits.
 *
 * <p>Writers of one object need a round each, so a burst of them would queue for many pauses. They
 * may shorten a pause by time in which earlier rounds stood open and unused.
 */
final class SlowRounds {
  /** The pause between two rounds, in lengths of the last. */
  private static final int PAUSE_LENGTHS = 2;

  /**
   * The same after a workstation that lags. Writers who wait for each change need that to catch up.
   */
  private static final int LAGGING_PAUSE_LENGTHS = 3;

  /** A longer round counts as this long, so that one long update does not stall distant offices. */
  private static final long LONGEST_ROUND_MICROS = 1_000_000;

  /** The most unused time that is saved up. It bounds a burst of rounds with short pauses. */
  private static final long MAX_UNUSED_MICROS = 3_000_000;

  /** A near reader of up to this length is never slow. */
  static final long QUICK_MICROS = 64_000;

  private final Set<Reservation> waiting = new LinkedHashSet<>();

  /** The members of this round that have held up a quick request, and have not ended. */
  private final Set<Reservation> inTheWay = new LinkedHashSet<>();

  private final RunningQuantile usualHoldMicros = new RunningQuantile(0.5);

  /** Counts the rounds that have closed. */
  private long closedRounds;

  /** When the last round closed, and when its members are expected to have ended. */
  private long closedMicros;

  private long plannedEndMicros;

  /** When the pause after those that have ended is over. */
  private long pauseEndMicros = Long.MIN_VALUE;

  /** A shortened pause is still as long as its round, so quick updates keep half of the time. */
  private long earliestPauseEndMicros = Long.MIN_VALUE;

  /** How long rounds have stood open, less what pauses were shortened by. */
  private long unusedMicros;

  /**
   * A request's {@link Reservation#slowMicros}, given what its client claims. In a backlog near
   * clients look distant too, so one that takes at most twice as long as most readers is not slow.
   * A reader that takes far longer than most is, whatever the cause.
   */
  long slowMicrosOf(long holdMicros, long claimedMicros) {
    long usual = usualHoldMicros.value();
    if (claimedMicros > 0 || holdMicros == 0) {
      return claimedMicros <= 2 * usual ? 0 : claimedMicros;
    }
    usualHoldMicros.add(holdMicros);
    return usual > 0 && holdMicros > Math.max(QUICK_MICROS, 3 * usual) ? holdMicros : 0;
  }

  /** The number of the round that is open or under way, or in a pause of the next. From 1. */
  long number(long now) {
    return isUnderWay(now) ? closedRounds : closedRounds + 1;
  }

  /** Whether a round is open, or has closed and will outlast this request anyway. */
  boolean admits(Reservation request, long now) {
    return now >= nextRoundMicros()
        || (isUnderWay(now)
            && (now == closedMicros || now + request.strictLimitMicros <= plannedEndMicros));
  }

  /** Whether a request that is granted now would still hold when the next round opens. */
  boolean wouldOverlapNext(Reservation request, long now) {
    return now + request.slowMicros > nextRoundMicros();
  }

  /** A quick request waits for this slow one. */
  void onInTheWay(Reservation member, long now) {
    if (member.wasInTheWay) {
      return;
    } else if (!isUnderWay(now)) {
      long openMicros = now - Math.clamp(nextRoundMicros(), now - MAX_UNUSED_MICROS, now);
      unusedMicros = Math.min(unusedMicros + openMicros, MAX_UNUSED_MICROS);
      inTheWay.clear();
      closedRounds++;
      closedMicros = now;
      plannedEndMicros = now;
    }
    member.wasInTheWay = true;
    inTheWay.add(member);
    long endMicros = (member.holds() ? member.grantedMicros : now) + member.slowMicros;
    plannedEndMicros = Math.clamp(endMicros, plannedEndMicros, closedMicros + LONGEST_ROUND_MICROS);
  }

  /** A request has ended, or its commit has come. */
  void onDone(Reservation request, long now) {
    stopWaiting(request);
    if (request.wasInTheWay) {
      request.wasInTheWay = false;
      inTheWay.remove(request);
      long length = Math.min(now - request.admittedMicros, LONGEST_ROUND_MICROS);
      long pauseMicros =
          Math.min(
              (request.lags ? LAGGING_PAUSE_LENGTHS : PAUSE_LENGTHS) * length,
              PAUSE_LENGTHS * LONGEST_ROUND_MICROS);
      pauseEndMicros = Math.max(pauseEndMicros, now + pauseMicros);
      earliestPauseEndMicros = Math.max(earliestPauseEndMicros, now + length);
    }
  }

  /**
   * Only a writer that defers shortens a pause, since its update is small and its object hot. The
   * round then opens to all, so that writers starve no reader.
   */
  void await(Reservation request, long now) {
    waiting.add(request);
    long earliest = Math.max(now, earliestPauseEndMicros);
    if (request.defers && !request.lags && inTheWay.isEmpty() && earliest < pauseEndMicros) {
      long savedMicros = Math.min(unusedMicros, pauseEndMicros - earliest);
      unusedMicros -= savedMicros;
      pauseEndMicros -= savedMicros;
    }
  }

  void stopWaiting(Reservation request) {
    if (request.state == Reservation.State.ASIDE) {
      waiting.remove(request);
    }
  }

  /** Those that have waited for a round, if one is open. */
  List<Reservation> takeRound(long now) {
    if (nextMicros() > now) {
      return List.of();
    }
    List<Reservation> round = List.copyOf(waiting);
    waiting.clear();
    return round;
  }

  /** When some request is next let in. */
  long nextMicros() {
    return waiting.isEmpty() ? Long.MAX_VALUE : nextRoundMicros();
  }

  boolean isUnderWay(long now) {
    return !inTheWay.isEmpty() && now < nextRoundMicros();
  }

  /** When the round that is open did open, or else when the next will. */
  long nextRoundMicros() {
    return inTheWay.isEmpty()
        ? pauseEndMicros
        : Math.max(pauseEndMicros, closedMicros + (1 + PAUSE_LENGTHS) * LONGEST_ROUND_MICROS);
  }
}
