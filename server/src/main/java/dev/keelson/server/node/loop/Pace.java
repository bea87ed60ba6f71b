package dev.keelson.server.node.loop;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out something whose cost hardly depends on how much it does, such as a wake-up or an
 * fsync, so that under load work gathers for it. After a quiet spell a few may come at once.
 *
 * <p>One thread waits. Any thread may hurry it, which shortens the interval for a moment.
 */
public final class Pace {
  /** Long enough for a commit's two durable rounds, where the pace is what they wait for. */
  private static final long HURRY_NANOS = 4_000_000;

  private final long relaxedNanos;
  private final long hurriedNanos;
  private final int burst;
  private volatile long hurriedUntilNanos = System.nanoTime();
  private volatile @Nullable Thread sleeper;

  /** When the last turn was, or would have been had every turn of a burst waited. */
  private long lastNanos = System.nanoTime();

  public Pace(long relaxedMicros, long hurriedMicros, int burst) {
    this.relaxedNanos = 1000 * relaxedMicros;
    this.hurriedNanos = 1000 * hurriedMicros;
    this.burst = burst;
  }

  public void hurry() {
    hurriedUntilNanos = System.nanoTime() + HURRY_NANOS;
    LockSupport.unpark(sleeper);
  }

  /** Sleeps until the next turn, if that has not come. */
  public void await() {
    long now = System.nanoTime();
    long interval = intervalAt(now);
    if (now - lastNanos >= interval) {
      lastNanos += Math.max(interval, now - lastNanos - burst * relaxedNanos);
      return;
    }
    sleeper = Thread.currentThread();
    while (now - lastNanos < intervalAt(now) && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(lastNanos + intervalAt(now) - now);
      now = System.nanoTime();
    }
    sleeper = null;
    lastNanos = now;
  }

  private long intervalAt(long now) {
    return hurriedUntilNanos - now > 0 ? hurriedNanos : relaxedNanos;
  }
}
