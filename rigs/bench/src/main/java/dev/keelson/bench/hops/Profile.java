package dev.keelson.bench.hops;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The traces of one kind of transaction, summed in buckets of about the same latency. So it can say
 * where the time of the median transactions went, or that of the slowest, over any number of
 * processes.
 *
 * @param buckets by rising latency: the count, then each phase's nanoseconds, then each one's times
 */
@SuppressWarnings("EnumOrdinal") // As in Trace.
public record Profile(Map<Integer, List<Long>> buckets) {
  private static final int BUCKETS_A_DOUBLING = 16;
  private static final int WIDTH = 1 + 2 * Trace.PHASES;

  /** Takes traces from many threads. */
  public static final class Recorder {
    private final Map<Integer, AtomicLongArray> buckets = new ConcurrentHashMap<>();

    public void add(Trace trace) {
      int bucket =
          (int) (Math.log1p((double) trace.totalNanos()) / Math.log(2) * BUCKETS_A_DOUBLING);
      AtomicLongArray sums = buckets.computeIfAbsent(bucket, _ -> new AtomicLongArray(WIDTH));
      sums.incrementAndGet(0);
      for (int phase = 0; phase < Trace.PHASES; phase++) {
        if (trace.nanos[phase] != 0 || trace.times[phase] != 0) {
          sums.addAndGet(1 + phase, trace.nanos[phase]);
          sums.addAndGet(1 + Trace.PHASES + phase, trace.times[phase]);
        }
      }
    }

    public Profile profile() {
      Map<Integer, List<Long>> copy = new TreeMap<>();
      buckets.forEach(
          (bucket, sums) ->
              copy.put(bucket, IntStream.range(0, WIDTH).mapToObj(sums::get).toList()));
      return new Profile(copy);
    }
  }

  /** The average transaction among some. */
  public static final class Average {
    private final double[] sums = new double[WIDTH];

    public double millis(Phase phase) {
      return sums[1 + phase.ordinal()] / sums[0] / 1e6;
    }

    /** How often it entered that phase. */
    public double times(Phase phase) {
      return sums[1 + Trace.PHASES + phase.ordinal()] / sums[0];
    }

    public double totalMillis() {
      return Stream.of(Phase.values()).mapToDouble(this::millis).sum();
    }
  }

  public Profile plus(Profile other) {
    Map<Integer, List<Long>> sum = new TreeMap<>(buckets);
    other.buckets.forEach(
        (bucket, more) ->
            sum.merge(
                bucket,
                more,
                (one, two) ->
                    IntStream.range(0, WIDTH).mapToObj(i -> one.get(i) + two.get(i)).toList()));
    return new Profile(sum);
  }

  /** Averages those between two percentiles of latency. A bucket on the edge counts in part. */
  public Average between(double fromPercentile, double toPercentile) {
    long count = buckets.values().stream().mapToLong(List::getFirst).sum();
    double from = count * fromPercentile / 100;
    double to = count * toPercentile / 100;
    var average = new Average();
    long rank = 0;
    for (List<Long> bucket : new TreeMap<>(buckets).values()) {
      long size = bucket.getFirst();
      double share =
          Math.max(0, Math.min(to, (double) (rank + size)) - Math.max(from, (double) rank)) / size;
      for (int i = 0; i < WIDTH; i++) {
        average.sums[i] += share * bucket.get(i);
      }
      rank += size;
    }
    return average;
  }
}
