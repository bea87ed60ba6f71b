package dev.keelson.server.sequencer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One request for a set of objects, while it waits and while it is held. See {@link Reservations}.
 */
final class Reservation {
  /** The order in which waiting requests are granted. */
  static final Comparator<Reservation> ORDER =
      (one, other) ->
          one.placeMicros != other.placeMicros
              ? Long.compare(one.placeMicros, other.placeMicros)
              : Long.compare(one.arrival, other.arrival);

  /** How often a reader that cannot go yet may be passed by later ones. */
  private static final int MAX_PASSES = 32;

  /**
   * A reader begins as UNPLACED, and any other request as QUEUED. A parked commit goes from QUEUED
   * straight to ENDED.
   */
  enum State {
    /** Waits for the readers that it clashes with, and holds up no writer. */
    UNPLACED,
    /** Waits at its place in the order. */
    QUEUED,
    HELD,
    /** Its commit has come, and waits at the head of the order for other holders to end. */
    COMMITTING,
    ENDED
  }

  /** The client's number for it, or 0 for a parked commit. */
  final long id;

  final String owner;
  final long arrival;
  final List<ReservationIndex.Entry> entries = new ArrayList<>(1);

  /** The waiting requests that need not be looked at again until this one ends. */
  final List<Reservation> blocked = new ArrayList<>(0);

  State state = State.UNPLACED;
  Reservations.Waiter waiter;

  /** Whether it reserves nothing for writing. */
  boolean sharedOnly;

  /** How long a reader expects to hold it. 0 for a writer. */
  long holdMicros;

  /** How long it may be held while others wait. */
  long limitMicros;

  long placeMicros = Long.MAX_VALUE;
  long grantedMicros;
  long leaseMicros = Long.MAX_VALUE;

  /** The node through which it was last asked for. */
  int gateway;

  int timesPassed;

  Reservation(long id, String owner, long arrival, Reservations.Waiter waiter) {
    this.id = id;
    this.owner = owner;
    this.arrival = arrival;
    this.waiter = waiter;
  }

  boolean isReader() {
    return holdMicros != 0;
  }

  long expiryMicros() {
    return grantedMicros + limitMicros;
  }

  boolean hasExpired(long now) {
    return state == State.HELD && now >= expiryMicros();
  }

  /** Whether other commits must wait before they write its objects. */
  boolean protects(long now) {
    return state == State.COMMITTING || (state == State.HELD && !hasExpired(now));
  }

  /** Of two requests that clash, whether this one must let the other end first. */
  boolean waitsFor(Reservation other) {
    if (state == State.UNPLACED) {
      return other.state == State.UNPLACED
          ? other.arrival < arrival && other.timesPassed >= MAX_PASSES
          : other.isReader();
    } else if (other.state == State.HELD) {
      // A writer may run its body beside those that only read. It is its commit that waits.
      return !other.sharedOnly || state == State.COMMITTING || id == 0;
    }
    return ORDER.compare(other, this) < 0;
  }
}
