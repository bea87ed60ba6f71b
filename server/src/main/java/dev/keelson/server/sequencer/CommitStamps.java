package dev.keelson.server.sequencer;

import static dev.keelson.protocol.CommitRecord.UNDATED;
import static dev.keelson.server.limits.ClockLimits.SETTLING_MICROS;
import static dev.keelson.server.limits.ClockLimits.STEP_MILLIS;

import java.util.OptionalLong;

/**
 * The times that one leader gives its commits. An epoch's commits are all dated or all undated.
 * Within an epoch times never go back, so a time can be searched for. When the clocks are set,
 * either way, times follow them at once in a new epoch: holding them until the clocks caught up
 * would spread one wrong moment over days of commits.
 */
final class CommitStamps {
  /** The time of day gains no more than this part of an interval on the monotonic clock. */
  private static final long DRIFT_DIVISOR = 8;

  /** A time, and when it was read on the monotonic clock. */
  private record Reading(long millis, long micros) {
    /** How far a later time is ahead of this one, less the time that has passed between them. */
    long jumpTo(Reading later) {
      return later.millis - millis - (later.micros - micros) / 1000;
    }
  }

  private final ClusterClock clock;

  /** The time at which this epoch began, or UNDATED. */
  private long epochMillis = UNDATED;

  /** The last time given, by this leader or an earlier one. If dated, {@code >= epochMillis}. */
  private Reading last;

  /** Whether this leader has given a time yet. */
  private boolean hasDated;

  /** The last time before the clocks were set, until they have stayed so. Else {@link #last}. */
  private Reading believed;

  /** When a jump of the clocks has lasted long enough to be {@link #believed}. */
  private long doubtedUntilMicros;

  /** {@code loggedMillis} is the last time in the log, or 0. */
  CommitStamps(ClusterClock clock, long loggedMillis, long nowMicros) {
    this.clock = clock;
    last = new Reading(loggedMillis, nowMicros);
    believed = last;
  }

  /** The time of the batch that is being filled, or UNDATED. */
  long millis() {
    return epochMillis == UNDATED ? UNDATED : last.millis;
  }

  long epochMillis() {
    return epochMillis;
  }

  /**
   * If the clocks have just been set forward, the time that they were set from. Later times may yet
   * turn out to be still to come. Otherwise {@link Long#MAX_VALUE}.
   */
  long doubtfulFromMillis() {
    return believed.jumpTo(last) > STEP_MILLIS ? believed.millis : Long.MAX_VALUE;
  }

  /** Reads the clock for a new batch. Returns whether that batch must begin an epoch. */
  boolean advance(long nowMicros) {
    boolean wasDated = epochMillis != UNDATED;
    OptionalLong agreed = clock.millis();
    if (agreed.isEmpty()) {
      epochMillis = UNDATED;
      return wasDated;
    }
    Reading read = new Reading(agreed.getAsLong(), nowMicros);
    boolean begins = !fitsEpoch(read);
    moveTo(read);
    epochMillis = begins ? last.millis : epochMillis;
    return begins;
  }

  /** Reads the clock again for the same batch, which keeps its time if that would end its epoch. */
  void catchUp(long nowMicros) {
    OptionalLong agreed = clock.millis();
    if (agreed.isPresent()) {
      Reading read = new Reading(agreed.getAsLong(), nowMicros);
      if (fitsEpoch(read)) {
        moveTo(read);
      }
    }
  }

  private boolean fitsEpoch(Reading read) {
    return epochMillis != UNDATED && Math.abs(last.jumpTo(read)) <= STEP_MILLIS;
  }

  private void moveTo(Reading read) {
    long nowMicros = read.micros;
    boolean wasBelieved = believed.equals(last);
    // Other clocks, or another leader's, may have been a little ahead.
    boolean wasSetBack = last.millis - read.millis > STEP_MILLIS;
    last = wasSetBack ? read : new Reading(Math.max(last.millis, read.millis), nowMicros);

    doubtedUntilMicros = wasBelieved ? nowMicros + SETTLING_MICROS : doubtedUntilMicros;
    long driftMillis = (nowMicros - believed.micros) / 1000 / DRIFT_DIVISOR;
    if (!hasDated
        || Math.abs(believed.jumpTo(last)) <= STEP_MILLIS + driftMillis
        || nowMicros > doubtedUntilMicros) {
      believed = last;
    }
    hasDated = true;
  }
}
