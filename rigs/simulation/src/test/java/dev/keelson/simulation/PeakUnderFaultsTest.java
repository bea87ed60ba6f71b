package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Shipyard.Outcome;
import dev.keelson.simulation.world.Conditions;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Arrivals go on during a fault, so the queue for the plan has to drain after it. */
final class PeakUnderFaultsTest {
  private static final int PER_SECOND = 400;

  private final Scene scene =
      new Scene(7, 1 << 14, new Conditions(900, 800, 0, 0, 0, true), 1 << 20);
  private final Shipyard shipyard = new Shipyard(scene, 24, 0.2);

  @BeforeEach
  void warmUp() {
    shipyard.offer(PER_SECOND, 2 * SECONDS);
  }

  @Test
  void aLeaderWithATenthOfItsCpuIsGotOverInThreeSeconds() {
    scene.leader().program().throttle();
    assertThat(worstWait(3 * SECONDS)).isLessThan(1500 * MILLIS);
    assertThat(worstWait(SECONDS)).isLessThan(150 * MILLIS);
  }

  @Test
  void aFrozenLeaderIsGotOverInTwoSeconds() {
    scene.leader().program().freeze();
    assertThat(worstWait(2 * SECONDS)).isLessThan(700 * MILLIS);
    assertThat(worstWait(SECONDS)).isLessThan(150 * MILLIS);
  }

  @Test
  void aPauseOfEveryNodeMovesNobody() {
    long sessions = scene.total("sessions_opened");
    scene.cluster.machines().forEach(machine -> machine.program().freeze());
    shipyard.offer(PER_SECOND, 550 * MILLIS);
    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    shipyard.offer(PER_SECOND, 2 * SECONDS);
    assertThat(scene.total("sessions_opened")).isEqualTo(sessions);
    assertThat(scene.total("times_slow")).isZero();
  }

  /** Of the transactions that end in the next stretch of time. */
  private long worstWait(long micros) {
    Outcome outcome = shipyard.offer(PER_SECOND, micros);
    return Stream.of(outcome.engineers(), outcome.planners())
        .flatMap(tally -> tally.micros.stream())
        .max(Long::compare)
        .orElseThrow();
  }
}
