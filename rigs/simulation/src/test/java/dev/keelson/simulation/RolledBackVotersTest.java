package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All machines of the main site go back to a time before the last change of its voters. */
class RolledBackVotersTest {
  private final Scene scene = new Scene(cluster -> cluster.found(3, 3, 3), 64 << 10);
  private final TwoSites sites = new TwoSites(scene.cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private long counter;

  @BeforeEach
  void rollBack() {
    counter = connect().create(1)[0];
    IntStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
    List<Disk> old = yard.stream().map(node -> node.disk().afterPowerCut(scene.world)).toList();
    scene.order(yard.getFirst(), new Request.Admin.Revoke("node-" + yard.getLast().id()));
    scene.world.run(5 * SECONDS);
    connect().increment(counter);
    scene.world.run(5 * SECONDS);

    IntStream.range(0, yard.size()).forEach(i -> yard.get(i).replaceDisk(old.get(i)));
    sites.cutLink(Network.Cut.DROPS);
    yard.forEach(Machine::start);
    scene.world.run(5 * SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "The mirrors refuse the leader, and no other node sends them its log",
      withExceptions = AssertionError.class)
  void aSiteThatTheRevokedNodeLeadsServesNobody() {
    while (yard.getLast().status().leader() != yard.getLast().id()) {
      Machine leader = scene.leader();
      leader.crash();
      scene.world.run(3 * SECONDS);
      leader.start();
      scene.world.run(3 * SECONDS);
    }
    sites.mendLink();
    scene.world.run(10 * SECONDS);

    assertThatExceptionOfType(UnavailableException.class).isThrownBy(() -> connect().read(counter));
  }

  @Test
  void theSiteServesNobodyAndItsMirrorsTakeOver() {
    yard.getLast().crash();
    sites.mendLink();
    scene.world.run(10 * SECONDS);

    assertThatExceptionOfType(UnavailableException.class).isThrownBy(() -> connect().read(counter));
    assertThat(yard.getFirst().status().waiting().getFirst()).contains("rolled back");
    yard.forEach(Machine::crash);
    sites.takeOver();
    assertThat(connect().read(counter)).isEqualTo(1);
  }

  private User connect() {
    return scene.connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()));
  }
}
