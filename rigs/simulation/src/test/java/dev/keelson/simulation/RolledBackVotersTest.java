package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All machines of the main site go back to a time before the last change of its nodes. */
class RolledBackVotersTest {
  private final Scene scene = new Scene(cluster -> cluster.found(3, 3, 3), 64 << 10);
  private final TwoSites sites = new TwoSites(scene.cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final long counter = connect().create(1)[0];

  @Test
  void aSiteThatTheRevokedNodeLeadsServesNobody() {
    rollBack(() -> {});
    startCutOff();
    while (yard.getLast().status().leader() != yard.getLast().id()) {
      Machine leader = scene.leader();
      leader.crash();
      scene.world.run(3 * SECONDS);
      leader.start();
      scene.world.run(3 * SECONDS);
    }
    sites.mendLink();
    scene.world.run(10 * SECONDS);

    assertStoppedAndTakenOver();
  }

  /** Restarts of all nodes raise the term by a random step, here past that of the old disks. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void itServesNobodyFromItsStartIfItReachesItsMirrors(int laterRestarts) {
    rollBack(
        () -> {
          for (int i = 0; i < laterRestarts; i++) {
            yard.forEach(Machine::crash);
            yard.forEach(Machine::start);
            scene.world.run(8 * SECONDS);
          }
        });
    electOnlyTheLastNode();
    yard.forEach(Machine::start);

    assertStoppedAndTakenOver();
  }

  @Test
  void itStopsThoughItsLogNoLongerReachesBackToTheMirrorsEnd() {
    rollBack(() -> {});
    electOnlyTheLastNode();
    startCutOff();
    User bob = connect();
    IntStream.range(0, 1500).forEach(_ -> bob.increment(counter));
    sites.mendLink();
    scene.world.run(3 * SECONDS);

    assertStoppedAndTakenOver();
  }

  @Test
  void aSiteFromBeforeItsMirrorsWereAddedStopsToo() {
    scene.world.run(SECONDS);
    List<Disk> old = copyDisks();
    addMirrors();
    connect().increment(counter);
    scene.world.run(5 * SECONDS);
    replaceDisks(old);
    yard.forEach(Machine::start);
    scene.world.run(10 * SECONDS);

    assertStoppedAndTakenOver();
  }

  @Test
  void aRevokedMirrorStopsNoSite() {
    addMirrors();
    List<Disk> old = copyDisks();
    connect().increment(counter);
    scene.world.run(5 * SECONDS);
    replaceDisks(old);
    Machine ahead = sites.second().getLast();
    sites.cutLink(Network.Cut.DROPS);
    sites.second().forEach(Machine::crash);
    yard.forEach(Machine::start);
    scene.world.run(5 * SECONDS);
    scene.order(yard.getFirst(), new Request.Admin.Revoke("node-" + ahead.id()));

    sites.mendLink();
    ahead.start();
    scene.world.run(10 * SECONDS);

    assertThat(connect().read(counter)).isZero();
  }

  @Test
  void theSiteServesNobodyAndItsMirrorsTakeOver() {
    rollBack(() -> {});
    startCutOff();
    yard.getLast().crash();
    sites.mendLink();
    scene.world.run(10 * SECONDS);

    assertStoppedAndTakenOver();
  }

  /** The last node is revoked, and the counter incremented, in the time that is then lost. */
  private void rollBack(Runnable meanwhile) {
    addMirrors();
    List<Disk> old = copyDisks();
    meanwhile.run();
    scene.order(yard.getFirst(), new Request.Admin.Revoke("node-" + yard.getLast().id()));
    scene.world.run(5 * SECONDS);
    connect().increment(counter);
    scene.world.run(5 * SECONDS);
    replaceDisks(old);
  }

  private void addMirrors() {
    IntStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
  }

  private List<Disk> copyDisks() {
    return yard.stream().map(node -> node.disk().afterPowerCut(scene.world)).toList();
  }

  private void replaceDisks(List<Disk> old) {
    IntStream.range(0, yard.size()).forEach(i -> yard.get(i).replaceDisk(old.get(i)));
  }

  private void startCutOff() {
    sites.cutLink(Network.Cut.DROPS);
    yard.forEach(Machine::start);
    scene.world.run(5 * SECONDS);
  }

  private void electOnlyTheLastNode() {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return from >= yard.getLast().id() || !(message instanceof PeerMessage.AskVote);
          }
        });
  }

  private void assertStoppedAndTakenOver() {
    for (Machine node : yard.reversed()) {
      assertThatExceptionOfType(UnavailableException.class)
          .isThrownBy(
              () -> scene.connect(node, _ -> TwoSites.optionsFor(List.of(node))).read(counter));
    }
    assertThat(yard.getFirst().status().waiting().getFirst()).contains("rolled back");
    yard.forEach(Machine::crash);
    sites.takeOver();
    assertThat(connect().read(counter)).isEqualTo(1);
  }

  private User connect() {
    return scene.connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()));
  }
}
