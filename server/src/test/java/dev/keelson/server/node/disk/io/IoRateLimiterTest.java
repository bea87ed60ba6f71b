package dev.keelson.server.node.disk.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IoRateLimiterTest {
  private static final int MB = 1_000_000;
  private static final long MILLI = 1_000_000;

  @Test
  void workThatYieldsLeavesMostOfASlowDisksTimeToOthers() {
    IoRateLimiter calm = yielding(0);
    assertThat(calm.stepNanos(MB, MILLI)).isEqualTo(20 * MILLI);
    assertThat(calm.stepNanos(MB, 10 * MILLI)).isEqualTo(80 * MILLI);
  }

  @Test
  void aPauseOfTheDiskIsNotFollowedByALongRest() {
    assertThat(yielding(0).stepNanos(MB, 1000 * MILLI)).isLessThan(500 * MILLI);
  }

  @Test
  void nothingYieldsAtFullHaste() {
    IoRateLimiter hasty = yielding(IoRateLimiter.FULL_HASTE);
    assertThat(hasty.stepNanos(MB, MILLI)).isLessThan(MILLI);
    assertThat(hasty.stepNanos(MB, 10 * MILLI)).isLessThan(10 * MILLI);
  }

  private static IoRateLimiter yielding(int haste) {
    return IoRateLimiter.yielding(50e6, haste, () -> false);
  }
}
