package dev.keelson.server.outliers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.Vitals;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A node's work waits 45 times as long as its five peers', although it uses no more CPU. */
class StolenCpuTest {
  @Test
  void itIsNamedInAQuietCluster() {
    assertThat(isNamedAfterAMinute(20)).isTrue();
  }

  @Test
  void itIsNamedInABusyCluster() {
    assertThat(isNamedAfterAMinute(66)).isTrue();
  }

  private static boolean isNamedAfterAMinute(int cpuPercent) {
    Judge judge = new Judge(1, 0);
    Vitals own = new Vitals(1_000, 0, 90_000, cpuPercent, 0, 1_000, 0);
    Vitals peer = new Vitals(1_000, 0, 2_000, cpuPercent, 0, 1_000, 0);
    for (long now = 0; now < 60_000_000; now += Prober.PULSE_MICROS) {
      judge.review(own, Collections.nCopies(5, peer), false, now);
    }
    return judge.diagnosis() != null;
  }
}
