package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.simulation.world.Machine;
import org.junit.jupiter.api.Test;

/** One node's maintenance neither holds up other changes, nor is ended by them. */
class MaintenanceTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aDrainEndsAndADeadNodeIsRebuiltBesideIt() {
    Scene scene = new Scene(cluster -> cluster.found(8, 4, 5));
    Machine gateway = scene.cluster.machine(7);
    scene.connect(gateway).create(4);
    scene.world.run(5 * SECONDS);
    scene.order(gateway, new Admin.SetMaintenance(3, HOUR_MILLIS));
    scene.cluster.machine(3).crash();

    scene.order(gateway, new Admin.DrainNode(1));
    scene.await("drain", () -> gateway.status().members().size() == 7);

    scene.cluster.machine(2).crash();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    scene.await(
        "rebuild",
        () -> gateway.status().shards().stream().noneMatch(shard -> shard.replicas().contains(2)));
  }

  @Test
  void itOutlastsANewZone() {
    Scene scene = new Scene();
    Machine gateway = scene.cluster.machine(1);
    scene.world.run(SECONDS);
    scene.order(gateway, new Admin.SetMaintenance(2, HOUR_MILLIS));

    scene.order(gateway, new Admin.AddNode(2, scene.cluster.machine(2).address(), "east"));

    assertThat(gateway.status().members().get(1).maintenanceMillis()).isPositive();
    assertThat(scene.ask(scene.open(gateway), new Admin.SetMaintenance(3, HOUR_MILLIS)))
        .isInstanceOf(Reply.Refused.class);
  }
}
