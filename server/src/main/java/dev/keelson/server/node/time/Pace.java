package dev.keelson.server.node.time;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces out something whose cost hardly depends on how much it does, such as a wake-up or an
 * fsync, so that under load work gathers for it. After a quiet spell a few may come at once.
 */
public final class Pace {
  private final long intervalNanos;
  private final long burstNanos;
  private long nextNanos = System.nanoTime();

  public Pace(long intervalMicros, int burst) {
    intervalNanos = 1000 * intervalMicros;
    burstNanos = burst * intervalNanos;
  }

  /** Sleeps until the next turn, if that has not come. */
  public void await() {
    long now = System.nanoTime();
    long earlyNanos = nextNanos - now;
    if (earlyNanos > 0) {
      LockSupport.parkNanos(earlyNanos);
      nextNanos = System.nanoTime() + intervalNanos;
    } else {
      nextNanos = now + Math.max(earlyNanos, -burstNanos) + intervalNanos;
    }
  }
}
