package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * One replica alone has a baseline and the history, while the other two are still fetching them.
 */
class LastCopyOfHistoryTest implements Tap {
  private final Scene scene = new Scene(cluster -> cluster.found(6, 1, 3), 1000);
  private final Machine stranger;
  private final Machine holder;
  private final User user;
  private final long counter;
  private Predicate<PeerMessage.Query> isLost = query -> query instanceof PeerMessage.Past;

  LastCopyOfHistoryTest() {
    List<Integer> first = scene.leader().status().shards().getFirst().replicas();
    stranger =
        scene.cluster.machines().stream()
            .filter(machine -> !first.contains(machine.id()))
            .findFirst()
            .orElseThrow();
    holder = replicas().getFirst();
    user = scene.connect(stranger);
    counter = user.create(1)[0];
    user.increment(counter);
    user.call(db -> db.history().keep("approved"));
    user.increment(counter);
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    for (Machine other : replicas().subList(1, 3)) {
      other.replaceDisk(new Disk());
      other.start();
      scene.world.run(10 * SECONDS);
    }
  }

  @Test
  void aNodeThatWasTakenForDeadBringsThemBack() {
    outlive(holder);

    assertThat(replicas()).doesNotContain(holder);
    assertWholeOnceTheHolderIsBack();
  }

  @Test
  void otherDeadReplicasAreRebuiltMeanwhile() {
    outlive(holder);
    Machine second =
        replicas().stream().filter(each -> !each.equals(stranger)).findFirst().orElseThrow();
    outlive(second);

    assertThat(replicas()).doesNotContain(holder, second);
    second.start();
    assertWholeOnceTheHolderIsBack();
  }

  @Test
  void drainingTheDeadHolderEndsOnlyOnceTheBaselineIsDropped() {
    outlive(holder);
    scene.order(stranger, new Request.Admin.DrainNode(holder.id()));
    scene.world.run(60 * SECONDS);
    assertThat(stranger.status().members()).hasSize(6);
    assertAllReplicasMissTheBaseline();

    user.call(db -> db.history().drop("approved"));

    scene.await("drain", () -> stranger.status().members().size() == 5);
    awaitHealth();
  }

  @Test
  void aNewLeaderDoesNotLetTheDrainedHolderGo() {
    outlive(holder);
    scene.order(stranger, new Request.Admin.DrainNode(holder.id()));
    scene.world.run(10 * SECONDS);

    Machine leader = scene.leader();
    leader.program().freeze();
    scene.world.run(4 * SECONDS);
    leader.program().thaw();
    scene.world.run(10 * SECONDS);

    assertThat(stranger.status().members()).hasSize(6);
    holder.start();
    scene.await("drain", () -> stranger.status().members().size() == 5);
    assertBaselineIsWhole();
  }

  @Test
  void aBaselineThatNoNodeHasIsReportedUntilItIsDropped() {
    holder.replaceDisk(new Disk());
    holder.start();
    isLost = _ -> false;
    scene.world.run(60 * SECONDS);
    assertAllReplicasMissTheBaseline();

    user.call(db -> db.history().drop("approved"));

    awaitHealth();
  }

  @Test
  void theBaselineIsFetchedBeforeTheHistory() {
    isLost = query -> query instanceof PeerMessage.VersionsIn;
    scene.world.run(30 * SECONDS);

    holder.replaceDisk(new Disk());
    holder.start();

    assertBaselineIsWhole();
  }

  private void outlive(Machine machine) {
    machine.crash();
    isLost = _ -> false;
    scene.world.run(scene.cluster.tuning().deadNodeMicros() + 40 * SECONDS);
  }

  private void assertWholeOnceTheHolderIsBack() {
    holder.start();
    scene.world.run(10 * SECONDS);
    awaitHealth();
    holder.replaceDisk(new Disk());
    holder.start();

    assertBaselineIsWhole();
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(user.<Long>call(db -> db.history().versions(counter).count())).isEqualTo(3);
  }

  private void assertBaselineIsWhole() {
    byte[] value =
        scene
            .connect(stranger)
            .call(
                db -> {
                  try (Snapshot past = db.history().asOf("approved")) {
                    return past.get(counter);
                  }
                });
    assertThat(value).containsExactly(1);
  }

  private void assertAllReplicasMissTheBaseline() {
    assertThat(replicas())
        .allSatisfy(
            each ->
                assertThat(each.status().waiting().toString()).contains("baseline of commit 2"));
  }

  private void awaitHealth() {
    scene.await(
        "health",
        () ->
            scene.total("history_fetching") == 0
                && scene.cluster.running().stream()
                    .allMatch(each -> each.status().waiting().isEmpty()));
  }

  private List<Machine> replicas() {
    return stranger.status().shards().getFirst().replicas().stream()
        .map(scene.cluster::machine)
        .toList();
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    return !(message instanceof PeerMessage.Read read
        && read.shard() == 0
        && isLost.test(read.query()));
  }
}
