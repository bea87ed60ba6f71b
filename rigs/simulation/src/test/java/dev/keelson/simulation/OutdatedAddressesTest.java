package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Half of a client's addresses are of nodes that have left, so it has to ask at every one. */
class OutdatedAddressesTest {
  private static final int NODES = 9;

  private final Scene scene = new Scene(NODES, 1 << 12);
  private int sessionsAskedFor;

  @Test
  void aShortTimeoutFindsTheOneNodeInReachAmongSilentOnes() {
    String[] addresses =
        scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    ClientOptions options =
        ClientOptions.of(addresses).withCacheBytes(1 << 22).withTimeout(Duration.ofSeconds(2));
    for (Machine inReach : scene.cluster.machines()) {
      Workstation workstation = scene.cluster.addWorkstation();
      scene.cluster.machines().stream()
          .filter(node -> !node.equals(inReach))
          .forEach(
              node ->
                  scene.cluster.network().cut(node.id(), workstation.site(), Network.Cut.STALLS));

      assertThat(workstation.call(() -> Client.connect(options, workstation).isOnline())).isTrue();
    }
  }

  @Test
  void theAddressesAreAskedAtOnceAndNotInTurn() {
    for (int i = 0; i < NODES; i++) {
      var _ = scene.cluster.addMachine();
    }
    String[] addresses =
        scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onArrival(Connection connection, Call call) {
            sessionsAskedFor += call.request() instanceof Request.Open ? 1 : 0;
          }
        });

    Workstation workstation = scene.cluster.addWorkstation();
    ClientOptions options = ClientOptions.of(addresses).withCacheBytes(1 << 22);
    Database db = workstation.call(() -> Client.connect(options, workstation));

    assertThat(workstation.call(() -> db.write(tx -> tx.create(new byte[1])))).isPositive();
    assertThat(sessionsAskedFor).isBetween(2, 3);
  }
}
