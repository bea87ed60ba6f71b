package dev.keelson.client.internal;

import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.ConcurrencyLimiter.Visit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the bodies of {@code read} and {@code update} until a run stands. */
final class Runner {
  /** However long its body takes, an update gets this many attempts before the timeout counts. */
  private static final int SURE_ATTEMPTS = 4;

  /** A body's result, and the number of the commit that it led to. */
  record Result<T extends @Nullable Object>(T value, long commitNumber) {}

  private record Returned<T extends @Nullable Object>(T value) {}

  private final Client client;
  private final Session session;
  private final StartPolicy reads = new StartPolicy();
  private final StartPolicy updates = new StartPolicy();

  // Apart, so that reads do not wait behind updates of a busy object.
  private final ConcurrencyLimiter readLimiter;
  private final ConcurrencyLimiter updateLimiter;

  Runner(Client client, Session session) {
    this.client = client;
    this.session = session;
    readLimiter = new ConcurrencyLimiter(session);
    updateLimiter = new ConcurrencyLimiter(session);
    session.addTenant(readLimiter);
    session.addTenant(updateLimiter);
  }

  <T extends @Nullable Object> T read(Cache cache, Function<View, T> body) {
    Deadline deadline = client.fetcher.newDeadline();
    try (var permit = readLimiter.enter(deadline)) {
      return read(cache, body, deadline);
    }
  }

  <T extends @Nullable Object> Result<T> update(Cache cache, Function<? super Tx, T> body) {
    Deadline deadline = client.fetcher.newDeadline();
    try (Visit visit = updateLimiter.enter(deadline)) {
      return update(cache, body, deadline, visit);
    }
  }

  /** The second run starts from a sync sent after the call began, so there is no third. */
  private <T extends @Nullable Object> T read(
      Cache cache, Function<View, T> body, Deadline deadline) {
    long present =
        asksFirst(reads) ? client.fetcher.sync(cache, cache.favourite(), deadline) : Run.NOT_SYNCED;
    Run earlier = null;
    while (true) {
      Run run = new Run(session, client.fetcher, cache, present);
      boolean first = earlier == null;
      if (earlier != null) {
        run.beLastAfter(earlier);
      }
      earlier = run;
      Returned<T> returned = run(run, body, deadline);
      if (returned == null || run.wasInterrupted()) {
        present = retry(run);
        continue;
      }
      long computeNanos = run.computeNanos();
      boolean committed = run.commitReadOnly();
      if (first) {
        reads.record(computeNanos, present != Run.NOT_SYNCED, !committed);
      }
      if (committed) {
        client.count(counters -> counters.commits++);
        return returned.value();
      }
      present = retry(run);
    }
  }

  private <T extends @Nullable Object> Result<T> update(
      Cache cache, Function<? super Tx, T> body, Deadline deadline, Visit visit) {
    long lastAttemptNanos = deadline.endNanos();
    long present = Run.NOT_SYNCED;
    boolean askedFirst = asksFirst(updates);
    if (askedFirst) {
      client.fetcher.refresh(cache, cache.favourite(), true, deadline);
    }
    Tx.Start start = askedFirst ? Tx.Start.FRESH : Tx.Start.STALE;
    Needs needs = new Needs();
    PageMasks lastReads = new PageMasks();
    Reservation reservation = null;
    try {
      for (int attempt = 1; ; attempt++) {
        boolean mayBeLast = attempt >= SURE_ATTEMPTS;
        Tx tx = new Tx(client, cache, present, start, mayBeLast);
        try {
          // While others wait, what has gone stale comes in one round trip instead of many.
          tx.refresh(lastReads);
          Returned<T> returned = run(tx, body, deadline);
          if (returned != null) {
            // Of the commits that wait for a hot object only one can win. The rest would come back
            // too late for the turn that they had waited for.
            if (reservation == null && tx.writesHotObject()) {
              needs.learnFrom(tx);
              reservation = reserve(cache, needs, deadline, visit);
            }
            boolean stale = !tx.wasRefreshed();
            long number = tx.tryCommit(reservation);
            if (attempt == 1) {
              updates.record(tx.computeNanos(), askedFirst, stale && number == Tx.CONFLICT);
            }
            if (number != Tx.CONFLICT) {
              return new Result<T>(returned.value(), number);
            }
          }
        } finally {
          tx.abort();
        }
        if (mayBeLast && session.platform.nanoTime() - lastAttemptNanos >= 0) {
          throw tx.conflict();
        }
        present = retry(tx);
        lastReads = tx.reads;
        needs.onLost(tx);
        if (reservation == null || reservation.id() == 0 || tx.ranReserved()) {
          release(reservation);
          reservation = needs.wantsTurn() ? reserve(cache, needs, deadline, visit) : null;
        }
        start = reservation == null ? Tx.Start.FRESH : Tx.Start.RESERVED;
      }
    } finally {
      release(reservation);
    }
  }

  /** Returns null if the body threw because of what it had read. */
  private <R extends Run, T extends @Nullable Object> @Nullable Returned<T> run(
      R run, Function<? super R, T> body, Deadline deadline) {
    T value;
    try {
      value = deadline.excluding(() -> client.bodies.<T>run(run, () -> body.apply(run)));
    } catch (Throwable thrown) {
      run.endBy(deadline);
      if (!run.wasInterrupted() && stands(thrown, run)) {
        throw thrown;
      }
      return null;
    }
    run.checkOpen();
    run.endBy(deadline);
    return new Returned<T>(value);
  }

  private static void release(@Nullable Reservation reservation) {
    if (reservation != null) {
      reservation.release();
    }
  }

  private boolean asksFirst(StartPolicy policy) {
    return policy.syncsFirst() || !session.isRecent();
  }

  private @Nullable Reservation reserve(Cache cache, Needs needs, Deadline deadline, Visit visit) {
    Caller caller = new Caller(session, deadline);
    Reservation reservation =
        visit.<@Nullable Reservation>awaitTurn(
            () -> Reservation.await(session, caller, cache, needs));
    if (reservation == null) {
      client.fetcher.refresh(cache, 0, false, deadline);
    }
    return reservation;
  }

  private long retry(Run run) {
    client.count(counters -> counters.retries++);
    return run.present();
  }

  /** Whether what a body threw may reach the caller, since it does not come of stale data. */
  private static boolean stands(Throwable thrown, Run run) {
    if (thrown instanceof UnavailableException || thrown instanceof OverloadedException) {
      return true;
    }
    try {
      return run.confirm();
    } catch (RuntimeException e) {
      e.addSuppressed(thrown);
      throw e;
    }
  }
}
