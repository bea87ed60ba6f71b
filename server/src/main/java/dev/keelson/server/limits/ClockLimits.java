package dev.keelson.server.limits;

/** How far clocks may be apart. */
public final class ClockLimits {
  /** Clocks that are this close agree. */
  public static final long TOLERANCE_MILLIS = 500;

  private ClockLimits() {}

  /** Whether two times are close enough to count as the same. */
  public static boolean agree(long millis, long otherMillis) {
    return Math.abs(millis - otherMillis) <= TOLERANCE_MILLIS;
  }
}
