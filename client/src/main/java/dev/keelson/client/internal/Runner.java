package dev.keelson.client.internal;

import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the bodies of {@code read} and {@code update} until a run stands. */
final class Runner {
  /** However long its body takes, an update gets this many attempts before the timeout counts. */
  private static final int SURE_ATTEMPTS = 4;

  /** A body this short that lost to a passing writer is likely to win next time, unaided. */
  private static final long SHORT_BODY_NANOS = Long.getLong("keelson.shortBody", 4_000_000);

  /** A body's result, and the number of the commit that it led to. */
  record Result<T extends @Nullable Object>(T value, long commitNumber) {}

  private final Client client;
  private final Session session;
  private final long timeoutNanos;
  private final StartPolicy reads = new StartPolicy();
  private final StartPolicy updates = new StartPolicy();

  Runner(Client client, Session session, long timeoutNanos) {
    this.client = client;
    this.session = session;
    this.timeoutNanos = timeoutNanos;
  }

  /** The second run starts from a sync sent after the call began, so there is no third. */
  <T extends @Nullable Object> T read(Cache cache, Function<View, T> body) {
    long present = start(cache, reads);
    for (boolean first = true; ; first = false) {
      Run run = new Run(session, client.fetcher, cache, present);
      T value;
      try {
        value = body.apply(run);
      } catch (Throwable thrown) {
        run.endReading();
        if (stands(thrown, run)) {
          throw thrown;
        }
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
        return value;
      }
      present = retry(run);
    }
  }

  <T extends @Nullable Object> Result<T> update(Cache cache, Function<? super Tx, T> body) {
    long deadlineNanos = session.platform.nanoTime() + timeoutNanos;
    long present = start(cache, updates);
    PageMasks shared = new PageMasks();
    PageMasks exclusive = new PageMasks();
    PageMasks lastReads = new PageMasks();
    boolean reserving = false;
    for (int attempt = 1; ; attempt++) {
      Reservation reservation = reserving ? reserve(cache, shared, exclusive) : null;
      boolean mayBeLast = attempt >= SURE_ATTEMPTS;
      Tx tx = new Tx(client, cache, present, reservation, mayBeLast);
      try {
        // While others wait, what has gone stale comes in one round trip instead of many.
        tx.refresh(lastReads);
        Result<T> result = attempt(tx, body, attempt == 1);
        if (result != null) {
          return result;
        }
      } finally {
        tx.abort();
        if (reservation != null) {
          reservation.release();
        }
      }
      if (mayBeLast && session.platform.nanoTime() - deadlineNanos >= 0) {
        throw tx.conflict();
      }
      present = retry(tx);
      lastReads = tx.reads;
      tx.conflicts.forEach(newer -> shared.add(newer.id()));
      shared.addAll(tx.hotReads);
      if (reserving) { // What was reserved was not enough.
        shared.addAll(tx.reads.without(tx.created));
      }
      exclusive.addAll(tx.writes.ids().without(tx.created));
      reserving = attempt > 1 || tx.computeNanos() > SHORT_BODY_NANOS || tx.lostARaceToWrite();
    }
  }

  /** Returns null after a conflict. */
  private <T extends @Nullable Object> @Nullable Result<T> attempt(
      Tx tx, Function<? super Tx, T> body, boolean first) {
    boolean syncedFirst = tx.isConfirmed();
    T value;
    try {
      value = body.apply(tx);
    } catch (Throwable thrown) {
      tx.endReading();
      if (!tx.wasInterrupted() && stands(thrown, tx)) {
        throw thrown;
      }
      return null;
    }
    long computeNanos = tx.computeNanos();
    boolean stale = !tx.isConfirmed();
    long number = tx.tryCommit();
    if (first) {
      updates.record(computeNanos, syncedFirst, stale && number == Tx.CONFLICT);
    }
    return number == Tx.CONFLICT ? null : new Result<T>(value, number);
  }

  private long start(Cache cache, StartPolicy policy) {
    return policy.syncsFirst() || !session.isRecent() ? client.fetcher.sync(cache) : Run.NOT_SYNCED;
  }

  private @Nullable Reservation reserve(Cache cache, PageMasks shared, PageMasks exclusive) {
    Caller caller = new Caller(session, timeoutNanos);
    Reservation reservation =
        Reservation.await(session, caller, cache, shared.without(exclusive), exclusive.toSet());
    if (reservation == null) {
      client.fetcher.sync(cache);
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
