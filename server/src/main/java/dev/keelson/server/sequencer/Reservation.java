package dev.keelson.server.sequencer;

import dev.keelson.server.sequencer.ReservationIndex.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** A slow holder of up to this many times the length of a later one ends about first. */
  private static final double LIKE_LENGTHS = 1.25;

  /** How often a reader that cannot go yet may be passed by later ones. */
  private static final int MAX_PASSES = 32;

  private static final int MAX_SLOW_PASSES = 8;

  /** Where every hold is long, a count of passes alone would let a request wait out its timeout. */
  private static final long LONG_AFTER_MICROS = 2_000_000;

  /** The first few of a queue are enough to show that their objects are contested. */
  private static final int LOOK_AHEAD = 4;

  /**
   * Writers that defer keep a reader out only this often. However long one group of deferred
   * commits waits, that counts once.
   */
  private static final int MAX_KEPT_OUT = 3;

  /** A quick reader lets changes go first until it has waited this many times its own length. */
  private static final int YIELDING_LENGTHS = 2;

  /**
   * A slow request begins as ASIDE, a reader as UNPLACED, and any other as QUEUED. A parked commit
   * goes from QUEUED straight to ENDED.
   */
  enum State {
    /** Is slow, and waits outside the order. It holds up no quick request. */
    ASIDE,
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

  /** Whether it is a quick reader that was granted ahead of a waiting commit, with a cut limit. */
  boolean passedCommit;

  /** How long a reader expects to hold it. 0 for a writer. */
  long holdMicros;

  /** How long a distant or long update expects to hold it. 0 for any other. */
  long slowMicros;

  /** How long the turn of a quick change should take, or 0 if that cannot be relied on. */
  long turnMicros;

  /** Whether it is slow though its client did not say so. See {@link TurnLimits}. */
  boolean lags;

  /** When it came. */
  long askedMicros;

  /** When a slow request ceased to stand aside. */
  long admittedMicros;

  /** The round that a slow request is a member of, or the first that held up a quick one. Or 0. */
  long round;

  /** Whether a slow request wanted something contested when it was last looked at. */
  boolean needsRound;

  /** Whether it is slow, and counts towards the length of its round. */
  boolean wasInTheWay;

  /** Whether it is quick, and has waited for a slow one. */
  boolean wasHeldUp;

  /** The one among whose {@link #blocked} it is. */
  @Nullable Reservation blocker;

  /** How long it may be held while others wait. */
  long limitMicros;

  /** What the limit of a slow one becomes once a quick request waits for it. */
  long strictLimitMicros;

  /**
   * Its rank in {@link #ORDER}: a time on the monotonic clock, or a constant that puts it ahead of
   * all times.
   */
  long placeMicros = Long.MAX_VALUE;

  /** When it was granted, on the monotonic clock. Its time limit runs from then. */
  long grantedMicros;

  /** When it lapses, unless a heartbeat renews it or its commit has come. */
  long leaseMicros = Long.MAX_VALUE;

  /** The node through which it was last asked for. */
  int gateway;

  /** How often later requests have gone ahead of it. */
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

  boolean isQuickAndOnlyReads() {
    return sharedOnly && isReader() && !isSlow() && !firm;
  }

  /** Whether it is a quick reader that has not waited long, and so lets a change go first. */
  boolean yields(long now) {
    return isReader()
        && !isSlow()
        && !isCommitting()
        && !keepsPlace
        && now - askedMicros < YIELDING_LENGTHS * holdMicros;
  }

  /** Whether it is a reader that would still hold when that writer's commit comes. */
  boolean wouldOutlastTurnOf(Reservation writer) {
    return writer.state == State.HELD && writer.turnMicros > 0 && writer.turnMicros < holdMicros;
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

  /** When a reader that holds should be done. A slow one's round lasts until its limit. */
  long expectedEndMicros() {
    return isSlow() ? expiryMicros() : grantedMicros + holdMicros;
  }

  boolean hasExpired(long now) {
    return state == State.HELD && now >= expiryMicros();
  }

  /**
   * This one if it is slow, or else a slow one just ahead of it in its queue, or null. A slow
   * commit is itself only waiting, so the slow holder that it waits for counts first.
   */
  @Nullable Reservation slowOneAhead() {
    Reservation committing = null;
    Reservation ahead = this;
    for (int steps = 0; ahead != null && steps < LOOK_AHEAD; steps++, ahead = ahead.blocker) {
      if (ahead.isSlow() && !ahead.isCommitting()) {
        return ahead;
      }
      committing = committing == null && ahead.isSlow() ? ahead : committing;
    }
    return committing;
  }

  /** Of an unplaced reader, whether it must let another reader that it clashes with end first. */
  boolean waitsForReader(Reservation other) {
    return other.state == State.UNPLACED
        ? mayNotPass(other)
        : other.isReader() && other.state != State.ASIDE;
  }

  /** Whether the other, which has no place either, came first and has been passed enough. */
  boolean mayNotPass(Reservation other) {
    return other.arrival < arrival
        && (other.timesPassed >= (isSlow() ? MAX_SLOW_PASSES : MAX_PASSES) || isLatecomerTo(other));
  }

  /** Whether this is a quick reader that came so long after the other that it must let that go. */
  boolean isLatecomerTo(Reservation other) {
    return isReader() && !isSlow() && askedMicros - other.askedMicros > LONG_AFTER_MICROS;
  }

  /**
   * Of two entries that clash, whether the first, which is slow, waits for the other even in a
   * round. It passes all that it can still commit ahead of.
   */
  static boolean waitsInRoundFor(Entry ownEntry, Entry otherEntry) {
    Reservation own = ownEntry.reservation;
    return switch (otherEntry.reservation.state) {
      case HELD -> waitsForHolder(ownEntry, otherEntry);
      case DEFERRED -> !own.defers && (own.firm || ownEntry.changes(otherEntry));
      default -> false;
    };
  }

  /** Of two entries that clash, whether the first cannot be granted while the other is held. */
  static boolean waitsForHolder(Entry ownEntry, Entry otherEntry) {
    Reservation own = ownEntry.reservation;
    Reservation other = otherEntry.reservation;
    // A writer may run its body beside those that only read. It is its commit that waits.
    boolean endsLater = other.isSlow() && other.slowMicros <= LIKE_LENGTHS * own.slowMicros;
    return !goesBeside(ownEntry, otherEntry)
        && ((own.defers || endsLater) ? otherEntry.changes(ownEntry) : !other.sharedOnly);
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
      return waitsForHolder(ownEntry, otherEntry);
    } else if (own.defers && other.state == State.QUEUED && other.isReader() && !other.firm) {
      // One that only reads these objects would still go first.
      return (other.isSlow() || other.timesKeptOut >= MAX_KEPT_OUT)
          && otherEntry.changes(ownEntry)
          && ORDER.compare(other, own) < 0;
    } else if (other.state == State.DEFERRED
        && own.isReader()
        && own.timesKeptOut >= MAX_KEPT_OUT) {
      return waitsInRoundFor(ownEntry, otherEntry);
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
