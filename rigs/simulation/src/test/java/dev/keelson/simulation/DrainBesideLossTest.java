package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A drain ends though another node is lost meanwhile, if enough nodes remain for every copy. */
class DrainBesideLossTest {
  @ParameterizedTest
  @CsvSource({"5, 2, 3", "5, 1, 3", "6, 2, 3", "6, 2, 6", "6, 1, 3", "6, 2, 1", "7, 2, 3"})
  void aDrainEndsThoughAnotherNodeIsRevoked(int nodes, int drained, int revoked) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 6, 3));
    Machine gateway = scene.cluster.machine(4);
    scene.world.run(2 * SECONDS);

    scene.order(gateway, new Request.Admin.DrainNode(drained));
    scene.order(gateway, new Request.Admin.Revoke("node-" + revoked));

    scene.await("drain", () -> gateway.status().members().size() < nodes);
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "6, 3", "6, 6"})
  void aDrainEndsThoughAnotherNodeIsDead(int nodes, int dead) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 6, 3));
    Machine gateway = scene.cluster.machine(4);
    scene.cluster.machine(dead).crash();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());

    scene.order(gateway, new Request.Admin.DrainNode(2));

    scene.await("drain", () -> gateway.status().members().size() < nodes);
  }
}
