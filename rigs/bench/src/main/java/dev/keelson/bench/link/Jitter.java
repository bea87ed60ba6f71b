package dev.keelson.bench.link;

import java.util.SplittableRandom;

/**
 * The uneven delay of all that goes to one node, or of all that comes from it. A round trip over
 * two of these has the given median, and a p99 of six times that.
 *
 * <p>The delay is log-normal, and is drawn anew every three round trips. Nothing overtakes what a
 * slower period still holds, whether or not anything was sent then. So the delay depends on the
 * time alone, and an idle probe meets the same one as a busy connection.
 */
final class Jitter {
  // In round trips. The median and sigma are fitted to the round trip's percentiles: JitterTest.
  private static final double PERIOD = 3;
  private static final double MEDIAN = 0.3642;
  private static final double SIGMA = 0.971;
  private static final double LONGEST = 16;

  /** The delays repeat after so many periods: ten minutes at 3 ms. */
  static final int PERIODS = 1 << 16;

  private final long originNanos;
  private final long periodNanos;
  private final float[] delayNanos = new float[PERIODS];

  /** For each period, how long after its start all of the earlier periods' bytes have arrived. */
  private final float[] clearNanos = new float[PERIODS];

  Jitter(long roundTripNanos, long originNanos, SplittableRandom random) {
    this.originNanos = originNanos;
    periodNanos = (long) (PERIOD * roundTripNanos);
    for (int period = 0; period < PERIODS; period++) {
      double roundTrips = Math.min(LONGEST, MEDIAN * Math.exp(SIGMA * random.nextGaussian()));
      delayNanos[period] = (float) (roundTrips * roundTripNanos);
    }
    // Twice, since the last periods reach into the first.
    for (int period = 0; period < 2 * PERIODS; period++) {
      int before = period % PERIODS;
      clearNanos[(period + 1) % PERIODS] =
          Math.max(delayNanos[before], clearNanos[before] - (float) periodNanos);
    }
  }

  /** When bytes that leave at this time arrive. */
  long arrival(long departureNanos) {
    long age = departureNanos - originNanos;
    int period = (int) (age / periodNanos % PERIODS);
    return departureNanos
        + Math.max((long) delayNanos[period], (long) clearNanos[period] - age % periodNanos);
  }
}
