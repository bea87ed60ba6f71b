package dev.keelson.simulation.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The delays of the benchmark's {@code --round-trip-ms} with {@code --jitter}: a round trip's p99
 * is six times its median. All that goes to one node shares a delay, and so does all that it sends
 * to workstations. Each is log-normal, and is drawn anew every three round trips.
 */
final class UnevenDelays {
  private static final int PERIOD_ROUND_TRIPS = 3;
  private static final double MEDIAN_ROUND_TRIPS = 0.3642;
  private static final double SIGMA = 0.971;
  private static final double LONGEST_ROUND_TRIPS = 16;

  private final class Line {
    private long periodEndMicros = world.nowMicros();
    private long delayMicros;

    /** When all of the earlier periods' bytes have arrived. Nothing overtakes those. */
    private long clearMicros;

    long micros() {
      while (periodEndMicros <= world.nowMicros()) {
        clearMicros = Math.max(clearMicros, periodEndMicros + delayMicros);
        double roundTrips = MEDIAN_ROUND_TRIPS * Math.exp(SIGMA * world.random().nextGaussian());
        delayMicros = (long) (Math.min(roundTrips, LONGEST_ROUND_TRIPS) * roundTripMicros);
        periodEndMicros += PERIOD_ROUND_TRIPS * roundTripMicros;
      }
      return Math.max(delayMicros, clearMicros - world.nowMicros());
    }
  }

  private final World world;
  private final int nodes;
  private final long roundTripMicros;

  /** By the node that receives, or by minus the one that sends. */
  private final Int2ObjectOpenHashMap<Line> lines = new Int2ObjectOpenHashMap<>();

  UnevenDelays(World world, int nodes, long roundTripMicros) {
    this.world = world;
    this.nodes = nodes;
    this.roundTripMicros = roundTripMicros;
  }

  long micros(int from, int to) {
    return lines.computeIfAbsent(to <= nodes ? to : -from, _ -> new Line()).micros();
  }
}
