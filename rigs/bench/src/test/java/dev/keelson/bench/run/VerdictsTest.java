package dev.keelson.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Workload;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class VerdictsTest {
  @Test
  void aBacklogIsAP99OverItsMarkOrOneLongWaitOrAnythingNotCarried() {
    assertThat(Verdicts.backlog(took(Kind.READ, 98, 1900))).isEmpty();
    assertThat(Verdicts.backlog(took(Kind.HOT_WRITE, 245, 245))).isEmpty();
    assertThat(Verdicts.backlog(took(Kind.READ, 101, 101))).containsExactly("read p99");
    assertThat(Verdicts.backlog(took(Kind.COUNTER, 251, 251))).containsExactly("counter p99");
    assertThat(Verdicts.backlog(took(Kind.UPDATE, 1, 2100))).containsExactly("a wait over 2 s");
    assertThat(Verdicts.backlog(counted(Map.of(Count.REFUSED, 1L)))).containsExactly("1 refused");
  }

  @Test
  void serialWorkKeepsUpOnlyWithShortMeansAndNobodyBehind() {
    assertThat(Verdicts.fallingBehind(inLanes(29, 39, 0))).isEmpty();
    assertThat(Verdicts.fallingBehind(inLanes(30, 40, 0)))
        .containsExactly("a transaction's mean", "the deck plan's mean");
    assertThat(Verdicts.fallingBehind(inLanes(10, 10, 2))).containsExactly("2 workstations behind");
  }

  @Test
  void aSlowFloorRaisesTheLimitsAndAQuickOneDoesNotLowerThem() {
    var floor =
        new Outcome(
            true, Map.of("read_p99_ms", 20.0, "update_p99_ms", 1.0, "hot_write_p99_ms", 40.0));

    assertThat(Verdicts.aboveFloor(distant(Kind.READ, 29), floor)).isEmpty();
    assertThat(Verdicts.aboveFloor(distant(Kind.READ, 31), floor)).containsExactly("read p99");
    assertThat(Verdicts.aboveFloor(distant(Kind.UPDATE, 49), floor)).isEmpty();
    assertThat(Verdicts.aboveFloor(distant(Kind.HOT_WRITE, 79), floor)).isEmpty();
    assertThat(Verdicts.aboveFloor(distant(Kind.HOT_WRITE, 81), floor)).isNotEmpty();
  }

  private static Measurement distant(Kind kind, int millis) {
    return new Measurement(
        Workload.PEAK_A,
        Load.open(1, 1).at(0, 0, 1, false),
        took(kind, millis, millis),
        new ServerUse(List.of(), List.of(), List.of(), Map.of(), Map.of(), LinkUse.unmeasured()),
        true);
  }

  private static Result took(Kind kind, int usualMillis, int worstMillis) {
    var micros = new Histogram(2);
    micros.recordValueWithCount(usualMillis * 1000L, 999);
    micros.recordValue(worstMillis * 1000L);
    return new Result(
        Map.of(), Map.of(kind, micros), Map.of(), List.of(), List.of(), Evidence.NONE);
  }

  private static Result inLanes(long millis, long planMillis, long behind) {
    return counted(
        Map.of(
            Count.LANE_TURNS,
            10L,
            Count.LANE_MICROS,
            10_000 * millis,
            Count.HOT_LANE_TURNS,
            1L,
            Count.HOT_LANE_MICROS,
            1000 * planMillis,
            Count.WORKSTATIONS_BEHIND,
            behind));
  }

  private static Result counted(Map<Count, Long> counts) {
    return new Result(counts, Map.of(), Map.of(), List.of(), List.of(), Evidence.NONE);
  }
}
