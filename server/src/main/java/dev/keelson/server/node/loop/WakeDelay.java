package dev.keelson.server.node.loop;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how late the machine wakes a thread that does nothing but sleep. Unlike an agent's lag,
 * that does not grow with the node's own work while it has cores to spare.
 */
public final class WakeDelay implements AutoCloseable {
  private static final long SLEEP_NANOS = 10_000_000;

  private final Thread sleeper;
  private long lateNanos;
  private int wakes;

  public WakeDelay(ThreadFactory threads) {
    sleeper = threads.newThread(this::sleepOften);
    sleeper.start();
  }

  /** The mean since the last call. */
  public synchronized long takeMicros() {
    long micros = lateNanos / Math.max(1, wakes) / 1000;
    lateNanos = 0;
    wakes = 0;
    return micros;
  }

  @Override
  public void close() {
    sleeper.interrupt();
    Threads.joinUninterruptibly(sleeper);
  }

  private void sleepOften() {
    while (!Thread.currentThread().isInterrupted()) {
      long dueNanos = System.nanoTime() + SLEEP_NANOS;
      LockSupport.parkNanos(SLEEP_NANOS);
      note(Math.max(0, System.nanoTime() - dueNanos));
    }
  }

  private synchronized void note(long nanos) {
    lateNanos += nanos;
    wakes++;
  }
}
