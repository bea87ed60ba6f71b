package dev.keelson.client.internal.session;

import dev.keelson.client.internal.platform.Platform;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** When an operation stops waiting for the cluster. All of its steps share one. */
public final class Deadline {
  private final Platform platform;
  private final long timeoutNanos;
  private long endNanos;
  private long queuedNanos;
  private boolean isPaused;

  public Deadline(Platform platform, long timeoutNanos) {
    this.platform = platform;
    this.timeoutNanos = timeoutNanos;
    this.endNanos = platform.nanoTime() + timeoutNanos;
  }

  public long timeoutNanos() {
    return timeoutNanos;
  }

  public long endNanos() {
    return endNanos;
  }

  public long remainingNanos() {
    return endNanos - platform.nanoTime();
  }

  /** Whether {@link #excluding} is under way. */
  public boolean isPaused() {
    return isPaused;
  }

  /** A deadline for one step, which ends after this time at the latest. */
  public Deadline atMost(long nanos) {
    return remainingNanos() <= nanos ? this : new Deadline(platform, nanos);
  }

  /** Notes a wait for a reservation, which the cluster has answered. */
  public void onQueued(long nanos) {
    queuedNanos += nanos;
  }

  boolean wasMostlyQueued() {
    return queuedNanos > timeoutNanos / 2;
  }

  /** Counts a wait that took place inside the application's code. */
  public void shorten(long nanos) {
    endNanos -= nanos;
  }

  /** Runs the application's own code, whose time does not count. */
  public <T extends @Nullable Object> T excluding(Supplier<T> body) {
    long remaining = remainingNanos();
    boolean wasPaused = isPaused;
    isPaused = true;
    try {
      return body.get();
    } finally {
      isPaused = wasPaused;
      endNanos = platform.nanoTime() + remaining;
    }
  }
}
