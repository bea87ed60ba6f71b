package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;

/**
 * Runs the session's periodic work, under the client's lock, which also guards it. An idle client
 * rests until its next heartbeat or call, and a timer that was lost is set again.
 */
final class Ticker {
  /** A timer that is this late may have been lost. */
  static final long OVERDUE_NANOS = 500_000_000;

  /** Is called under the lock. */
  interface Work {
    void tick();

    /** Whether the next tick is sure to take little time. */
    boolean isBrief();

    /** Passes over the ticks that would have nothing to do, and returns how many. */
    int skipIdleTicks();
  }

  private final Platform platform;
  private final ClientLock lock;
  private final ConnectionGuard guard;
  private final Work work;
  private volatile long lastTick;
  private volatile long tickDueNanos;
  private boolean resting;

  Ticker(Platform platform, ClientLock lock, ConnectionGuard guard, Work work) {
    this.platform = platform;
    this.lock = lock;
    this.guard = guard;
    this.work = work;
  }

  void start() {
    scheduleTick(0);
    platform.supervise(this::reviveTicks);
  }

  /** Ends a rest. */
  void wake() {
    if (resting) {
      scheduleTick(0);
    }
  }

  /** Sets the next tick, in place of any other. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes.
  private void scheduleTick(int skipped) {
    long number = ++lastTick;
    resting = skipped > 0;
    long delayNanos = (1 + skipped) * Liveness.TICK_NANOS;
    tickDueNanos = platform.nanoTime() + delayNanos;
    Runnable tick = () -> guard.runInOrder(() -> onTimer(number));
    platform.schedule(delayNanos, tick, () -> runIfBrief(tick));
  }

  /** Repeats a tick that is overdue, and tells whether to look again. Needs no lock. */
  private boolean reviveTicks() {
    long number = lastTick;
    if (platform.nanoTime() - tickDueNanos > OVERDUE_NANOS) {
      platform.schedule(0, () -> guard.runInOrder(() -> onTimer(number)));
    }
    return !guard.isClosed();
  }

  /** All clients share the timer's thread, so a tick that may take long goes to another. */
  private boolean runIfBrief(Runnable tick) {
    try (var held = lock.tryAcquire()) {
      boolean isBrief = held != null && work.isBrief();
      if (isBrief) {
        tick.run();
      }
      return isBrief;
    }
  }

  private void onTimer(long number) {
    if (guard.isClosed() || number != lastTick) {
      return;
    }
    resting = false;
    try {
      work.tick();
    } finally {
      scheduleTick(work.skipIdleTicks());
    }
  }
}
