package dev.keelson.client.internal.txn;

import dev.keelson.client.ConflictException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.PullPolicy;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.RoundTrips;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.ConcurrencyLimiter.Permit;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the bodies of {@code read} and {@code update} until an attempt stands. */
public final class Runner {
  /** However long its body takes, an update gets this many attempts before the timeout counts. */
  private static final int SURE_ATTEMPTS = 4;

  /** A transaction may well start on a cache that has moved this lately. */
  private static final long RECENT_NANOS = 1_000_000_000;

  private static final String TOO_LONG =
      ("The body takes longer than the %d s for which an update can reserve objects, and has lost"
              + " twice. Lock the objects first, or do the slow work before the update.")
          .formatted(Limits.RESERVATION_LIFE_MILLIS / 1000);

  private static final String BLOCKS_ITSELF =
      "The body seems to wait for that very write, which each of its runs repeats. If it has another"
          + " thread or connection write the object, use the body's own transaction instead.";

  /** A body's result, and the number of the commit that it led to. */
  public record Result<T extends @Nullable Object>(T value, long commitNumber) {}

  private record Returned<T extends @Nullable Object>(T value) {}

  private final Transactions shared;
  private final Session session;
  private final StartPolicy reads = new StartPolicy();
  private final StartPolicy updates = new StartPolicy();

  private final OwnCommits ownCommits = new OwnCommits();
  private final CommitsUnderWay underWay;

  // Apart, so that reads do not wait behind updates of a busy object.
  private final ConcurrencyLimiter readLimiter;
  private final ConcurrencyLimiter updateLimiter;
  private final ConcurrencyLimiter beginLimiter;

  Runner(Transactions shared) {
    this.shared = shared;
    this.session = shared.session;
    readLimiter = new ConcurrencyLimiter(session);
    Crowding crowding = new Crowding(session.platform);
    updateLimiter = new ConcurrencyLimiter(session, crowding::news);
    beginLimiter = new ConcurrencyLimiter(session);
    underWay = new CommitsUnderWay(session.platform, shared.hotUsage);

    session.addParticipant(crowding);
    session.addParticipant(readLimiter);
    session.addParticipant(updateLimiter);
    session.addParticipant(beginLimiter);
  }

  /**
   * An open transaction may last for hours, so it has a place only until its thread runs again.
   * That is enough to start them no faster than the threads get through their work.
   */
  public long readIndexToBegin(Cache cache) {
    Deadline deadline = shared.fetcher.newDeadline();
    try (Permit permit = beginLimiter.enter(deadline)) {
      long present = shared.fetcher.readIndex(cache, deadline);
      beginLimiter.onBegun();
      return present;
    }
  }

  public <T extends @Nullable Object> T read(Cache cache, Function<View, T> body) {
    Tx around = shared.bodies.updateAround();
    if (around != null) {
      return around.<T>readNested(body);
    }
    Deadline deadline = shared.fetcher.newDeadline();
    boolean isNested = shared.bodies.isInside();
    T value;
    // A nested read runs in its outer call's place, and waiting would only hold that up.
    try (var permit = isNested ? null : readLimiter.enter(deadline)) {
      value = read(cache, body, deadline, permit);
      readLimiter.onCommitted(false);
    }
    if (!isNested) {
      shared.refiller.awaitPicture(deadline);
    }
    return value;
  }

  /** Runs a body at the {@link RecentSnapshot}, again only if the servers have lost that. */
  public <T extends @Nullable Object> T readRecent(
      Cache cache, long maxAgeNanos, Function<View, T> body) {
    shared.bodies.checkUnvalidatedRead("readRecent");
    RecentSnapshot recent = shared.recent;
    if (!recent.isWithin(cache, maxAgeNanos)) {
      RecentSnapshot.Moment asked = recent.now();
      shared.fetcher.readIndex(cache, shared.fetcher.newDeadline());
      recent.onPresent(cache, asked);
    }
    for (Attempt earlier = null; ; ) {
      Attempt attempt =
          new Attempt(session, shared.fetcher, cache, Attempt.ANY_PRESENT, shared.heat.forRead());
      attempt.stayAt(recent);
      if (earlier != null) {
        attempt.follow(earlier);
      }
      earlier = attempt;
      long placed = attempt.snapshot();
      try {
        Deadline deadline = shared.fetcher.newDeadline();
        Returned<T> returned = run(attempt, body, deadline);
        if (returned != null && !attempt.wasInterrupted()) {
          if (attempt.hasMissed() && !shared.bodies.isInside()) {
            shared.refiller.awaitPicture(deadline); // A redraw from the cache waits for nothing.
          }
          return returned.value();
        }
        session.counters.onRetry();
      } finally {
        recent.keepShown(attempt);
        if (attempt.wasInterrupted() || attempt.snapshot() != placed) {
          recent.stayFrom(cache, attempt.wasInterrupted() ? cache.through() : attempt.snapshot());
        }
      }
    }
  }

  public <T extends @Nullable Object> Result<T> update(Cache cache, Function<? super Tx, T> body) {
    return update(cache, body, null, number -> {});
  }

  /**
   * Runs an update.
   *
   * @param onCommitted is told the commit's number before any further wait
   */
  public <T extends @Nullable Object> Result<T> update(
      Cache cache,
      Function<? super Tx, T> body,
      @Nullable EarlyReservation early,
      LongConsumer onCommitted) {
    Deadline deadline = shared.fetcher.newDeadline();
    Result<T> result;
    try (Permit permit = updateLimiter.enter(deadline);
        PullPolicy.Use use = cache.beginUse()) {
      result = update(cache, body, early, deadline, permit);
    }
    onCommitted.accept(result.commitNumber());
    shared.refiller.awaitOwnWork(deadline);
    return result;
  }

  /** A read that an edit's body makes at the present. Its attempts are given to the body. */
  public <T extends @Nullable Object> T readApart(Cache cache, Function<Attempt, T> body) {
    return read(cache, view -> body.apply((Attempt) view), shared.fetcher.newDeadline(), null);
  }

  private <T extends @Nullable Object> T read(
      Cache cache, Function<View, T> body, Deadline deadline, @Nullable Permit permit) {
    try (PullPolicy.Use use = cache.beginUse()) {
      return read(cache, body, deadline, permit, use);
    }
  }

  /**
   * The second attempt starts from a read index sent after the call began, so there is no third.
   */
  private <T extends @Nullable Object> T read(
      Cache cache,
      Function<View, T> body,
      Deadline deadline,
      @Nullable Permit permit,
      PullPolicy.Use use) {
    long present =
        asksFirst(reads)
            ? shared.fetcher.readIndex(
                cache, cache.views.likelyHotObject(), Request.Sync.NOW, deadline)
            : Attempt.NO_READ_INDEX;
    Attempt earlier = null;
    while (true) {
      Attempt attempt = new Attempt(session, shared.fetcher, cache, present, shared.heat.forRead());
      attempt.permit = permit;
      boolean first = earlier == null;
      if (earlier != null) {
        attempt.follow(earlier);
      } else if (session.hasSite() || reads.prefersReruns(session.roundTrips.shortestNanos())) {
        attempt.riskHotCopies(shared.heat.areChangesSmall() ? cache.views.likelyHotObject() : 0);
      }
      attempt.settleForPresentAtStart();
      earlier = attempt;
      Returned<T> returned = run(attempt, body, deadline);
      if (returned == null || attempt.wasInterrupted()) {
        present = retry(attempt);
        continue;
      }
      long computeNanos = attempt.computeNanos();
      if (attempt.isConfirmed()) {
        use.close(); // No change to its pages can matter to it now.
      }
      boolean committed = attempt.commitReadOnly() && !(first && attempt.ranOnOtherRights());
      if (first) {
        boolean failed = !committed && !attempt.hasRiskedOldCopy();
        reads.record(computeNanos, present != Attempt.NO_READ_INDEX, failed);
        reads.recordFetching(attempt.hasFetched());
      }
      if (committed) {
        session.counters.onCommit();
        return returned.value();
      }
      present = retry(attempt);
    }
  }

  private <T extends @Nullable Object> Result<T> update(
      Cache cache,
      Function<? super Tx, T> body,
      @Nullable EarlyReservation early,
      Deadline deadline,
      Permit permit) {
    long lastAttemptNanos = deadline.endNanos();
    long present = Attempt.NO_READ_INDEX;
    boolean askedFirst = early == null && asksFirst(updates);
    if (askedFirst) {
      shared.fetcher.refresh(cache, cache.views.likelyHotObject(), deadline);
    } else if (session.hasSite()) {
      shared.fetcher.catchUpWithSite(cache, deadline);
    }
    UpdateAttempt.Start start = askedFirst ? UpdateAttempt.Start.FRESH : UpdateAttempt.Start.STALE;
    Reserver reserver = new Reserver(shared, cache, permit);
    if (early != null) {
      reserver.adopt(early);
    }
    PageMasks lastReads = new PageMasks();
    List<Long> lostTo = new ArrayList<>(0);
    Function<Tx, T> whole = new UpdateBody<T>(body);
    Refusals refusals = new Refusals();
    String area = null;
    try {
      for (int attempts = 1; ; attempts++) {
        boolean mayBeLast = attempts >= SURE_ATTEMPTS;
        boolean wasTooLong = reserver.isTooLong();
        Tx tx = new Tx(shared, cache, present, start, mayBeLast || wasTooLong);
        tx.permit = permit;
        tx.refusals = refusals;
        tx.reserveThrough(reserver);
        if (area != null) {
          tx.areas().expect(area);
        }
        try {
          // While others wait, what has gone stale comes in one round trip instead of many.
          tx.refreshBy(deadline, lastReads);
          Returned<T> returned = run(tx, whole, deadline);
          if (returned != null) {
            boolean stale = !tx.wasRefreshed();
            OptionalLong number = underWay.tryCommit(tx, reserver.prepareCommit(tx, deadline));
            if (attempts == 1) {
              updates.record(tx.computeNanos(), askedFirst, stale && number.isEmpty());
            }
            if (number.isPresent()) {
              reserver.onCommitted(tx);
              // Only by now is the commit that it lost to sure to have been answered.
              // Writers that defer take turns at the sequencer, and must overlap to keep up.
              updateLimiter.onCommitted(
                  !(reserver.reservation() instanceof Reservation held && held.defers())
                      && ownCommits.includeAnyOf(lostTo));
              if (!tx.writes.isEmpty()) {
                ownCommits.add(number.getAsLong());
              }
              return new Result<T>(returned.value(), number.getAsLong());
            }
          }
        } catch (AreaChoice.MisplacedException wrong) {
          if (mayBeLast && area != null) {
            throw wrong;
          }
          area = wrong.area;
          continue;
        } finally {
          tx.abort();
        }
        if (tx.isBroken()) {
          reserver.release(); // Nothing is learnt from sets that may be half changed.
        } else {
          reserver.onLost(tx);
          noteWinners(tx, lostTo);
          lastReads = new PageMasks();
          lastReads.addAll(tx.reads);
          tx.writes.created().toSet().forEach(lastReads::remove);
        }
        refusals.awaitNextAttempt(session, deadline);
        if (wasTooLong && reserver.isTooLong() && !tx.conflicts.isEmpty()) {
          throw withAdvice(tx.conflict(), TOO_LONG);
        } else if (reserver.blocksItself() && !tx.conflicts.isEmpty()) {
          throw withAdvice(tx.conflict(), BLOCKS_ITSELF);
        } else if (mayBeLast
            && !(tx.restsOnDeferredValues() && tx.conflicts.isEmpty())
            && session.platform.nanoTime() - lastAttemptNanos >= 0) {
          throw tx.lost();
        }
        present = retry(tx);
        start = reserver.prepareRetry(deadline);
      }
    } finally {
      reserver.release();
    }
  }

  /** Hot objects and long bodies are left to reservations, which hold up only what conflicts. */
  private static void noteWinners(Tx lost, List<Long> numbers) {
    if (lost.computeNanos() <= Bodies.LONG_NANOS) {
      lost.conflicts.stream()
          .filter(newer -> !lost.hotReads.contains(newer.id()))
          .map(Version::number)
          .distinct()
          .forEach(numbers::add);
    }
  }

  private static ConflictException withAdvice(ConflictException conflict, String advice) {
    return new ConflictException(
        conflict.id(), conflict.versionRead(), conflict.currentVersion(), advice);
  }

  /** Returns null if the body threw because of what it had read. */
  private <R extends Attempt, T extends @Nullable Object> @Nullable Returned<T> run(
      R attempt, Function<? super R, T> body, Deadline deadline) {
    T value;
    try {
      value = deadline.excluding(() -> shared.bodies.<T>run(attempt, () -> body.apply(attempt)));
    } catch (Throwable thrown) {
      attempt.endBy(deadline);
      if (!attempt.wasInterrupted() && stands(thrown, attempt) && !attempt.ranOnOtherRights()) {
        throw thrown;
      }
      return null;
    }
    attempt.checkOpen();
    attempt.endBy(deadline);
    return new Returned<T>(value);
  }

  private boolean asksFirst(StartPolicy policy) {
    RoundTrips roundTrips = shared.session.roundTrips;
    // Far away, an attempt on a stale cache costs one round trip, just as asking first does.
    return roundTrips.isDistant()
        ? policy.hasLongBodies()
        : policy.asksReadIndexFirst() || session.nanosSinceMoved() >= RECENT_NANOS;
  }

  private long retry(Attempt attempt) {
    session.counters.onRetry();
    return attempt.present();
  }

  /** Whether what a body threw may reach the caller, since it does not come of stale data. */
  public static boolean stands(Throwable thrown, Attempt attempt) {
    if (thrown instanceof UnavailableException || thrown instanceof OverloadedException) {
      return true;
    }
    try {
      return attempt.confirm();
    } catch (RuntimeException e) {
      e.addSuppressed(thrown);
      throw e;
    }
  }
}
