package dev.keelson.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Fixtures;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.ship.Ship;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryFiguresTest {
  private static final Ship SHIP = Ship.of(1, 10_000, 400, 1, 512, 0);

  /** Each letter is a second: good, slow, or with a quick refusal. The overload is in 4 and 5. */
  @ParameterizedTest
  @CsvSource({"ggggssgggggg, 0", "ggggsssgsggg, 3", "ggggssrrgggg, 2", "ggggssssssss, -1"})
  void recoveryCountsFromTheOverloadsEndAndARefusalSpoilsASecond(String seconds, int expected)
      throws IOException {
    List<Map<Kind, Histogram>> timeline =
        seconds.chars().mapToObj(RecoveryFiguresTest::second).toList();
    var result =
        new Result(
            Map.of(Count.OVERLOAD_COMMITTED, 30L),
            Map.of(),
            Map.of(),
            timeline,
            List.of(),
            Evidence.NONE);
    var servers =
        new ServerUse(List.of(), List.of(), List.of(), Map.of(), Map.of(), LinkUse.unmeasured());
    Step step = Load.open(1, 10).with(new Overload(40, 2)).at(0, 0, seconds.length(), false);
    var roster = new Roster(1, SHIP, Fixtures.traffic(Workload.PEAK_A, 1, 0), Slice.WHOLE, 0);
    var run = new Measurement(Workload.PEAK_A, step, result, servers, false);

    JsonNode json =
        Json.read(
            new Report("keelson", roster, new Caches(0, false, 0, Set.of()), 1, run, Evidence.NONE)
                .json(),
            JsonNode.class);

    assertThat(json.path("limits_hold_again_s").asInt(-1)).isEqualTo(expected);
    assertThat(json.get("overload_committed_per_s").asInt()).isEqualTo(15);
  }

  @ParameterizedTest
  @CsvSource({
    "gggsssggggggg, 2, 2",
    "ggggrggsggggg, 4, 2",
    "ggggsssssssss, -1, 9",
    "sssssssssssss, 0, 0"
  })
  void normalIsJudgedByTheSecondsBeforeTheFault(String seconds, int normalAfter, int abnormal) {
    var recovery = new Recovery(seconds.chars().mapToObj(RecoveryFiguresTest::second).toList(), 4);

    assertThat(recovery.secondsUntilSteady(4, recovery::isAbnormal).orElse(-1))
        .isEqualTo(normalAfter);
    assertThat(recovery.abnormalSeconds()).isEqualTo(abnormal);
  }

  @Test
  void theTimeAfterAFaultEndsWithASlowdownThatOutlastsTheGrace() {
    var recovery =
        new Recovery("gggsssssssgggg".chars().mapToObj(RecoveryFiguresTest::second).toList(), 3);

    assertThat(recovery.after(7).get(Kind.READ).getTotalCount()).isEqualTo(2);
    assertThat(recovery.after(7).get(Kind.READ).getMinValue()).isGreaterThan(900_000);
    assertThat(recovery.after(0).get(Kind.READ).getTotalCount()).isEqualTo(6);
  }

  private static Map<Kind, Histogram> second(int letter) {
    var waits = new Histogram(2);
    waits.recordValue(letter == 's' ? 1_000_000 : 1000);
    return letter == 'r' ? Map.of(Kind.READ, waits, Kind.FAILED, waits) : Map.of(Kind.READ, waits);
  }
}
