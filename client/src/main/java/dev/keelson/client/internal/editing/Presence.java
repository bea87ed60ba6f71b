package dev.keelson.client.internal.editing;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.draft.Draft;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.RecentSnapshot;
import dev.keelson.client.internal.view.Fetcher;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether an edit, or a step of one, runs on the present database or on the cache. */
final class Presence {
  /** A lost connection is usually replaced within this time. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  private final SessionState state;
  private volatile boolean wasOffline;

  Presence(SessionState state) {
    this.state = state;
  }

  /** Like {@link #await}, with {@link Attempt#ANY_PRESENT} for the recent snapshot. */
  long awaitRecent(long maxAgeNanos, Deadline deadline) {
    RecentSnapshot recent = state.shared.recent;
    Cache cache = state.log.cache;
    if (!recent.isWithin(cache, maxAgeNanos)) {
      RecentSnapshot.Moment asked = recent.now();
      if (await(deadline) == Draft.OFFLINE) {
        return Draft.OFFLINE;
      }
      recent.onPresent(cache, asked);
    }
    return Attempt.ANY_PRESENT;
  }

  /**
   * Does a step that may need the cluster, or else what takes its place offline. It waits for a
   * node like {@link #await}. Needs no lock.
   */
  <T extends @Nullable Object> T onlineOrElse(Supplier<T> online, Supplier<T> offline) {
    Session session = state.shared.session;
    if (!state.keeper.takesEditsOffline()) {
      return online.get();
    } else if (wasOffline && session.hearsGateway()) {
      wasOffline = false;
    }
    try {
      return session.optionalWaits.<T>run(wasOffline ? 0 : PATIENCE_NANOS, online);
    } catch (UnavailableException | OverloadedException e) {
      if (Thread.currentThread().isInterrupted() || session.hearsGateway()) {
        throw e;
      }
    } catch (AccessDeniedException e) {
      if (!session.meetsOnlyStrangers()) {
        throw e;
      }
    }
    wasOffline = true;
    return offline.get();
  }

  /** Tells whether such a step was done. */
  boolean tryOnline(Runnable step) {
    return onlineOrElse(
        () -> {
          step.run();
          return true;
        },
        () -> false);
  }

  /** A read index, or {@link Draft#OFFLINE}. Only the first edit of an outage waits. */
  long await(Deadline deadline) {
    Session session = state.shared.session;
    Fetcher fetcher = state.shared.fetcher;
    Cache cache = state.log.cache;
    if (!state.keeper.takesEditsOffline() || cache.isVoid()) {
      return fetcher.readIndex(cache, deadline);
    }
    session.checkNotClosed();
    if (session.hearsGateway()) {
      wasOffline = false;
    }
    while (!wasOffline) {
      long leftNanos = deadline.endNanos() - session.platform.nanoTime();
      boolean isLast = leftNanos <= PATIENCE_NANOS;
      try {
        return fetcher.readIndex(
            cache, isLast ? deadline : new Deadline(session.platform, PATIENCE_NANOS));
      } catch (UnavailableException | OverloadedException e) {
        if (Thread.currentThread().isInterrupted() || (isLast && session.hearsGateway())) {
          throw e;
        }
        wasOffline = !session.hearsGateway();
      } catch (AccessDeniedException e) {
        if (!session.meetsOnlyStrangers()) {
          throw e;
        }
        wasOffline = true;
      }
    }
    return Draft.OFFLINE;
  }
}
