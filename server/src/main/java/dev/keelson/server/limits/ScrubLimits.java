package dev.keelson.server.limits;

/**
 * The pace of the store's scrub, and of the history's. Each reads 8 MB a second and then rests nine
 * times as long, so a pass over 100 GB starts every day and a half.
 */
public final class ScrubLimits {
  /** From a node's start to its first pass. */
  public static final long FIRST_REST_MICROS = 10_000_000;

  /** A scrub pauses after this much reading. */
  public static final long SLICE_BYTES = 1 << 20;

  /** The pause after an error that may pass. */
  public static final long RETRY_MICROS = 5_000_000;

  /** Bytes that have given an I/O error for this long count as lost. */
  public static final long IO_ERROR_GRACE_MICROS = 60_000_000;

  /** How often a scrub tries one place, which is enough to outlast that grace. */
  public static final long MAX_TRIES = IO_ERROR_GRACE_MICROS / RETRY_MICROS + 2;

  private static final long BYTES_PER_MICRO = 8;
  private static final int REST_FACTOR = 9;
  private static final long MIN_REST_MICROS = 60_000_000;

  private ScrubLimits() {}

  /** The pause after reading so much. */
  public static long pauseMicros(long bytes) {
    return bytes / BYTES_PER_MICRO;
  }

  /** The rest after a pass that read so much. */
  public static long restMicros(long bytes) {
    return Math.max(MIN_REST_MICROS, REST_FACTOR * pauseMicros(bytes));
  }
}
