package dev.keelson.client.internal.platform;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Platform threads for timers and writes. Virtual threads are never preempted, so an application
 * that keeps all their carriers busy would stop the heartbeats, and lose its locks. The threads end
 * soon after the last client has closed, so that they keep no class loader alive.
 */
final class OwnThreads {
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("keelson-worker").daemon().factory();

  private static final int IDLE_SECONDS = 2;

  /** Grows as needed, since a full socket may hold up a write. */
  private static final Executor WORKERS =
      new ThreadPoolExecutor(
          0, Integer.MAX_VALUE, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), THREADS);

  private static final ScheduledThreadPoolExecutor CLOCK =
      new ScheduledThreadPoolExecutor(1, THREADS);

  static {
    CLOCK.setKeepAliveTime(IDLE_SECONDS, TimeUnit.SECONDS);
    CLOCK.allowCoreThreadTimeOut(true);
  }

  private OwnThreads() {}

  static void schedule(long delayNanos, Runnable task) {
    if (delayNanos <= 0) {
      new Task(WORKERS, task).start();
    } else {
      schedule(delayNanos, task, () -> false);
    }
  }

  /** Waking a worker costs more than a tick does. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure is reported as a worker's would be.
  static void schedule(long delayNanos, Runnable task, BooleanSupplier atOnce) {
    Task onWorker = new Task(WORKERS, task);
    Runnable whenDue =
        () -> {
          try {
            if (!atOnce.getAsBoolean()) {
              onWorker.start();
            }
          } catch (RuntimeException | Error e) {
            Thread clock = Thread.currentThread();
            clock.getUncaughtExceptionHandler().uncaughtException(clock, e);
          }
        };
    CLOCK.schedule(whenDue, delayNanos, TimeUnit.NANOSECONDS);
  }
}
