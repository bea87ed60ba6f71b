package dev.keelson.bench.hops;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * The requests of some workstations, by kind.
 *
 * @param micros from handing each to the socket until its answer was read, if it has one
 */
public record Calls(Map<String, Long> sent, Map<String, Histogram> micros) {
  public static final Calls NONE = new Calls(Map.of(), Map.of());

  private static final long LONGEST_MICROS = 1L << 29;

  /** Takes note, from many threads, of the requests that are sent between two times. */
  public static final class Recorder {
    private final long start;
    private final long end;
    private final Map<String, LongAdder> sent = new ConcurrentHashMap<>();
    private final Map<String, Histogram> micros = new ConcurrentHashMap<>();

    public Recorder(long start, long end) {
      this.start = start;
      this.end = end;
    }

    public void sent(String kind, long nanos) {
      if (covers(nanos)) {
        sent.computeIfAbsent(kind, _ -> new LongAdder()).increment();
      }
    }

    public void answered(String kind, long sentNanos, long nanos) {
      if (covers(sentNanos)) {
        micros
            .computeIfAbsent(kind, _ -> new AtomicHistogram(LONGEST_MICROS, 2))
            .recordValue(Math.min((nanos - sentNanos) / 1000, LONGEST_MICROS));
      }
    }

    public Calls calls() {
      Map<String, Long> counts = new TreeMap<>();
      sent.forEach((kind, count) -> counts.put(kind, count.sum()));
      return NONE.plus(new Calls(counts, micros));
    }

    private boolean covers(long nanos) {
      return nanos - start >= 0 && nanos - end < 0;
    }
  }

  public Calls plus(Calls other) {
    var sum = new Calls(new TreeMap<>(), new TreeMap<>());
    for (Calls calls : List.of(this, other)) {
      calls.sent.forEach((kind, count) -> sum.sent.merge(kind, count, Long::sum));
      calls.micros.forEach(
          (kind, times) -> sum.micros.computeIfAbsent(kind, _ -> new Histogram(2)).add(times));
    }
    return sum;
  }
}
