package dev.keelson.bench.load;

import dev.keelson.bench.hops.Hops;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * What one step measured, in one process or merged over many.
 *
 * @param latencies in microseconds, of the transactions that were scheduled while measuring
 * @param attempts runs of the body, of the same transactions
 * @param timeline coarser latencies, by the second in which transactions were scheduled
 * @param failures a few examples of refusals and doubts
 */
public record Result(
    Map<Count, Long> counts,
    Map<Kind, Histogram> latencies,
    Map<Kind, Histogram> attempts,
    List<Map<Kind, Histogram>> timeline,
    List<String> failures,
    Evidence evidence,
    Hops hops) {

  /** A result without traces. */
  public Result(
      Map<Count, Long> counts,
      Map<Kind, Histogram> latencies,
      Map<Kind, Histogram> attempts,
      List<Map<Kind, Histogram>> timeline,
      List<String> failures,
      Evidence evidence) {
    this(counts, latencies, attempts, timeline, failures, evidence, Hops.NONE);
  }

  /** The sum of results of the same step. */
  public static Result merge(Iterable<Result> results) {
    Map<Count, Long> counts = new TreeMap<>();
    Map<Kind, Histogram> latencies = new TreeMap<>();
    Map<Kind, Histogram> attempts = new TreeMap<>();
    List<Map<Kind, Histogram>> timeline = new ArrayList<>();
    Set<String> failures = new TreeSet<>();
    Evidence evidence = Evidence.NONE;
    Hops hops = Hops.NONE;
    for (Result result : results) {
      result.counts.forEach((count, value) -> counts.merge(count, value, Long::sum));
      add(latencies, result.latencies);
      add(attempts, result.attempts);
      for (int second = 0; second < result.timeline.size(); second++) {
        if (second == timeline.size()) {
          timeline.add(new TreeMap<>());
        }
        add(timeline.get(second), result.timeline.get(second));
      }
      failures.addAll(result.failures);
      evidence = evidence.plus(result.evidence);
      hops = hops.plus(result.hops);
    }
    List<String> examples = failures.stream().limit(Evidence.EXAMPLES).toList();
    return new Result(counts, latencies, attempts, timeline, examples, evidence, hops);
  }

  public Result with(Count count, long value) {
    Map<Count, Long> all = new TreeMap<>(counts);
    all.put(count, value);
    return new Result(all, latencies, attempts, timeline, failures, evidence, hops);
  }

  public long count(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  /** The limits that were missed, in words; empty if they all held. */
  public List<String> missedLimits(boolean farReads) {
    List<String> missed = new ArrayList<>(slowKinds(latencies, farReads));
    missed.addAll(uncarried());
    return missed;
  }

  /** What starved or did not commit, in words. */
  public List<String> uncarried() {
    return nonZero(Count.STARVED, Count.REFUSED, Count.IN_DOUBT, Count.UNSERVED);
  }

  /** Those of the counts that are above 0, in words. */
  public List<String> nonZero(Count... some) {
    return Stream.of(some)
        .filter(count -> count(count) > 0)
        .map(count -> count(count) + " " + words(count))
        .toList();
  }

  public double meanMillis(Count micros, Count times) {
    return count(micros) / 1e3 / Math.max(1, count(times));
  }

  /** The kinds whose 99th percentile is over its limit, in words. */
  public static List<String> slowKinds(Map<Kind, Histogram> latencies, boolean farReads) {
    return latencies.entrySet().stream()
        .filter(
            kind -> kind.getValue().getValueAtPercentile(99) >= kind.getKey().limitMicros(farReads))
        .map(kind -> words(kind.getKey()) + " p99")
        .toList();
  }

  /** A percentile of one kind's latencies; 0 if there were none. */
  public static double millis(Map<Kind, Histogram> latencies, Kind kind, double percentile) {
    Histogram histogram = latencies.get(kind);
    return histogram == null ? 0 : histogram.getValueAtPercentile(percentile) / 1e3;
  }

  /** Adds each histogram that holds something to the sum of its kind. */
  public static void add(Map<Kind, Histogram> sums, Map<Kind, Histogram> more) {
    more.forEach(
        (kind, histogram) -> {
          if (histogram.getTotalCount() > 0) {
            sums.computeIfAbsent(kind, _ -> new Histogram(histogram)).add(histogram);
          }
        });
  }

  /** A kind's or a count's name, for people. */
  public static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
