package dev.keelson.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a clock that was set forward is doubted. */
class ClusterClockTest {
  private static final long HOUR = 3_600_000;
  private static final long TICK_MILLIS = 100;

  private final ManualHost host = new ManualHost();
  private final ClusterClock clock = new ClusterClock(host);

  @ParameterizedTest
  @ValueSource(longs = {-10, 0, 10})
  void theDoubtLastsThirtySecondsHoweverTheMonotonicClockDrifts(long driftPercent) {
    run(5, driftPercent);
    long before = clock.millis();
    host.wallAheadMillis += HOUR;
    run(29, driftPercent);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(before);
    run(2, driftPercent);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void furtherStepsDoNotCountAsTimeWaited() {
    run(5, 0);
    long before = clock.millis();
    for (long step : new long[] {HOUR, 2 * HOUR, -HOUR}) {
      host.wallAheadMillis += step;
      run(9, 0);
      assertThat(clock.doubtfulFromMillis()).isEqualTo(before);
    }
    run(4, 0);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(Long.MAX_VALUE);
  }

  /** The time of day passes truly, while the monotonic clock gains this much on it. */
  private void run(int seconds, long driftPercent) {
    long gainMillis = TICK_MILLIS * driftPercent / 100;
    for (long millis = 0; millis < seconds * 1000L; millis += TICK_MILLIS) {
      host.now += (TICK_MILLIS + gainMillis) * 1000;
      host.wallAheadMillis -= gainMillis;
      clock.tick(Set.of());
    }
  }
}
