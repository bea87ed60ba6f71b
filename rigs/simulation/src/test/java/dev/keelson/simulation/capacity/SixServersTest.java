package dev.keelson.simulation.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SixServersTest {
  private static final int USUAL = 20_000;
  private static final int PEAK = 40_000;

  /** The most that the six were seen to carry with no backlog. */
  private static final int CAPACITY = 42_000;

  private final long seed = Long.getLong("keelson.seed", 1);

  @Test
  void thePeakIsCarriedAndOfTwiceTheCapacityTheExcessIsRefused() {
    var servers = new SixServers(seed);
    servers.offer(USUAL / 2, 4); // The workstations move to their homes.
    Stretch usual = servers.offer(USUAL, 1);
    Stretch peak = servers.offer(PEAK, 1.5);
    servers.offer(2 * CAPACITY, 2);
    Stretch overload = servers.offer(2 * CAPACITY, 1.5);
    servers.offer(USUAL, 1.5);
    Stretch after = servers.offer(USUAL, 0.5);
    servers.audit();

    assertThat(peak.carried()).as(peak.describe()).isGreaterThan(PEAK * 95 / 100);
    assertThat(peak.backlog()).as(peak.describe()).isLessThan(PEAK / 10);
    assertThat(overload.carried()).as(overload.describe()).isGreaterThan(CAPACITY * 9 / 10);
    assertThat(overload.failed()).as(overload.describe()).isPositive();
    assertThat(overload.planP99Millis()).as(overload.describe()).isBetween(0L, 500L);
    assertThat(after.p99Millis()).as(after.describe()).isLessThan(2 * usual.p99Millis());
    assertThat(usual.failed() + peak.failed() + after.failed()).isZero();
    assertThat(usual.held() + peak.held() + after.held()).isZero();
  }

  @Test
  void longAndUnevenDelaysAreNoOverload() {
    var servers = new SixServers(seed);
    servers.addLag(4000);
    servers.stealTime(4);
    servers.offer(USUAL / 2, 3);
    Stretch busy = servers.offer(26_000, 2);

    assertThat(busy.held() + busy.failed()).as(busy.describe()).isZero();
    assertThat(busy.carried()).as(busy.describe()).isGreaterThan(24_000);
  }
}
