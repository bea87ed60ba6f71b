package dev.keelson.server.support;

import dev.keelson.protocol.NodeStatus.Histogram;
import java.util.Arrays;
import java.util.List;

/** One agent's latencies. Only it writes them. Any may read them, a moment out of date. */
@SuppressWarnings("EnumOrdinal") // Rows are indexed by it, and never stored or sent.
final class Histograms {
  private static final long[] BOUNDS = Histogram.BOUNDS_MICROS.stream().mapToLong(b -> b).toArray();

  private final long[][] counts = new long[Latency.values().length][BOUNDS.length + 1];
  private final long[] sums = new long[counts.length];

  void add(Latency latency, long micros) {
    int bucket = 0;
    while (bucket < BOUNDS.length && micros > BOUNDS[bucket]) {
      bucket++;
    }
    counts[latency.ordinal()][bucket]++;
    sums[latency.ordinal()] += micros;
  }

  static List<Histogram> totals(List<Histograms> agents) {
    return Arrays.stream(Latency.values()).map(latency -> total(latency, agents)).toList();
  }

  private static Histogram total(Latency latency, List<Histograms> agents) {
    long[] total = new long[BOUNDS.length + 1];
    long sum = 0;
    for (Histograms agent : agents) {
      Arrays.setAll(total, bucket -> total[bucket] + agent.counts[latency.ordinal()][bucket]);
      sum += agent.sums[latency.ordinal()];
    }
    return new Histogram(latency.key(), Arrays.stream(total).boxed().toList(), sum);
  }
}
