package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.store.StoreException;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final long SECOND = 1_000_000_000;

  private final long start = System.nanoTime() - 1000 * SECOND;
  private final Tally tally = new Tally(start, 2000);

  @Test
  void latencyRunsFromTheScheduledStartLessTheCompute() {
    tally.committed(Kind.UPDATE, start + 500 * SECOND, 200 * SECOND, 2);
    Result result = tally.result(Evidence.NONE);
    assertThat(Result.millis(result.latencies(), Kind.UPDATE, 100)).isBetween(300e3, 499e3);
    assertThat(result.timeline().get(500)).containsOnlyKeys(Kind.UPDATE);
    assertThat(result.missedLimits(false)).containsExactly("update p99", "1 starved");
  }

  @Test
  void anArrivalOfTheWarmUpHasNoLatency() {
    tally.committed(Kind.READ, start - 1, 0, 1);
    assertThat(tally.result(Evidence.NONE).latencies()).isEmpty();
  }

  @Test
  void whatDoesNotCommitMissesTheLimits() {
    tally.failed(Kind.READ, start - 1, StoreException.refused("Too busy"));
    tally.failed(Kind.UPDATE, start - 1, StoreException.inDoubt(new IOException()));
    tally.unserved(Kind.READ, start - 1);
    assertThat(tally.result(Evidence.NONE).missedLimits(false))
        .containsExactly("1 refused", "1 in doubt", "1 unserved");
  }
}
