package dev.keelson.client.internal.editing;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.heap.Holdings;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.StackHeadroom;
import dev.keelson.client.internal.txn.Transactions;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Held by whoever changes or checks a session's edits, also while waiting. */
final class SessionLock {
  private final SessionState state;
  private final Transactions shared;
  private final SaveOutcomes outcomes;
  private final ReentrantLock lock = new ReentrantLock(true);

  /** How many holders of the lock have given up waiting for the cluster. */
  private final AtomicInteger timeouts = new AtomicInteger();

  private final Holdings.Holding memory;

  SessionLock(SessionState state, SaveOutcomes outcomes) {
    this.state = state;
    this.shared = state.shared;
    this.outcomes = outcomes;
    memory = state.log.cache.budget.edits.open(state);
  }

  /**
   * Does work that waits for the cluster, once the outcome of the last save is known. Its result or
   * its exception may tell of the present, so no recent view goes behind that.
   */
  <T> T online(Supplier<T> work) {
    return online(work, result -> true);
  }

  /** The same for work of which only some results tell of the present. */
  <T> T online(Supplier<T> work, Predicate<T> isNews) {
    try {
      T result = holding(true, work);
      if (isNews.test(result)) {
        shared.recent.stayFromNow(state.log.cache);
      }
      return result;
    } catch (UnavailableException | OverloadedException | InDoubtException toldNothing) {
      throw toldNothing;
    } catch (RuntimeException | Error e) {
      shared.recent.stayFromNow(state.log.cache);
      throw e;
    }
  }

  /** The same for an edit, which says itself how much it has read, also if it throws. */
  <T> T forEdit(Supplier<T> work) {
    return holding(true, work);
  }

  /** Does work that needs no cluster itself, and may go on if the last outcome is forgotten. */
  <T> T locally(Supplier<T> work) {
    return holding(false, work);
  }

  /** Does work that leaves the last save as it is. */
  void alone(Runnable work) {
    lock();
    try {
      work.run();
    } finally {
      unlock();
    }
  }

  /** Does work that can as well be left to a later call, unless that would mean waiting. */
  void ifFree(Runnable work) {
    if (!lock.isLocked() && lock.tryLock()) {
      try {
        work.run();
      } finally {
        unlock();
      }
    }
  }

  /** Follows a restore for a display, unless that would mean waiting for another call. */
  void rebaseIfFree() {
    if (state.keeper.needsRebase()) {
      ifFree(
          () -> {
            if (state.keeper.needsRebase()) {
              state.keeper.rebase();
            }
          });
    }
  }

  private <T> T holding(boolean isOnline, Supplier<T> work) {
    shared.bodies.checkOutside("An editing session");
    Deadline deadline = shared.fetcher.newDeadline();
    int timeoutsBefore = timeouts.get();
    lock();
    try {
      state.keeper.checkOpen();
      // Waiting behind a call that timed out was waiting for the cluster, unlike behind a body.
      if (timeouts.get() != timeoutsBefore && (isOnline || state.lastSave.isUndecided())) {
        new Caller(shared.session, deadline).checkTime();
        shared.fetcher.readIndex(shared.session.cache(), deadline);
      } else {
        deadline = shared.fetcher.newDeadline();
      }
      return shared.fetcher.inCall(
          deadline,
          () -> {
            while (true) {
              if (state.keeper.needsRebase() && !state.log.isEmpty()) {
                outcomes.askAfterTakeOver();
              }
              if (state.keeper.needsRebase() && (isOnline || state.log.isEmpty())) {
                state.keeper.rebase();
              }
              try {
                settle(isOnline);
                return work.get();
              } catch (DatabaseReplacedException e) {
                if (!isOnline || !state.keeper.needsRebase()) {
                  throw e;
                }
              }
            }
          });
    } catch (UnavailableException | OverloadedException | InDoubtException e) {
      timeouts.incrementAndGet();
      throw e;
    } finally {
      unlock();
    }
  }

  private void settle(boolean isOnline) {
    try {
      outcomes.settle();
    } catch (InDoubtException forgotten) {
      if (isOnline) {
        throw forgotten;
      }
    }
  }

  private void lock() {
    StackHeadroom.checkForCall();
    try {
      lock.lockInterruptibly();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      if (!lock.tryLock()) {
        throw new UnavailableException("Interrupted while waiting for the session's other calls");
      }
    }
  }

  /** Has the cache make room for what the session now holds. */
  private void unlock() {
    try {
      state.shownValues.digestNew();
      memory.set(state.heapBytes());
      shared.session.runInOrder(() -> shared.session.cache().store.trim());
    } finally {
      lock.unlock();
    }
  }
}
