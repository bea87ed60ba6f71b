package dev.keelson.bench.run;

import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The marks other than the limits that a run can be held to. Each says what missed, in words. */
final class Verdicts {
  /** The kinds that have a limit. */
  static final List<Kind> JUDGED =
      List.of(Kind.READ, Kind.UPDATE, Kind.HOT_WRITE, Kind.REVIEW, Kind.COUNTER);

  static final String NO_BACKLOG = "p99 under 100 ms for reads and 250 for updates, no wait of 2 s";
  static final String KEEPING_UP = "a mean under 30 ms, 40 for the deck plan, and nobody behind";
  static final String NEAR_FLOOR = "p99 within 1.5 times the floor's, and twice for the deck plan";

  private Verdicts() {}

  /** The lesser mark, for realistic traffic on a slow, uneven network. */
  static List<String> backlog(Result result) {
    List<String> missed = missed(result, kind -> kind == Kind.READ ? 100 : 250);
    if (JUDGED.stream().anyMatch(kind -> Result.millis(result.latencies(), kind, 100) > 2000)) {
      missed.add("a wait over 2 s");
    }
    return missed;
  }

  /** Whether workstations that run one transaction at a time get through their work. */
  static List<String> fallingBehind(Result result) {
    List<String> missed = new ArrayList<>();
    if (result.meanMillis(Count.LANE_MICROS, Count.LANE_TURNS) >= 30) {
      missed.add("a transaction's mean");
    }
    if (result.meanMillis(Count.HOT_LANE_MICROS, Count.HOT_LANE_TURNS) >= 40) {
      missed.add("the deck plan's mean");
    }
    missed.addAll(result.nonZero(Count.WORKSTATIONS_BEHIND, Count.HOT_WRITERS_BEHIND));
    missed.addAll(result.uncarried());
    return missed;
  }

  /** The limits, raised where the floor itself comes near them. */
  static List<String> aboveFloor(Measurement run, Outcome floor) {
    Map<String, Double> figures = floor.figures();
    return missed(
        run.result(),
        kind ->
            Math.max(
                kind.limitMicros(run.hasFarReads()) / 1e3,
                (kind == Kind.HOT_WRITE ? 2 : 1.5)
                    * figures.getOrDefault(kind.name().toLowerCase(Locale.ROOT) + "_p99_ms", 0.0)));
  }

  private static List<String> missed(Result result, ToDoubleFunction<Kind> p99LimitMillis) {
    List<String> missed = new ArrayList<>();
    for (Kind kind : JUDGED) {
      if (Result.millis(result.latencies(), kind, 99) >= p99LimitMillis.applyAsDouble(kind)) {
        missed.add(Result.words(kind) + " p99");
      }
    }
    missed.addAll(result.uncarried());
    return missed;
  }
}
