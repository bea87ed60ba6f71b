package dev.keelson.server.sequencer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One request for a set of objects, while it waits and while it is held. See {@link Turns}. */
final class Turn {
  static final long NO_PLACE = Long.MAX_VALUE;
  static final Comparator<Turn> ORDER =
      Comparator.<Turn>comparingLong(turn -> turn.placeMicros)
          .thenComparingLong(turn -> turn.arrival);

  private static final int MAX_PASSES = 32;

  /** The reservation's number, or 0 for a commit, which needs its turn for an instant only. */
  final long id;

  final String owner;
  final long arrival;
  final List<Claims.Claim> claims = new ArrayList<>();

  /** The waiting turns that need not be looked at again until this one ends. */
  final List<Turn> blocked = new ArrayList<>(0);

  /** For a patient turn, the time between its boundaries. For a quick one, 0. */
  long roundMicros;

  long placeMicros = NO_PLACE;

  /** Whether its place is another's. It passes that on to nobody, so the place ends in time. */
  boolean joined;

  /** The node through which it was last asked for. */
  int gateway;

  int timesPassed;
  Turns.Waiter waiter;
  boolean granted;
  boolean ended;
  long leaseMicros = Long.MAX_VALUE;
  long lifeMicros = Long.MAX_VALUE;

  Turn(long id, String owner, long arrival, Turns.Waiter waiter) {
    this.id = id;
    this.owner = owner;
    this.arrival = arrival;
    this.waiter = waiter;
  }

  /** Of two turns that clash, whether this one must let the other end first. */
  boolean waitsFor(Turn other) {
    if (placeMicros != NO_PLACE) {
      return other.granted || ORDER.compare(other, this) < 0;
    }
    return other.placeMicros != NO_PLACE
        ? other.roundMicros != 0
        : other.arrival < arrival && other.timesPassed >= MAX_PASSES;
  }
}
