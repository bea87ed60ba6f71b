package dev.keelson.bench.load;

import java.util.PriorityQueue;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The random times at which transactions arrive, in order, and at which workstations. Bursts begin
 * independently. Each transaction of a burst is followed by another with a fixed chance.
 */
final class Arrivals {
  /** The mean time between the transactions of a burst. */
  private static final double BURST_GAP_NANOS = 20e6;

  /** The workstation is an index. */
  record Arrival(long nanos, int workstation) {}

  private final PriorityQueue<Arrival> followers =
      new PriorityQueue<>((one, other) -> Long.signum(one.nanos - other.nanos));
  private final LongToDoubleFunction rateAt;
  private final int workstations;
  private final double burst;
  private final RandomGenerator random;
  private long nextBurstNanos;

  /**
   * Starts a schedule.
   *
   * @param rateAt the transactions a second at each time
   * @param burst the mean number of transactions in a burst, 1 for none
   */
  Arrivals(
      long startNanos,
      LongToDoubleFunction rateAt,
      int workstations,
      double burst,
      RandomGenerator random) {
    this.rateAt = rateAt;
    this.workstations = workstations;
    this.burst = burst;
    this.random = random;
    nextBurstNanos = burstAfter(startNanos);
  }

  Arrival next() {
    Arrival next;
    if (followers.peek() instanceof Arrival follower && follower.nanos - nextBurstNanos < 0) {
      next = followers.remove();
    } else {
      next = new Arrival(nextBurstNanos, random.nextInt(workstations));
      nextBurstNanos = burstAfter(nextBurstNanos);
    }
    if (random.nextDouble(burst) >= 1) {
      followers.add(
          new Arrival(
              next.nanos + (long) (random.nextExponential() * BURST_GAP_NANOS), next.workstation));
    }
    return next;
  }

  private long burstAfter(long nanos) {
    return nanos + (long) (random.nextExponential() * 1e9 * burst / rateAt.applyAsDouble(nanos));
  }
}
