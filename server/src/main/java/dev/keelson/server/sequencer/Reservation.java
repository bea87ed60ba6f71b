package dev.keelson.server.sequencer;

import dev.keelson.server.sequencer.ReservationIndex.Entry;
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
   * A reader holds up writers that defer once it has been kept out this often. However long one
   * group of deferred commits waits, that counts once, so slow holders never stop the writers.
   */
  private static final int MAX_KEPT_OUT = 3;

  /**
   * A reader begins as UNPLACED, and any other request as QUEUED. A parked commit goes from QUEUED
   * straight to ENDED.
   */
  enum State {
    /** Waits for its {@linkplain SlowRounds round}, and holds up nobody. */
    BETWEEN_ROUNDS,
    /**
     * Waits for the readers that it clashes with, or for the writer at work. Holds up no writer.
     */
    UNPLACED,
    /** Waits at its place in the order. */
    QUEUED,
    HELD,
    /** Its commit has come, and waits at the head of the order for other holders to end. */
    COMMITTING,
    /** The same, but the commit is logged, and only its number waits. */
    DEFERRED,
    ENDED
  }

  /** The client's number for it, or 0 for a parked commit. */
  final long id;

  final String owner;
  final List<Entry> entries = new ArrayList<>(1);

  /** The waiting requests that need not be looked at again until this one ends. */
  final List<Reservation> blocked = new ArrayList<>(0);

  State state = State.UNPLACED;
  Reservations.Waiter waiter;

  /** When it came, and when it was granted, as counts of such events. */
  long arrival;

  long grant;

  /** Whether it reserves nothing for writing. */
  boolean sharedOnly;

  /** Whether it is a writer that takes deferred values, and whose own commit may be deferred. */
  boolean defers;

  /** Whether it waits in a queue of writers that defer. Readers pass it as they pass those. */
  boolean queuesBehindDeferring;

  /** Whether it is a reader behind which no commit is deferred, so that writers wait unlogged. */
  boolean firm;

  /** Whether it keeps the place of a commit that waits at its client. It holds once granted. */
  boolean keepsPlace;

  /**
   * Whether it is a commit whose reservation ran out. It goes first, since behind a queue of
   * writers who are all late, none would ever commit.
   */
  boolean hasQueued;

  /** Whether it is a waiting reader with a place of its own. */
  boolean leads;

  /** How long a reader expects to hold it. 0 for a writer. */
  long holdMicros;

  /** How long a distant or long update expects to hold it. 0 for any other. */
  long slowMicros;

  /** When its round begins at the latest. */
  long dueMicros = Long.MIN_VALUE;

  /** When it came. */
  long askedMicros;

  /** Whether it has had to wait for a slow holder in its round. */
  boolean missedRound;

  /** How long it may be held while others wait. */
  long limitMicros;

  long placeMicros = Long.MAX_VALUE;
  long grantedMicros;
  long leaseMicros = Long.MAX_VALUE;

  /** The node through which it was last asked for. */
  int gateway;

  int timesPassed;

  /** How often a writer was in its way that was granted or deferred since the last time. */
  int timesKeptOut;

  /** When it was last kept out, as a count of events. */
  long keptOutAt;

  Reservation(long id, String owner, long arrival, Reservations.Waiter waiter) {
    this.id = id;
    this.owner = owner;
    this.arrival = arrival;
    this.waiter = waiter;
  }

  boolean isReader() {
    return holdMicros != 0;
  }

  boolean isSlow() {
    return slowMicros != 0;
  }

  boolean isCommitting() {
    return state == State.COMMITTING || state == State.DEFERRED;
  }

  boolean holds() {
    return state == State.HELD || isCommitting();
  }

  long expiryMicros() {
    return grantedMicros + limitMicros;
  }

  boolean hasExpired(long now) {
    return state == State.HELD && now >= expiryMicros();
  }

  /** Of an unplaced reader, whether it must let another reader that it clashes with end first. */
  boolean waitsForReader(Reservation other) {
    return other.state == State.UNPLACED
        ? other.arrival < arrival && other.timesPassed >= MAX_PASSES
        : other.isReader() && other.state != State.BETWEEN_ROUNDS;
  }

  /**
   * Of two entries that clash, whether the first, which has a place, waits for the other to end.
   */
  static boolean waitsFor(Entry ownEntry, Entry otherEntry) {
    Reservation own = ownEntry.reservation;
    Reservation other = otherEntry.reservation;
    if (goesBeside(ownEntry, otherEntry)) {
      return false;
    } else if (own.isCommitting() || own.id == 0 || own.keepsPlace) {
      // A writer that was granted behind a deferred commit has been shown its values.
      boolean follows = own.state == State.DEFERRED && other.defers && other.grant > own.arrival;
      return other.state == State.HELD ? !follows : ORDER.compare(other, own) < 0;
    } else if (other.state == State.HELD) {
      // A writer may run its body beside those that only read. It is its commit that waits.
      return own.defers ? otherEntry.changes(ownEntry) : !other.sharedOnly;
    } else if (own.defers && other.state == State.QUEUED && other.isReader() && !other.firm) {
      // It would still go first. Only overlapping changes of several objects keep it out for long.
      return other.timesKeptOut >= MAX_KEPT_OUT && ORDER.compare(other, own) < 0;
    }
    boolean isPassed =
        other.state == State.DEFERRED
            || (other.state == State.COMMITTING && !other.firm && !otherEntry.changes(ownEntry));
    return ORDER.compare(other, own) < 0 && !(own.defers && isPassed);
  }

  /** A reader need not wait for a writer that will be deferred, since it will still go first. */
  static boolean goesBeside(Entry ownEntry, Entry otherEntry) {
    Reservation own = ownEntry.reservation;
    Reservation other = otherEntry.reservation;
    return own.isReader()
        && !own.firm
        && !own.isCommitting()
        && (other.defers || other.queuesBehindDeferring)
        && !other.isCommitting()
        && !ownEntry.changes(otherEntry);
  }
}
