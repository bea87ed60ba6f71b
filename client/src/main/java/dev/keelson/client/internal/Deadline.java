package dev.keelson.client.internal;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** When an operation stops waiting for the cluster. All of its steps share one. */
final class Deadline {
  private final Platform platform;
  private final long timeoutNanos;
  private long endNanos;

  Deadline(Platform platform, long timeoutNanos) {
    this.platform = platform;
    this.timeoutNanos = timeoutNanos;
    this.endNanos = platform.nanoTime() + timeoutNanos;
  }

  long timeoutNanos() {
    return timeoutNanos;
  }

  long endNanos() {
    return endNanos;
  }

  long remainingNanos() {
    return endNanos - platform.nanoTime();
  }

  /** Runs the application's own code, whose time does not count. */
  <T extends @Nullable Object> T excluding(Supplier<T> body) {
    long remaining = remainingNanos();
    try {
      return body.get();
    } finally {
      endNanos = platform.nanoTime() + remaining;
    }
  }
}
