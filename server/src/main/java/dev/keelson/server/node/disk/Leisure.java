package dev.keelson.server.node.disk;

import java.util.concurrent.locks.LockSupport;

/**
 * Spreads bulk disk work over time. At full speed it fills the device's queue, and the log's syncs
 * then take tens of milliseconds.
 */
final class Leisure {
  static final int STEP_BYTES = 512 << 10;

  /** 100 MB a second. */
  private static final long STEP_NANOS = 10L * STEP_BYTES;

  private final boolean hurried;
  private long bytes;
  private long nextNanos = System.nanoTime();

  /** Work that is hurried, because more is waiting behind it, never rests. */
  Leisure(boolean hurried) {
    this.hurried = hurried;
  }

  /** Notes work done, and rests if it is ahead. */
  void after(int doneBytes) {
    bytes += doneBytes;
    if (bytes >= STEP_BYTES && !hurried) {
      bytes = 0;
      LockSupport.parkNanos(nextNanos - System.nanoTime());
      nextNanos = System.nanoTime() + STEP_NANOS;
    }
  }
}
