package dev.keelson.server.support;

import static dev.keelson.server.limits.ClockLimits.LEAP_MILLIS;

import dev.keelson.server.host.Host;

/**
 * Time that passes steadily, from 0. It is the monotonic clock's, but a leap of that counts only as
 * far as the time of day confirms it. So neither clock alone can move it ahead.
 */
public final class SteadyClock {
  /** The time of day gains no more than this part of a pause on the monotonic clock. */
  private static final long DRIFT_DIVISOR = 8;

  private final Host host;
  private long millis;
  private long lastMonotonicMillis;
  private long lastWallMillis;

  SteadyClock(Host host) {
    this.host = host;
    lastMonotonicMillis = host.nowMicros() / 1000;
    lastWallMillis = host.wallMillis();
  }

  public long millis() {
    tick();
    return millis;
  }

  /** Called often, so that only a pause or a leap is a long interval. */
  public void tick() {
    long monotonic = host.nowMicros() / 1000;
    long wall = host.wallMillis();
    long passed = monotonic - lastMonotonicMillis;
    long wallPassed = wall - lastWallMillis;
    if (passed <= LEAP_MILLIS) {
      millis += passed;
    } else if (wallPassed <= passed + passed / DRIFT_DIVISOR + LEAP_MILLIS) {
      // A time of day that has gained more was set, and confirms nothing.
      millis += Math.clamp(wallPassed + 1, 0, passed);
    }
    lastMonotonicMillis = monotonic;
    lastWallMillis = wall;
  }
}
