package dev.keelson.client.internal.platform;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * The timers of all clients in a process. A timer may be late by an eighth of its delay, so those
 * that fall due together share one wake-up and one virtual thread. Their tasks must not block.
 */
final class Timers {
  private static final int SLACK_SHARE = 8;

  /** More would gather so many tasks that transactions waited behind them. */
  private static final long MAX_SLACK_NANOS = 10_000_000;

  private final Map<Long, List<Runnable>> byDueNanos = new HashMap<>();

  /** The time at which a timer fires: the next multiple of a power of two within its slack. */
  static long dueNanos(long nowNanos, long delayNanos) {
    long grain = Long.highestOneBit(Math.clamp(delayNanos / SLACK_SHARE, 1, MAX_SLACK_NANOS));
    return (nowNanos + delayNanos + grain - 1) & -grain;
  }

  synchronized void schedule(long delayNanos, Runnable task) {
    long due = dueNanos(System.nanoTime(), delayNanos);
    List<Runnable> tasks = byDueNanos.computeIfAbsent(due, key -> new ArrayList<>());
    tasks.add(task);
    if (tasks.size() == 1) {
      Thread.startVirtualThread(() -> fire(due));
    }
  }

  private synchronized List<Runnable> take(long dueNanos) {
    return Objects.requireNonNull(byDueNanos.remove(dueNanos));
  }

  private void fire(long dueNanos) {
    for (long left; (left = dueNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
    for (Runnable task : take(dueNanos)) {
      try {
        task.run();
      } catch (RuntimeException | Error e) { // One client's failure must not stop another's clock.
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    }
  }
}
