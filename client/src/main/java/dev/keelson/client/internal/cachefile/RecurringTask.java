package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.platform.Platform;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Work that runs again a pause after each run, until it is stopped. Its state says when a run is
 * due, so one that an error has ended, or whose timer was never set, is made up for.
 */
final class RecurringTask {
  private final Platform platform;
  private final String threadName;
  private final LongSupplier pauseNanos;
  private final Runnable work;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile long dueNanos;
  private volatile boolean isStopped;

  RecurringTask(Platform platform, String threadName, LongSupplier pauseNanos, Runnable work) {
    this.platform = platform;
    this.threadName = threadName;
    this.pauseNanos = pauseNanos;
    this.work = work;
  }

  /** The first run comes after a pause too. */
  void start() {
    dueNanos = platform.nanoTime() + pauseNanos.getAsLong();
    platform.supervise(this::startIfDue);
    setTimer();
  }

  void stop() {
    isStopped = true;
  }

  private void setTimer() {
    platform.schedule(dueNanos - platform.nanoTime(), this::startIfDue);
  }

  /** Tells whether there is more to come. */
  private boolean startIfDue() {
    if (isDue() && !isRunning.get()) {
      var unused = platform.tryStartPreemptible(threadName, this::runIfDue);
    }
    return !isStopped;
  }

  private boolean isDue() {
    return !isStopped && platform.nanoTime() - dueNanos >= 0;
  }

  private void runIfDue() {
    if (!isDue() || isRunning.getAndSet(true)) {
      return;
    }
    try {
      work.run();
    } finally {
      dueNanos = platform.nanoTime() + pauseNanos.getAsLong();
      isRunning.set(false);
    }
    setTimer();
  }
}
