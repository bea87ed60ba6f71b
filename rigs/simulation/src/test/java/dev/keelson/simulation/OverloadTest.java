package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Shipyard.Outcome;
import dev.keelson.simulation.world.Conditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More load than the nodes' threads can carry, on the simulation's clock. */
final class OverloadTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 29));

  /** The rates are about nine tenths of the most that each cluster carries. */
  @ParameterizedTest
  @CsvSource({"1, 20, 60, 11000", "1, 80, 20, 6000", "0.05, 10, 60, 29000"})
  void aFloodIsServedAsFastAsAFullLoadAndThePlanKeepsChanging(
      double updateShare, int coreMicros, int gatewayMicros, int fullRate) {
    Shipyard yard = shipyard(600, updateShare, coreMicros, gatewayMicros);
    yard.offer(fullRate / 2, SECONDS / 2);
    yard.offer(3 * fullRate, SECONDS);
    Outcome flood = yard.offer(3 * fullRate, SECONDS);

    assertThat(flood.engineers().done()).isGreaterThan(fullRate * 9 / 10);
    assertThat(flood.engineers().failures).isZero();
    assertThat(flood.planners().done()).isGreaterThan(30);
  }

  @Test
  void aBacklogClearsUnderAHighLoad() {
    Shipyard yard = shipyard(300, 1, 80, 20);
    yard.offer(5400, SECONDS);
    scene.cluster.machines().forEach(machine -> machine.program().freeze());
    yard.offer(5400, 250 * MILLIS);
    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    assertThat(yard.backlog()).isGreaterThan(1000);

    yard.offer(5400, 3 * SECONDS);
    assertThat(yard.offer(5400, SECONDS).engineers().percentile(90)).isLessThan(50 * MILLIS);
  }

  private Shipyard shipyard(int engineers, double updateShare, int coreMicros, int gatewayMicros) {
    Shipyard yard = new Shipyard(scene, engineers, updateShare);
    scene.cluster.machines().forEach(machine -> machine.setEventCost(coreMicros, gatewayMicros));
    return yard;
  }
}
