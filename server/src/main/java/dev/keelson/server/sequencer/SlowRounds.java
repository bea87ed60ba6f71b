package dev.keelson.server.sequencer;

import dev.keelson.server.support.RunningQuantile;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gathers the reservations of distant or long updates into rounds, which take about a third of the
 * time. They wait only while such holders have lately held up a quick update, so an office that
 * works alone never waits.
 */
final class SlowRounds {
  /** The pause between two rounds, in lengths of the last. */
  private static final int PAUSE_LENGTHS = 2;

  /** A near reader of up to this length is never slow. */
  private static final long QUICK_MICROS = 64_000;

  // The longest that a request waits for one round, in its own lengths, and for all its rounds.
  // After that it keeps its place in the order, or later ones could send it back for ever.
  private static final int LONGEST_WAIT_LENGTHS = 6;
  private static final long LONGEST_WAIT_MICROS = 2_000_000;

  private final NavigableSet<Reservation> waiting =
      new TreeSet<>(
          Comparator.<Reservation>comparingLong(one -> one.dueMicros)
              .thenComparingLong(one -> one.arrival));

  /** The slow holders that a quick request is waiting for. */
  private final Set<Reservation> inTheWay = new LinkedHashSet<>();

  private final RunningQuantile usualHoldMicros = new RunningQuantile(0.5);

  /** When the pause after those that have ended is over. */
  private long pauseEndMicros = Long.MIN_VALUE;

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

  void onHeldUp(Reservation request, Reservation holder) {
    if (holder.isSlow() && !request.isSlow()) {
      inTheWay.add(holder);
    }
  }

  void onEnded(Reservation request, long now) {
    if (request.state == Reservation.State.BETWEEN_ROUNDS) {
      waiting.remove(request);
    } else if (!inTheWay.isEmpty() && inTheWay.remove(request)) {
      long pause = Math.min(PAUSE_LENGTHS * (now - request.grantedMicros), LONGEST_WAIT_MICROS);
      pauseEndMicros = Math.max(pauseEndMicros, now + pause);
    }
  }

  /** Keeps a request until the next round, unless it may go now. Tells whether it did. */
  boolean keep(Reservation request, long now) {
    long latestMicros = request.askedMicros + LONGEST_WAIT_MICROS;
    if (!request.isSlow() || now >= Math.min(nextRoundMicros(), latestMicros)) {
      return false;
    }
    request.dueMicros = Math.min(now + LONGEST_WAIT_LENGTHS * request.slowMicros, latestMicros);
    return waiting.add(request);
  }

  /**
   * The members of a round that begins now. One that has waited for too long begins a round early,
   * with those of up to twice its length.
   */
  List<Reservation> takeRound(long now) {
    if (nextMicros() > now) {
      return List.of();
    }
    long longest = now >= nextRoundMicros() ? Long.MAX_VALUE : 2 * waiting.first().slowMicros;
    List<Reservation> round = waiting.stream().filter(one -> one.slowMicros <= longest).toList();
    round.forEach(waiting::remove);
    return round;
  }

  /** When some request is next let in. */
  long nextMicros() {
    return waiting.isEmpty()
        ? Long.MAX_VALUE
        : Math.min(waiting.first().dueMicros, nextRoundMicros());
  }

  private long nextRoundMicros() {
    return inTheWay.isEmpty() ? pauseEndMicros : Long.MAX_VALUE;
  }
}
