package dev.keelson.client.internal.txn;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.txn.ConcurrencyLimiter.Permit;
import dev.keelson.client.internal.txn.HotObjectUsage.Prediction;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the attempts of one update reserve, and holds the reservation of the current one. An
 * attempt has one at most, so a holder never waits for another.
 *
 * <ul>
 *   <li>A body reserves hot objects for reading when it meets the first, by {@link HotObjectUsage
 *       prediction}.
 *   <li>One that is distant, or likely to fetch, runs to its end first, and then again under its
 *       reservation. Its misses then hold up nobody. A distant one always reserves all that it
 *       read, since a loss on anything else would waste its round.
 *   <li>One that has written a hot object reserves before it commits, and keeps that if it must run
 *       again. Otherwise it would queue twice. If it is small, it reserves all that it read, and
 *       runs again on the {@link DeferredValues} of the writers before it. If the last few such
 *       changes were alike, it asks at its first hot read, which saves refreshing that object.
 *   <li>A quick update races for all else. A race goes to its quickest runner, while a turn lasts
 *       as long as its holder takes, and chains the queues of all that it covers together.
 *   <li>If losses show that this is not enough, the next attempt reserves what the earlier ones
 *       needed before it begins. So no update races for ever.
 * </ul>
 */
final class Reserver {
  /** How often an update that may not reserve runs without, as it may not conflict again. */
  private static final int MAX_DENIALS = 4;

  /** More pages than this are not reserved just in case. */
  private static final int MODEST_PAGES = 1024;

  /** A hot object's writers wait for the slowest of its many readers, so those get little slack. */
  private static final double READER_SLACK = 1.5;

  /**
   * Losses on different objects are bad luck, and reserving those objects would not prevent the
   * next. After this many, an update reserves all that it reads.
   */
  private static final int CHANCE_LOSSES = 4;

  private static final int DISTANT_CHANCE_LOSSES = 2;

  /** A quick update's race ends after its chance losses, or this long. */
  private static final long RACE_NANOS = 500_000_000;

  /** A reservation's time runs from its grant, about this long before the body can begin. */
  private static final long GRANT_MILLIS = 25;

  /** A body that computes for this long waits for a round, as a distant one does. */
  private static final long SLOW_BODY_NANOS = 64_000_000;

  /** A rerun that may hold up a hot object's writers has time for its commit and for one miss. */
  private static final double WAIT_SLACK = 2.2;

  /**
   * A round lasts as long as the slowest of hundreds of distant updates, and the pause twice that.
   * So they get time for a miss only once they have been late this often.
   */
  private static final int CHANCE_DELAYS = 3;

  /** A few misses do not explain an attempt this long. Its link has become slower. */
  private static final int VERY_LATE_HOLDS = 4;

  private static final double ROUND_SLACK = 1.25;

  private static final long SLACK = 8;
  private static final long SHORTEST_LIMIT_MILLIS = 100;

  private final Transactions shared;
  private final HotObjectUsage hotUsage;
  private final Cache cache;
  private final Permit permit;
  private final long beganNanos;

  /** What conflicted or is hot. */
  private final PageMasks contested = new PageMasks();

  private final PageMasks read = new PageMasks();
  private final PageMasks written = new PageMasks();
  private @Nullable Reservation reservation;

  /** All that the last attempt read, if the next may take deferred values. */
  private @Nullable ObjectSet deferrableReads;

  /** What the attempts so far were last found to need, if they had to reserve it. */
  private Reservation.@Nullable Terms needs;

  private long lastId;
  private boolean asked;

  private long hotReadNanos;
  private long waitedNanos;
  private long bodyNanos;
  private long holdNanos;
  private long commitNanos;
  private long limitMillis;
  private long choice;
  private int losses;

  private int overruns;

  /** How many attempts have outlasted their reservations, for whatever cause. */
  private int timesLate;

  private int denials;

  private boolean wasVeryLate;
  private boolean writesHotObject;
  private boolean keepsForRerun;
  private boolean keptUnused;
  private boolean adoptedForWriting;

  private boolean reservesAhead;

  /** Whether a long body has lost what it held in time, so a writer must have jumped the queue. */
  private boolean firm;

  Reserver(Transactions shared, Cache cache, Permit permit) {
    this.shared = shared;
    this.hotUsage = shared.hotUsage;
    this.cache = cache;
    this.permit = permit;
    this.beganNanos = now();
  }

  /** The reservation of the current attempt, if it has one. */
  @Nullable Reservation reservation() {
    return reservation;
  }

  /** A random number that all attempts share, so that a retry writes what it has reserved. */
  long choice() {
    choice = choice == 0 ? shared.session.platform.randomLong() : choice;
    return choice;
  }

  /** Whether an earlier attempt lost on this object, or found it hot. */
  boolean hasLostOn(long id) {
    return contested.contains(id);
  }

  boolean hasLostTwice() {
    return losses >= 2;
  }

  /**
   * What the commit of this attempt says of itself. See {@link Request.Commit}. One that would not
   * be deferred anyway waits for a holder. If it were sent back, each holder would make more.
   */
  boolean defers(Tx tx) {
    return reservation != null
        ? reservation.defers()
        : tx.computeNanos() <= Bodies.LONG_NANOS && !givesWay() && suitsDeferral(tx);
  }

  /** Whether the body outlasts any reservation, so that one would hold writers up in vain. */
  boolean isTooLong() {
    return millis(bodyNanos) >= Limits.RESERVATION_LIFE_MILLIS;
  }

  /**
   * Whether the body seems to wait for a writer that its own reservation holds up. It has then
   * outlasted two reservations, though each gave it eight times as long as it took before, or the
   * most that any can.
   */
  boolean blocksItself() {
    return overruns >= 2;
  }

  /** Whether a body that meets a hot object goes on with the cached copy. */
  boolean reservesAfterBody() {
    boolean mayFetch = losses == 0 && hotUsage.bodiesOftenFetch();
    return (isDistant() || mayFetch) && !isLong() && !hotUsage.hasLongBodies();
  }

  /**
   * Reserves for a body that is about to read a hot object, and tells whether that moved the cache.
   */
  boolean reserveForHotRead(long id) {
    if (asked) {
      return false;
    }
    asked = true;
    long start = now();
    if (losses == 0 && hotUsage.predictChange(id) instanceof Reservation.Terms change) {
      await(change, change.exclusive(), shared.fetcher.newDeadline());
    } else if (!isTooLong()
        && hotUsage.predict(id) instanceof Prediction(ObjectSet reads, long nanos)
        && millis(nanos) < Limits.RESERVATION_LIFE_MILLIS) {
      reserveHotReads(reads, nanos, shared.fetcher.newDeadline());
    }
    hotReadNanos = now();
    waitedNanos = hotReadNanos - start;
    return reservation != null;
  }

  /** Learns from a body that has returned, and returns the reservation for its commit, if any. */
  @Nullable Reservation prepareCommit(Tx tx, Deadline deadline) {
    deadline.shorten(waitedNanos);
    if (losses == 0) {
      hotUsage.onFirstRun(tx);
    }
    hotUsage.onBody(tx, tx.endedNanos() - (asked ? hotReadNanos : tx.beganNanos));
    boolean readsUnreserved =
        reservation == null && tx.firstHotRead() != 0 && !asked && reservesAfterBody();
    boolean hasItsTurn = tx.ranReserved() || (adoptedForWriting && losses == 0);
    keepsForRerun = !hasItsTurn && (tx.writesHotObject() || (readsUnreserved && isDistant()));
    if (keepsForRerun) {
      learnFrom(tx);
      reserveNeeds(deadline);
      if (reservation != null && reservation.deferredValues() instanceof DeferredValues values) {
        tx.onReplacedBy(values);
      }
    } else if (!hasItsTurn && isPredictedChange()) {
      release(); // It has changed nothing hot after all.
    } else if (readsUnreserved) {
      asked = true;
      reserveHotReads(
          tx.hotReads.toSet(), tx.computeNanos() + hotUsage.commitNanos(false), deadline);
    }
    commitNanos = now();
    return reservation;
  }

  void onCommitted(Tx tx) {
    hotUsage.onCommitted(tx, needs, now() - commitNanos);
  }

  /** Learns from an attempt that did not commit, and gives up a reservation that it has used. */
  void onLost(Tx tx) {
    if (tx.deferred.readBeyondValues()) {
      hotUsage.onStrayed();
    }
    long lostBefore = tx.conflicts.stream().filter(newer -> contested.contains(newer.id())).count();
    learnFrom(tx);
    losses++;
    // On a busy page two winners often share an object by chance, but seldom all.
    boolean lostAgain = lostBefore > 0 && (!races() || lostBefore == tx.conflicts.size());
    // Each further loss would cost it a whole round.
    boolean wastedRound = reservation != null && reservation.isSlow() && reservation.isSpent();
    boolean reservesAll =
        (!races() && losses >= (isDistant() ? DISTANT_CHANCE_LOSSES : CHANCE_LOSSES))
            || wastedRound;
    if (reservesAll && tx.reads.pageCount() <= MODEST_PAGES) {
      read.addAll(tx.readSet.worthReserving(tx.writes.created()));
    }
    if (tx.ranReserved() && millis(tx.computeNanos()) + GRANT_MILLIS > limitMillis) {
      overruns++;
    } else if (tx.ranReserved()
        && isLong()
        && millis(now() - tx.beganNanos) <= limitMillis
        && reservation instanceof Reservation held) {
      firm |= tx.conflicts.stream().anyMatch(newer -> held.covers(newer.id()));
    }
    reservesAhead |= lostAgain || reservesAll || isLong() || writesHotObject || keepsForRerun;
    // An attempt that began on a stale cache need not ask, and wait for a round, a second time.
    keptUnused =
        !keptUnused
            && !keepsForRerun
            && !tx.conflicts.isEmpty()
            && !tx.ranReserved()
            && reservation != null
            && !reservation.isSpent()
            && (reservation.isSlow() ? !isLong() && !writesHotObject : !reservesAhead);
    if (!(keepsForRerun || keptUnused)
        || isTooLong()
        || (reservation != null && reservation.isSpent())) {
      release();
    }
    keepsForRerun = false;
    waitedNanos = 0;
  }

  /** Reserves for the next attempt if the losses so far call for it, and says how that starts. */
  UpdateAttempt.Start prepareRetry(Deadline deadline) {
    if (keptUnused && reservation != null) {
      hotReadNanos = now();
      return UpdateAttempt.Start.FRESH;
    }
    asked = reservesAhead && !isTooLong();
    if (asked && reservation == null) {
      reserveNeeds(deadline);
    }
    hotReadNanos = now();
    return reservation == null ? UpdateAttempt.Start.FRESH : UpdateAttempt.Start.RESERVED;
  }

  void release() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }

  /** Gives the first attempt a reservation that was taken before the update began. */
  void adopt(EarlyReservation early) {
    reservation = early.held;
    adoptedForWriting = early.isForWriting;
    asked = true;
    hotReadNanos = now();
  }

  /** For a reader of hot objects that will hold them for this long, and may write some. */
  static Reservation.Terms termsForHotObjects(
      Transactions shared, ObjectSet reads, ObjectSet written, long nanos) {
    long hold = millis(nanos);
    long limit = (long) Math.ceil(READER_SLACK * hold);
    boolean slow = isSlow(shared, nanos - shared.hotUsage.commitNanos(false));
    return new Reservation.Terms(
        reads.without(written), written, hold, limit, false, false, slow ? hold : 0);
  }

  private void reserveHotReads(ObjectSet reads, long nanos, Deadline deadline) {
    await(termsForHotObjects(shared, reads, ObjectSet.EMPTY, nanos), reads, deadline);
  }

  private static boolean isSlow(Transactions shared, long computeNanos) {
    return computeNanos >= SLOW_BODY_NANOS || shared.session.roundTrips.isDistant();
  }

  private void learnFrom(Tx tx) {
    tx.conflicts.forEach(newer -> contested.add(newer.id()));
    contested.addAll(tx.lostWithoutNumber);
    contested.addAll(tx.readSet.withoutPreconditions(tx.hotReads));
    read.addAll(contested);
    written.addAll(tx.writes.ids().without(tx.writes.created()));
    writesHotObject |= tx.writesHotObject();
    bodyNanos = tx.wasInterrupted() ? Math.max(bodyNanos, tx.computeNanos()) : tx.computeNanos();
    deferrableReads =
        tx.writesHotObject() && suitsDeferral(tx) ? tx.reads.without(tx.writes.created()) : null;
    boolean wasLate = tx.ranReserved() && millis(now() - tx.beganNanos) > limitMillis;
    timesLate += wasLate ? 1 : 0;
    wasVeryLate |= wasLate && now() - tx.beganNanos > VERY_LATE_HOLDS * usualHoldNanos();
    // Under a reservation, waits for the cluster count too: they may be why it ran out.
    holdNanos =
        (isDistant() ? wasLate && !isHurried() : tx.ranReserved())
            ? now() - tx.beganNanos
            : usualHoldNanos();
    if (tx.ranReserved() || ((isLong() || isDistant()) && tx.reads.pageCount() <= MODEST_PAGES)) {
      read.addAll(tx.readSet.worthReserving(tx.writes.created()));
    }
  }

  /**
   * An attempt on deferred values that has ended though nobody was in its way would do so again.
   */
  private boolean suitsDeferral(Tx tx) {
    return (!tx.ranReserved() || (tx.isKnownStale() && !tx.deferred.readBeyondValues()))
        && tx.writes.isSmall()
        && tx.reads.pageCount() <= MODEST_PAGES
        && !tx.deferred.wantedNumbers()
        && hotUsage.suitsDeferral();
  }

  /** Whether the first attempt holds what it was expected to need for a change. */
  private boolean isPredictedChange() {
    return losses == 0 && needs == null && reservation != null && reservation.defers();
  }

  /** Whether it only reads something contested, and so would hold up the writers of that. */
  private boolean givesWay() {
    return contested.pageCount() > 0 && contested.without(written).pageCount() > 0;
  }

  private boolean races() {
    return losses < CHANCE_LOSSES && now() - beganNanos < RACE_NANOS && !isDistant() && !isLong();
  }

  private boolean isHurried() {
    return isDistant() && timesLate < CHANCE_DELAYS && !wasVeryLate;
  }

  private long usualHoldNanos() {
    return bodyNanos + hotUsage.commitNanos(false);
  }

  private boolean isDistant() {
    return shared.session.roundTrips.isDistant();
  }

  private boolean isLong() {
    return bodyNanos > Bodies.LONG_NANOS;
  }

  private void reserveNeeds(Deadline deadline) {
    boolean wasPredicted = isPredictedChange();
    long hold = millis(holdNanos);
    // A deferred commit's wait for its number is no part of its hold.
    boolean holdsWhileWaiting = writesHotObject && deferrableReads == null;
    long longest = millis(holdNanos + (holdsWhileWaiting ? hotUsage.commitNanos(true) : 0));
    boolean givesWay = givesWay();
    double slack = isHurried() ? ROUND_SLACK : (givesWay || isDistant()) ? WAIT_SLACK : SLACK;
    long limit =
        (long) (slack * longest + (SLACK - slack) * millis(bodyNanos))
            + (isDistant() ? GRANT_MILLIS : 0);
    limitMillis = Math.clamp(limit, SHORTEST_LIMIT_MILLIS, Limits.RESERVATION_LIFE_MILLIS);
    boolean defers = false;
    if (!givesWay && deferrableReads != null) {
      defers = true;
      read.addAll(deferrableReads);
    }
    boolean slow = isSlow(shared, bodyNanos);
    needs =
        new Reservation.Terms(
            read.without(written),
            written.toSet(),
            givesWay ? hold : 0,
            limitMillis,
            defers,
            firm,
            slow ? (isDistant() ? millis(usualHoldNanos()) : hold) : 0);
    if (wasPredicted
        && needs.areQuickChange()
        && reservation != null
        && reservation.terms().include(needs)) {
      return;
    }
    release();
    await(needs, contested.toSet(), deadline);
    if (reservation == null) {
      shared.fetcher.refresh(cache, 0, deadline);
    }
  }

  private void await(Reservation.Terms terms, ObjectSet wanted, Deadline deadline) {
    lastId = lastId == 0 ? Reservation.newId(shared) : lastId + 1;
    try {
      reservation =
          permit.<@Nullable Reservation>awaitReservation(
              () ->
                  Reservation.await(
                      shared.session, shared.fetcher, cache, lastId, terms, wanted, deadline));
    } catch (AccessDeniedException e) {
      reservation = null;
      if (++denials > MAX_DENIALS) {
        throw e;
      }
    }
  }

  private long now() {
    return shared.session.platform.nanoTime();
  }

  private static long millis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos) + 1;
  }
}
