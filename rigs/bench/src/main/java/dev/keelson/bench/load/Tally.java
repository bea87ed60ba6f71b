package dev.keelson.bench.load;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.hops.Hops;
import dev.keelson.bench.hops.Profile;
import dev.keelson.bench.hops.Trace;
import dev.keelson.bench.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Records one step in one process, from many threads and without locks. Times are nanoTime's. */
final class Tally {
  private static final long SECOND = 1_000_000_000;
  private static final long HIGHEST = 1L << 29;

  private final long start;
  private final long end;
  private final boolean far;
  private final Map<Count, LongAdder> counts = new ConcurrentHashMap<>();
  private final Map<Kind, Histogram> latencies = new ConcurrentHashMap<>();
  private final Map<Kind, Histogram> attempts = new ConcurrentHashMap<>();
  private final List<Map<Kind, Histogram>> timeline = new ArrayList<>();
  private final Set<String> failures = ConcurrentHashMap.newKeySet();

  private final Map<Kind, Profile.Recorder> profiles = new ConcurrentHashMap<>();
  private final Map<String, Calls.Recorder> calls = new ConcurrentHashMap<>();
  private long overloadStart;
  private long overloadEnd;

  Tally(long start, int seconds, boolean far) {
    this.far = far;
    this.start = start;
    end = start + seconds * SECOND;

    for (int second = 0; second < seconds; second++) {
      timeline.add(new ConcurrentHashMap<>());
    }
  }

  /** Call before anything is recorded. */
  void setOverload(int fromSecond, int seconds) {
    overloadStart = start + fromSecond * SECOND;
    overloadEnd = overloadStart + seconds * SECOND;
  }

  boolean isOverloaded(long time) {
    return time - overloadStart >= 0 && time - overloadEnd < 0;
  }

  void add(Count count, long value) {
    counts.computeIfAbsent(count, _ -> new LongAdder()).add(value);
  }

  /** Records a commit that was acknowledged just now. */
  void committed(Kind kind, boolean readsPlan, long scheduled, long computedNanos, int runs) {
    long now = System.nanoTime();
    if (isMeasuring(now) && kind != Kind.REPORT) {
      add(
          switch (kind) {
            case HOT_WRITE -> Count.HOT_WRITES;
            case REVIEW -> Count.REVIEWS;
            default -> Count.COMMITTED;
          },
          1);
      if (isOverloaded(now) && kind != Kind.REVIEW) {
        add(kind == Kind.HOT_WRITE ? Count.OVERLOAD_HOT_WRITES : Count.OVERLOAD_COMMITTED, 1);
      }
      if (far) {
        add(Count.FAR_COMMITTED, 1);
      }
      if (kind == Kind.COUNTER) {
        add(Count.COUNTER_RAISES, 1);
      }
    }
    if (isMeasuring(scheduled)) {
      waited(kind, readsPlan, scheduled, now - computedNanos);
      record(attempts, kind, 2, runs);
    }
  }

  /** Records the trace of a transaction that was acknowledged just now. */
  void traced(Kind kind, long scheduled, Trace trace, long computedNanos) {
    if (isMeasuring(scheduled)) {
      trace.end(System.nanoTime(), computedNanos);
      profiles.computeIfAbsent(far ? kind.far() : kind, _ -> new Profile.Recorder()).add(trace);
    }
  }

  /** Where the requests of these workstations are noted. */
  Calls.Recorder callsOf(String who) {
    return calls.computeIfAbsent(who, _ -> new Calls.Recorder(start, end));
  }

  /** Records what a transaction that was acknowledged just now has read. */
  void read(Kind kind, long bytes, long bytesUncached, long bytesNeeded) {
    if ((kind == Kind.READ || kind == Kind.UPDATE || kind == Kind.COUNTER)
        && isMeasuring(System.nanoTime())) {
      add(Count.BYTES_READ, bytes);
      add(Count.BYTES_UNCACHED, bytesUncached);
      add(Count.BYTES_NEEDED, bytesNeeded);
    }
  }

  /** Records how long a transaction kept the next one from its lane. */
  void heldLane(Kind kind, long nanos) {
    if (kind != Kind.REVIEW && kind != Kind.REPORT && !far) {
      add(kind == Kind.HOT_WRITE ? Count.HOT_LANE_TURNS : Count.LANE_TURNS, 1);
      add(kind == Kind.HOT_WRITE ? Count.HOT_LANE_MICROS : Count.LANE_MICROS, nanos / 1000);
    }
  }

  void readPlan(Kind kind, PlanLosses losses) {
    if (kind == Kind.UPDATE && losses.readPlan() && isMeasuring(System.nanoTime())) {
      add(Count.PLAN_READERS, 1);
      add(Count.PLAN_LOSSES, losses.count());
    }
  }

  void failed(Kind kind, boolean readsPlan, long scheduled, StoreException failure) {
    long now = System.nanoTime();
    if (now - start >= 0) {
      add(failure.isInDoubt() ? Count.IN_DOUBT : Count.REFUSED, 1);
      if (failures.size() < Evidence.EXAMPLES) {
        failures.add(String.valueOf(failure.getMessage()));
      }
    }
    if (isMeasuring(scheduled)) {
      waited(kind, readsPlan, scheduled, now);
      recordWait(Kind.FAILED, scheduled, now);
    }
  }

  /** Records an arrival that will never be run, with the time that it has waited so far. */
  void unserved(Kind kind, boolean readsPlan, long scheduled) {
    add(Count.UNSERVED, 1);
    if (isMeasuring(scheduled)) {
      waited(kind, readsPlan, scheduled, System.nanoTime());
    }
  }

  /** Call once all transactions have ended. */
  Result result(Evidence evidence) {
    Map<Count, Long> totals = new TreeMap<>();
    counts.forEach((count, sum) -> totals.put(count, sum.sum()));
    var hops = new Hops(new TreeMap<>(), new TreeMap<>());
    profiles.forEach(
        (kind, traces) ->
            hops.profiles().put(kind.name().toLowerCase(Locale.ROOT), traces.profile()));
    calls.forEach((who, made) -> hops.calls().put(who, made.calls()));
    var live =
        new Result(totals, latencies, attempts, timeline, List.copyOf(failures), evidence, hops);
    return Result.merge(List.of(live));
  }

  boolean isMeasuring(long time) {
    return time - start >= 0 && time - end < 0;
  }

  private void waited(Kind kind, boolean readsPlan, long scheduled, long until) {
    long micros = recordWait(kind, scheduled, until);
    if (kind == Kind.UPDATE) {
      record(latencies, readsPlan ? Kind.UPDATE_WITH_PLAN : Kind.UPDATE_WITHOUT_PLAN, 2, micros);
    }

    if (micros > Kind.STARVED_MICROS && kind != Kind.REPORT) {
      add(Count.STARVED, 1);
    }
  }

  private long recordWait(Kind kind, long scheduled, long until) {
    long micros = Math.clamp((until - scheduled) / 1000, 0, HIGHEST);
    record(latencies, kind, 2, micros);
    record(timeline.get((int) ((scheduled - start) / SECOND)), kind, 1, micros);
    return micros;
  }

  private void record(Map<Kind, Histogram> histograms, Kind near, int digits, long value) {
    Kind kind = far ? near.far() : near;
    Histogram histogram = histograms.get(kind);
    if (histogram == null) {
      histogram = histograms.computeIfAbsent(kind, _ -> new AtomicHistogram(HIGHEST, digits));
    }
    histogram.recordValue(value);
  }
}
