package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.node.disk.io.IoRateLimiter;
import org.junit.jupiter.api.Test;

class MergePaceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void mergesGoALittleFasterThanCheckpointsComeAndGoOnWithoutThem() {
    MergePace pace = new MergePace(0);
    double idle = pace.bytesPerSecond(0);
    for (long second = 3; second <= 300; second += 3) {
      pace.onCheckpoint(300_000_000, second * SECOND);
    }
    assertThat(pace.bytesPerSecond(300 * SECOND)).isBetween(100e6, 150e6);
    assertThat(pace.bytesPerSecond(303 * SECOND)).isBetween(100e6, 150e6);
    assertThat(pace.bytesPerSecond(600 * SECOND)).isEqualTo(idle).isPositive();
  }

  @Test
  void joiningTwoFullTiersDoesNotEvenDoubleThePace() {
    assertThat(Math.pow(1.5, MergePace.hasteFor(MergePlanner.TIER_RUNS))).isBetween(1.0, 2.0);
  }

  @Test
  void aCalmMergeStopsRestingOnceAFloodHasUsedUpTheToleratedLag() {
    MergePace pace = new MergePace(0);
    IoRateLimiter limiter = pace.rateLimiter(1, MergePace.hasteFor(1), 0);
    for (int lag = 1; lag <= ObjectStore.TOLERATED_LAG; lag++) {
      assertThat(limiter.isLifted()).isFalse();
      pace.onCheckpoint(1, 0);
    }
    assertThat(limiter.isLifted()).isTrue();
  }

  @Test
  void noCheckpointWaitsForAMergeThatRests() {
    assertThat(MergePace.hasteFor(ObjectStore.TOLERATED_LAG))
        .isGreaterThanOrEqualTo(IoRateLimiter.FULL_HASTE);
  }
}
