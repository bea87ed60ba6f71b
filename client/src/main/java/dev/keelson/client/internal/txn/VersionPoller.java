package dev.keelson.client.internal.txn;

import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.ObjectSet;
import java.util.stream.LongStream;

/**
 * Reports the first change to any of some objects since an attempt's snapshot, and then ends. It
 * reads their versions again and again, so they do not count towards the limit of watched objects.
 */
public final class VersionPoller implements Watch {
  private static final long LEAST_PAUSE_NANOS = 100_000_000;

  private static final long MOST_PAUSE_NANOS = 5_000_000_000L;

  /** Within those bounds, a pause is so many times as long as the poll before it. */
  private static final int PAUSE_FACTOR = 10;

  private final Database database;
  private final Attempt ended;
  private final ObjectSet objects;
  private final Platform platform;
  private volatile boolean closed;

  public VersionPoller(Database database, Attempt ended, ObjectSet objects) {
    this.database = database;
    this.ended = ended;
    this.objects = objects;
    platform = ended.session.platform;
  }

  public Watch start(Runnable onChanged) {
    platform.startPreemptible("keelson-watch", () -> poll(onChanged));
    return this;
  }

  private void poll(Runnable onChanged) {
    long tookNanos = 0;
    while (pause(Math.clamp(PAUSE_FACTOR * tookNanos, LEAST_PAUSE_NANOS, MOST_PAUSE_NANOS))) {
      long start = platform.nanoTime();
      if (mayHaveChanged()) {
        onChanged.run();
        return;
      }
      tookNanos = platform.nanoTime() - start;
    }
  }

  /** Returns whether the watch goes on. */
  private boolean pause(long nanos) {
    platform.newSignal().await(platform.nanoTime() + nanos);
    return !closed;
  }

  private boolean mayHaveChanged() {
    try {
      return database.read(this::hasChanged);
    } catch (IllegalStateException clientClosed) {
      close();
      return false;
    } catch (RuntimeException | OutOfMemoryError failed) {
      return true; // The caller's own read then waits, or reports the failure.
    }
  }

  private boolean hasChanged(View view) {
    long[] ids = objects.toArray();
    Attempt now = (Attempt) view;
    if (!ended.isInHistoryOf(now)) {
      return true;
    }
    now.prefetch(LongStream.of(ids).filter(Attempt::isObject).toArray());
    long outer = now.viewLock.acquire();
    try {
      return LongStream.of(ids).anyMatch(id -> now.committedVersion(id) > ended.snapshot());
    } finally {
      now.viewLock.holder = outer;
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
