package dev.keelson.bench.run;

import dev.keelson.protocol.NodeStatus.Histogram;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Carries the nodes' histograms among their counters, and reads back where requests waited. */
public final class Waits {
  private static final String PREFIX = "wait.";
  private static final String SUM = ".sum";
  private static final List<Long> BOUNDS = Histogram.BOUNDS_MICROS;

  /** One kind of wait. Percentiles are interpolated within the histogram's buckets. */
  record Wait(long count, double meanMillis, double p50Millis, double p99Millis) {}

  private Waits() {}

  /** Adds a counter for each bucket, and one for the sum. */
  public static void put(Histogram histogram, Map<String, Long> counters) {
    counters.put(PREFIX + histogram.name() + SUM, histogram.sumMicros());
    for (int bucket = 0; bucket < histogram.counts().size(); bucket++) {
      counters.put(key(histogram.name(), bucket), histogram.counts().get(bucket));
    }
  }

  static boolean isBucket(String counter) {
    return counter.startsWith(PREFIX);
  }

  /** By name, the waits that took place. */
  static Map<String, Wait> in(Map<String, Long> counters) {
    Map<String, long[]> histograms = new TreeMap<>();
    counters.forEach(
        (counter, count) -> {
          if (isBucket(counter) && !counter.endsWith(SUM) && count > 0) {
            int dot = counter.lastIndexOf('.');
            long[] counts =
                histograms.computeIfAbsent(
                    counter.substring(PREFIX.length(), dot), _ -> new long[BOUNDS.size() + 1]);
            counts[Integer.parseInt(counter.substring(dot + 1))] = count;
          }
        });
    Map<String, Wait> waits = new TreeMap<>();
    histograms.forEach(
        (name, counts) -> {
          long total = Arrays.stream(counts).sum();
          waits.put(
              name,
              new Wait(
                  total,
                  counters.getOrDefault(PREFIX + name + SUM, 0L) / 1e3 / total,
                  millisAt(counts, 0.5 * total),
                  millisAt(counts, 0.99 * total)));
        });
    return waits;
  }

  private static double millisAt(long[] counts, double rank) {
    double left = rank;
    for (int bucket = 0; bucket < BOUNDS.size(); bucket++) {
      if (left <= (double) counts[bucket]) {
        long low = bucket == 0 ? 0 : BOUNDS.get(bucket - 1);
        return (low + (BOUNDS.get(bucket) - low) * left / counts[bucket]) / 1000;
      }
      left -= counts[bucket];
    }
    return BOUNDS.getLast() / 1000.0;
  }

  private static String key(String name, int bucket) {
    return PREFIX + name + "." + bucket;
  }
}
