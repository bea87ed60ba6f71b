package dev.keelson.records;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Times contestants in turn, so that whatever else the machine does hits them alike. */
final class Race {
  /** Results go here, so that the compiler cannot leave out the work. */
  private static final @Nullable Object[] SINK = new Object[16];

  private Race() {}

  /**
   * Each contestant's median over the later half of the rounds. It is given the round's number, and
   * returns its time.
   */
  static double[] medians(int rounds, IntToDoubleFunction... contestants) {
    double[][] times = new double[contestants.length][rounds];
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < contestants.length; i++) {
        times[i][round] = contestants[i].applyAsDouble(round);
      }
    }
    return Arrays.stream(times)
        .mapToDouble(all -> Arrays.stream(all, rounds / 2, rounds).sorted().toArray()[rounds / 4])
        .toArray();
  }

  /** The same as {@link #nanosEach}, once the processor's caches hold what the steps use. */
  static double warm(int steps, IntFunction<@Nullable Object> step) {
    nanosEach(steps, step);
    return nanosEach(steps, step);
  }

  /** The mean nanoseconds of a step. */
  static double nanosEach(int steps, IntFunction<@Nullable Object> step) {
    @Nullable Object[] results = SINK.clone();
    long start = System.nanoTime();
    for (int i = 0; i < steps; i++) {
      results[i & 15] = step.apply(i);
    }
    long nanos = System.nanoTime() - start;
    SINK[0] = results[steps & 15];
    return (double) nanos / steps;
  }
}
