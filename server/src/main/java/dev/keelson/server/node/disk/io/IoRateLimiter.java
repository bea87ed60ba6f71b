package dev.keelson.server.node.disk.io;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spreads bulk disk work over time. At full speed it fills the device's queue, and the log's syncs
 * then take tens of milliseconds.
 */
public final class IoRateLimiter {
  /** More than a disk can do. */
  public static final int FULL_HASTE = 12;

  private static final double CALM_NANOS_PER_BYTE = 10; // 100 MB a second

  private final double nanosPerByte;
  private final BooleanSupplier isLifted;
  private long lastNanos = System.nanoTime();

  /** Each degree of haste makes the work half as fast again. */
  public IoRateLimiter(int haste) {
    this(haste, () -> false);
  }

  /** The same, but it never rests while the supplier says so. */
  public IoRateLimiter(int haste, BooleanSupplier isLifted) {
    this.isLifted = isLifted;
    nanosPerByte = CALM_NANOS_PER_BYTE / Math.pow(1.5, haste);
  }

  public boolean isLifted() {
    return isLifted.getAsBoolean();
  }

  /** Notes work done, and rests if it is ahead. */
  public void after(int doneBytes) {
    if (!isLifted()) {
      LockSupport.parkNanos(lastNanos + (long) (doneBytes * nanosPerByte) - System.nanoTime());
    }
    lastNanos = System.nanoTime();
  }
}
