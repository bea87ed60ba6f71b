package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final ManualHost host = new ManualHost();
  private final Admission admission = new Admission(host.context(Tuning.forHeap(1 << 26)));

  @Test
  void keepsTheQueueShortWhereMoreInFlightOnlyTakeLonger() {
    flood(30, inFlight -> Math.max(1_000, inFlight * 50L));
    assertThat(admission.limit()).isBetween(64, 150);
  }

  @Test
  void letsManyInWhereSyncsAreSlowWhateverTheLoad() {
    flood(3, _ -> 1_000);
    flood(8, _ -> 30_000);
    assertThat(admission.limit()).isEqualTo(2048);
  }

  @Test
  void commitsThatAreStuckKeepNobodyOutForLong() {
    fill();
    List<Integer> admitted = new ArrayList<>();
    admission.await(_ -> admitted.add(1));
    admission.await(_ -> admitted.add(2));
    runUntil(50_000);
    assertThat(admitted).isEmpty();
    runUntil(100_000);
    assertThat(admitted).containsExactly(1, 2);
  }

  @Test
  void aLongWaitTurnsNewWorkAway() {
    fill();
    admission.await(_ -> {});
    assertThat(admission.isBacklogged()).isFalse();
    host.now += 1_100_000;
    assertThat(admission.isBacklogged()).isTrue();
  }

  /** Keeps the gateway full, with syncs whose time depends on how many updates are in flight. */
  private void flood(int seconds, IntToLongFunction micros) {
    for (long end = host.now + seconds * 1_000_000L; host.now < end; ) {
      List<Admission.Permit> inFlight = fill();
      admission.onSynced(micros.applyAsLong(inFlight.size()));
      inFlight.forEach(admission::release);
      runUntil(host.now + 10_000);
    }
  }

  private List<Admission.Permit> fill() {
    List<Admission.Permit> held = new ArrayList<>();
    while (admission.isOpen()) {
      held.add(admission.hold(new Admission.Permit()));
    }
    return held;
  }

  private void runUntil(long micros) {
    host.now = micros;
    admission.tick();
    admission.step();
  }
}
