package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowGatewayTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));

  /** Some simulated nodes have tiny mailboxes, so it tries each. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theFeedWaitsForAGatewayBeforeLargeValuesPileUpForIt(int follower) {
    Machine slow = scene.followers().get(follower);
    Scene.User user = scene.connect(scene.leader());
    slow.setEventCost(0, 100 * World.SECONDS);
    long before = slow.measure("versions_applied");

    for (int i = 0; i < 11; i++) {
      user.call(db -> db.write(tx -> tx.createApart(new byte[4 << 20])));
    }

    assertThat(slow.measure("versions_applied") - before).isLessThan(11);
  }
}
