package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.store.StoreException;
import java.io.IOException;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final long SECOND = 1_000_000_000;

  private final long start = System.nanoTime() - 1000 * SECOND;
  private final Tally tally = new Tally(start, 2000, false);

  @Test
  void latencyRunsFromTheScheduledStartLessTheCompute() {
    tally.committed(Kind.UPDATE, false, start + 500 * SECOND, 200 * SECOND, 2);
    Result result = tally.result(Evidence.NONE);
    assertThat(Result.millis(result.latencies(), Kind.UPDATE, 100)).isBetween(300e3, 499e3);
    assertThat(result.timeline().get(500)).containsOnlyKeys(Kind.UPDATE);
    assertThat(result.missedLimits(false)).containsExactly("update p99", "1 starved");
  }

  @Test
  void updatesThatReadThePlanAreAlsoKeptApart() {
    tally.committed(Kind.UPDATE, true, start + 600 * SECOND, 0, 1);
    tally.committed(Kind.UPDATE, false, start + 1000 * SECOND, 0, 1);
    tally.committed(Kind.READ, true, start + 1000 * SECOND, 0, 1);

    Map<Kind, Histogram> latencies = tally.result(Evidence.NONE).latencies();

    assertThat(latencies.get(Kind.UPDATE).getTotalCount()).isEqualTo(2);
    assertThat(Result.millis(latencies, Kind.UPDATE_WITH_PLAN, 0)).isGreaterThan(390e3);
    assertThat(Result.millis(latencies, Kind.UPDATE_WITHOUT_PLAN, 100)).isLessThan(390e3);
  }

  @Test
  void farLatenciesAreKeptApartAndHeldToNoPercentile() {
    var far = new Tally(start, 2000, true);
    far.committed(Kind.READ, false, start + 800 * SECOND, 0, 1);
    far.committed(Kind.UPDATE, true, start + 800 * SECOND, 0, 1);

    Result result = far.result(Evidence.NONE);

    assertThat(result.latencies())
        .containsOnlyKeys(Kind.FAR_READ, Kind.FAR_UPDATE, Kind.FAR_UPDATE_WITH_PLAN);
    assertThat(result.missedLimits(false)).containsExactly("2 starved");
  }

  @Test
  void anArrivalOfTheWarmUpHasNoLatency() {
    tally.committed(Kind.READ, false, start - 1, 0, 1);
    assertThat(tally.result(Evidence.NONE).latencies()).isEmpty();
  }

  @Test
  void whatDoesNotCommitMissesTheLimits() {
    tally.failed(Kind.READ, false, start - 1, StoreException.refused("Too busy"));
    tally.failed(Kind.UPDATE, false, start - 1, StoreException.inDoubt(new IOException()));
    tally.unserved(Kind.READ, false, start - 1);
    assertThat(tally.result(Evidence.NONE).missedLimits(false))
        .containsExactly("1 refused", "1 in doubt", "1 unserved");
  }
}
