package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workstations that know every node's address, and so follow referrals. */
final class SettlingTest {
  private final Scene scene = new Scene(7, 1 << 16);
  private final World world = scene.world;
  private final User user = scene.connectAnywhere();

  @ParameterizedTest
  @ValueSource(ints = {25, 50, 75})
  void aWorkstationThatAlsoChangesAHotObjectSettles(int hotPercent) {
    User colleague = scene.connectAnywhere();
    long plan = colleague.create(1)[0];
    long[] parts = user.create(64);

    for (int i = 0; i < 600; i++) {
      user.increment(world.random().nextInt(100) < hotPercent ? plan : parts[i % parts.length]);
      colleague.increment(plan);
      world.run(20 * MILLIS);
    }

    assertThat(user.call(Database::stats).reconnects()).isLessThanOrEqualTo(3);
    assertThat(scene.cluster.connections(user.workstation.site()))
        .allMatch(connection -> connection.gateway().equals(scene.leader()));
  }

  @Test
  void aWorkstationThatWasCutOffLeavesASilentNodeAsSoonAsAnyOther() {
    long part = user.create(1)[0];
    Network network = scene.cluster.network();
    int site = user.workstation.site();
    for (Machine node : scene.cluster.machines()) {
      network.cut(site, node.id(), Network.Cut.DROPS);
    }
    var pending = user.start(db -> db.read(view -> view.get(part)));
    world.run(15 * SECONDS);
    network.mendAll();
    assertThat(pending.get()).isNotNull();
    for (long end = world.nowMicros() + 3 * SECONDS; world.nowMicros() < end; ) {
      user.read(part);
      world.run(100 * MILLIS);
    }

    network.cut(scene.cluster.connections(site).getFirst().gateway().id(), site, Network.Cut.DROPS);
    long began = world.nowMicros();
    user.read(part);
    assertThat(world.nowMicros() - began).isLessThan(700 * MILLIS);
  }
}
