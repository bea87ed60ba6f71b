package dev.keelson.client.internal.platform;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads for timers and writes. Virtual threads are never preempted, so an application
 * that keeps all their carriers busy would stop the heartbeats, and lose its locks.
 */
final class OwnThreads {
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("keelson-worker").daemon().factory();

  /** Grows as needed, since a full socket may hold up a write. */
  private static final Executor WORKERS = Executors.newCachedThreadPool(THREADS);

  private static final ScheduledExecutorService CLOCK =
      Executors.newSingleThreadScheduledExecutor(THREADS);

  private OwnThreads() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The clock only hands the task on.
  static void schedule(long delayNanos, Runnable task) {
    if (delayNanos <= 0) {
      WORKERS.execute(task);
    } else {
      CLOCK.schedule(() -> WORKERS.execute(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
