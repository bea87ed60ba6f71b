package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All disks of the main site go back to a time before commits that its mirrors have confirmed. */
class RolledBackSiteTest {
  private static final int LOST_COMMITS = 20;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private long counter;
  private long confirmed;

  @BeforeEach
  void rollBack() {
    User ann = connect();
    counter = ann.create(1)[0];
    LongStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
    sites.second().forEach(mirror -> mirror.delayCheckpoints(1000 * SECONDS));
    world.run(SECONDS);
    List<Disk> old = yard.stream().map(node -> node.disk().afterPowerCut(world)).toList();
    LongStream.range(0, LOST_COMMITS).forEach(_ -> confirmed = ann.increment(counter));
    awaitSecondSite(ann, confirmed);
    ann.workstation.crash();
    yard.forEach(Machine::crash);
    world.run(SECONDS);
    for (int i = 0; i < yard.size(); i++) {
      yard.get(i).replaceDisk(old.get(i));
    }
  }

  @Test
  void aSiteThatReachesItsMirrorsServesNobody() {
    yard.forEach(Machine::start);

    assertThatExceptionOfType(UnavailableException.class).isThrownBy(() -> connect().read(counter));

    assertStoppedAndTakenOver();
  }

  /** After many commits the mirrors are sent a snapshot, and not the entries. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "1500, false", "1500, true"})
  void oneThatWasCutOffStopsOnceItReachesThem(int commits, boolean doMirrorsRestart) {
    sites.cutLink(Network.Cut.DROPS);
    yard.forEach(Machine::start);
    User bob = connect();
    LongStream.range(0, commits).forEach(_ -> bob.increment(counter));
    if (doMirrorsRestart) {
      sites.second().forEach(Machine::crash);
    }

    sites.mendLink();
    for (Machine mirror : sites.second()) {
      mirror.start();
      world.run(3 * SECONDS);
    }

    assertThatExceptionOfType(UnavailableException.class).isThrownBy(() -> bob.increment(counter));
    assertStoppedAndTakenOver();
  }

  @Test
  void noCommitIsConfirmedBeforeTheMirrorsHaveComparedTheLogs() {
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.MirrorsEnd)
                && (to <= yard.size() || isNoEvidence(message));
          }

          private static boolean isNoEvidence(PeerMessage message) {
            return !(message instanceof PeerMessage.Relay)
                && !(message instanceof PeerMessage.Append append
                    && (!append.entries().isEmpty() || append.previousTerm() == append.term()));
          }
        });
    world.run(SECONDS); // What the mirrors had sent before is lost.
    yard.forEach(Machine::start);
    User bob = connect();
    long commit = bob.increment(counter);

    assertThatExceptionOfType(UnavailableException.class)
        .isThrownBy(() -> awaitSecondSite(bob, commit));
  }

  @Test
  void itGoesBackOnPurposeOnceItsMirrorsAreEmptied() {
    yard.forEach(Machine::start);
    world.run(10 * SECONDS);

    sites.second().forEach(mirror -> mirror.delayCheckpoints(0));
    sites.refill();
    world.run(SECONDS);
    yard.forEach(Machine::crash);
    yard.forEach(Machine::start);

    sites.awaitMirrored();
    assertThat(connect().read(counter)).isZero();
  }

  private void assertStoppedAndTakenOver() {
    assertThat(cluster.machines())
        .filteredOn(node -> yard.contains(node) || node.equals(sites.second().getFirst()))
        .allSatisfy(node -> assertThat(node.status().waiting().getFirst()).contains("rolled back"));
    yard.forEach(Machine::crash);
    assertThat(sites.takeOver())
        .isInstanceOfSatisfying(
            TakeOverPlan.Ready.class,
            plan -> assertThat(plan.candidate().held().commit()).isEqualTo(confirmed));
    assertThat(connect().read(counter)).isEqualTo(LOST_COMMITS);
  }

  private User connect() {
    return scene.connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()));
  }

  private static void awaitSecondSite(User user, long commit) {
    user.call(
        db -> {
          db.awaitSecondSite(commit);
          return 0;
        });
  }
}
