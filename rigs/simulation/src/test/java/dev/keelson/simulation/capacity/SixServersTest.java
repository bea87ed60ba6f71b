package dev.keelson.simulation.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SixServersTest {
  private static final int USUAL = 20_000;
  private static final int PEAK_WITH_SLACK = 48_000;

  /**
   * A known issue, stated as it is today. Once six servers carry this load, the last assertion
   * fails: turn it round, and take the row out of docs/known-issues.md.
   */
  @Test
  void aLoadAFifthAboveThePeakStillCollapsesButLosesNoWrite() {
    var servers = new SixServers(1);

    Stretch usual = servers.offer(USUAL, 1);
    Stretch peak = servers.offer(PEAK_WITH_SLACK, 1.5);
    servers.audit();

    assertThat(usual.carried()).as(usual.describe()).isGreaterThan(USUAL * 9 / 10);
    assertThat(usual.failed()).as(usual.describe()).isZero();
    assertThat(peak.carried()).as(peak.describe()).isGreaterThan(USUAL);
    assertThat(isCarried(peak)).as("The collapse is a known issue: %s", peak.describe()).isFalse();
  }

  /** Nine tenths commit, and less than a fifth of a second's arrivals are left waiting. */
  private static boolean isCarried(Stretch stretch) {
    return stretch.carried() > stretch.offered() * 9L / 10
        && stretch.backlog() < stretch.offered() / 5;
  }
}
