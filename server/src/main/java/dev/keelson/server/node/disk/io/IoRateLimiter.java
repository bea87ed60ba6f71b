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

  private static final double CALM_BYTES_PER_SECOND = 100e6;

  /** The share of the time for which work that yields may keep the disk, without haste. */
  private static final double YIELDING_SHARE = 1.0 / 8;

  /** A step that took longer met a pause, which is no reason to rest for seconds. */
  private static final long SLOWEST_NANOS = 50_000_000;

  private final double nanosPerByte;
  private final double diskShare;
  private final BooleanSupplier isLifted;
  private long lastNanos = System.nanoTime();

  /** Each degree of haste makes the work half as fast again. */
  public IoRateLimiter(int haste) {
    this(haste, () -> false);
  }

  /** The same, but it never rests while the supplier says so. */
  public IoRateLimiter(int haste, BooleanSupplier isLifted) {
    this(CALM_BYTES_PER_SECOND, 1, haste, isLifted);
  }

  private IoRateLimiter(
      double bytesPerSecond, double diskShare, double haste, BooleanSupplier isLifted) {
    this.isLifted = isLifted;
    this.diskShare = diskShare * Math.pow(1.5, haste);
    nanosPerByte = 1e9 / bytesPerSecond / Math.pow(1.5, haste);
  }

  /**
   * For work that can wait. It falls below its rate when the disk is slow to take each step, as one
   * is that others keep busy, or that has used up what it allows in a burst.
   */
  public static IoRateLimiter yielding(
      double bytesPerSecond, double haste, BooleanSupplier isLifted) {
    return new IoRateLimiter(bytesPerSecond, YIELDING_SHARE, haste, isLifted);
  }

  public boolean isLifted() {
    return isLifted.getAsBoolean();
  }

  /** Notes work done, and how long the disk took over it. Rests if it is ahead. */
  public void after(int doneBytes, long diskNanos) {
    if (!isLifted()) {
      LockSupport.parkNanos(lastNanos + stepNanos(doneBytes, diskNanos) - System.nanoTime());
    }
    lastNanos = System.nanoTime();
  }

  /** The least time for such a step, with its rest. */
  long stepNanos(int doneBytes, long diskNanos) {
    return (long)
        Math.max(doneBytes * nanosPerByte, Math.min(diskNanos, SLOWEST_NANOS) / diskShare);
  }
}
