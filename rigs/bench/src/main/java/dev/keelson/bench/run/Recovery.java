package dev.keelson.bench.run;

import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Compares the seconds after a fault with those before it. */
final class Recovery {
  /** A store has this long to work round a fault. */
  static final int GRACE_SECONDS = 5;

  /** A run has recovered once it has had this many good seconds in a row. */
  private static final int STEADY_SECONDS = 3;

  private final List<Map<Kind, Histogram>> timeline;
  private final int faultSecond;
  private final Map<Kind, Histogram> before;

  Recovery(List<Map<Kind, Histogram>> timeline, int faultSecond) {
    this.timeline = timeline;
    this.faultSecond = faultSecond;
    // The fault also strikes what was under way, which began in the last second before it.
    before = sum(0, faultSecond > 1 ? faultSecond - 1 : faultSecond);
  }

  Map<Kind, Histogram> before() {
    return before;
  }

  /** The latencies after the grace: while the fault lasts if it still does, else to the end. */
  Map<Kind, Histogram> after(long faultSeconds) {
    return sum(
        faultSecond + GRACE_SECONDS,
        faultSeconds > GRACE_SECONDS ? faultSecond + faultSeconds : timeline.size());
  }

  /** The seconds from this one until three in a row are not bad, if that came. */
  OptionalInt secondsUntilSteady(int start, IntPredicate isBad) {
    int from = start;
    for (int second = start; second < from + STEADY_SECONDS && second < timeline.size(); second++) {
      from = isBad.test(second) ? second + 1 : from;
    }
    return from < timeline.size() ? OptionalInt.of(from - start) : OptionalInt.empty();
  }

  long abnormalSeconds() {
    return IntStream.range(faultSecond, timeline.size()).filter(this::isAbnormal).count();
  }

  /**
   * Whether anything failed, or over 1% of all transactions or over half of one kind took more than
   * twice their kind's p99 before the fault. A second has too few of some kinds for a p99 of each.
   */
  boolean isAbnormal(int second) {
    Map<Kind, Histogram> waits = timeline.get(second);
    long all = 0;
    long slow = 0;
    for (Kind kind : Verdicts.JUDGED) {
      if (waits.get(kind) instanceof Histogram now && before.get(kind) instanceof Histogram usual) {
        long within = now.getCountBetweenValues(0, 2 * usual.getValueAtPercentile(99));
        if (2 * within < now.getTotalCount()) {
          return true;
        }
        all += now.getTotalCount();
        slow += now.getTotalCount() - within;
      }
    }
    return waits.containsKey(Kind.FAILED) || 100 * slow > all;
  }

  private Map<Kind, Histogram> sum(int from, long to) {
    Map<Kind, Histogram> sums = new TreeMap<>();
    timeline.stream().limit(to).skip(from).forEach(second -> Result.add(sums, second));
    return sums;
  }
}
