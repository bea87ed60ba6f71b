package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A full or hung disk neither holds up a shard's moves nor makes them leave it worse off. */
class ReliefTest {
  private static final int VALUE_BYTES = 50_000;

  enum Leaver {
    ROOMY,
    FULL,
    FAILED
  }

  @Test
  void aFullNodesReplicaDoesNotCrowdAZone() {
    Scene scene = new Scene(cluster -> cluster.found(List.of("a", "b", "c", "c"), 1, 3));
    create(scene);
    fill(scene.cluster.machine(1));
    scene.world.run(10 * SECONDS);

    assertThat(shard(scene).replicas()).contains(1, 2);
  }

  @Test
  void aCommitThatFitsNowhereDoesNotStopADeadNodesReplacement() {
    Scene scene = new Scene(cluster -> cluster.found(3, 6, 3));
    long id = create(scene);
    Machine dead = scene.followers().getLast();
    dead.crash();
    Machine added = scene.cluster.addMachine();
    scene.cluster.machines().forEach(machine -> machine.setCapacity(20 * VALUE_BYTES));
    added.start();
    scene.order(scene.leader(), new Request.Admin.AddNode(added.id(), added.address(), ""));
    scene.order(scene.leader(), new Request.Admin.DrainNode(dead.id()));
    User user = scene.connect(scene.leader());

    for (int tries = 0; tries < 30 && scene.leader().status().members().size() > 3; tries++) {
      var _ =
          user.start(
              db ->
                  catchThrowable(
                      () -> db.write(tx -> tx.overwrite(id, new byte[15 * VALUE_BYTES]))));
      scene.world.run(SECONDS);
    }

    assertThat(scene.leader().status().members()).hasSize(3);
  }

  @Test
  void theLastWholeReplicaIsRelievedOnlyAfterTheFailedOne() {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 3));
    long id = failSecondAndFillFirst(scene);
    scene.cluster.machine(3).crash();
    scene.world.run(3 * SECONDS);

    scene.cluster.machine(4).setDiskFull(false);
    scene.cluster.machine(5).setDiskFull(false);

    awaitReplicas(scene, 1, 3, 4);
    scene.order(scene.leader(), new Request.Admin.DrainNode(3));
    awaitReplicas(scene, 4, 5);
    scene.cluster.machine(1).failWhenFull();
    assertTakesWrites(scene, id);
  }

  @ParameterizedTest
  @EnumSource
  void aMoveEndsThoughOneThatStaysHasFailedAndTheOtherIsDead(Leaver state) {
    Scene scene = new Scene(cluster -> cluster.found(6, 1, 3));
    long id = create(scene);
    Machine leaver = scene.cluster.machine(1);
    Machine failed = scene.cluster.machine(2);
    List<Machine> spare = List.of(scene.cluster.machine(5), scene.cluster.machine(6));
    spare.forEach(machine -> machine.setDiskFull(true));
    scene.cluster.machine(4).setDiskFull(true);
    long other = create(scene);
    long third = create(scene);
    fail(scene, failed);
    scene.cluster.machine(3).crash();
    scene.world.run(3 * SECONDS);
    Probe.ask(scene.cluster.addWorkstation(), failed, new Request.Admin.DrainNode(1), _ -> {});
    scene.world.run(5 * SECONDS);
    scene.cluster.machine(4).setDiskFull(false);
    awaitReplicas(scene, 2, 3, 4);
    if (state == Leaver.FAILED) {
      leaver.failWhenFull();
    }
    if (state != Leaver.ROOMY) {
      fill(leaver);
      scene.connect(failed).call(db -> db.write(tx -> tx.delete(other)));
    }
    if (state == Leaver.FAILED) {
      // A leaver is sent no writes, and this one has no room to fetch a value.
      scene
          .connect(failed)
          .call(
              db ->
                  db.write(
                      tx -> {
                        tx.delete(third);
                        tx.overwrite(id, new byte[VALUE_BYTES]);
                      }));
      scene.await("failure", () -> hasFailed(leaver));
    }

    spare.forEach(machine -> machine.setDiskFull(false));
    scene.order(scene.leader(), new Request.Admin.DrainNode(3));

    awaitReplicas(scene, 4, 5, 6);
    assertTakesWrites(scene, id);
  }

  @Test
  void aMoveToANodeWhoseDiskHangsIsGivenToAnother() {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 3));
    Machine leader = scene.leader();
    scene.connect(leader).create(1);
    scene.cluster.machine(3).crash();
    scene.world.run(3 * SECONDS);
    scene.order(leader, new Request.Admin.DrainNode(3));
    // In small steps, since the copy of so small a shard is saved within milliseconds.
    for (int step = 0; step < 100_000 && shard(scene).moving() == 0; step++) {
      scene.world.run(100);
    }
    int hung = shard(scene).moving();
    assertThat(hung).as("the target of a move").isNotIn(0, 3);
    scene.cluster.machine(hung).setDiskStuck(true);

    scene.await("a third copy", () -> !shard(scene).replicas().contains(3));

    assertThat(shard(scene).replicas()).doesNotContain(hung);
  }

  @Test
  void replicasDoNotReturnToANodeThatHadNoRoomForACommit() {
    Scene scene = new Scene(cluster -> cluster.found(4, 8, 3));
    long id = create(scene);
    int small = shardOf(scene, id).replicas().getLast();
    scene.cluster.machine(small).setCapacity(20 * VALUE_BYTES);
    long before = replicasOn(scene, small);
    User user = scene.connect(scene.leader());
    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[15 * VALUE_BYTES])));
    scene.await("relief", () -> replicasOn(scene, small) < before);

    scene.world.run(60 * SECONDS);

    assertThat(replicasOn(scene, small)).isLessThan(before);
  }

  @Test
  void aNearlyFullNodeGivesUpAReplicaBeforeGrowthStopsAndTheMovesEnd() {
    Scene scene = new Scene(cluster -> cluster.found(4, 8, 3));
    Machine small = scene.cluster.machine(shardOf(scene, create(scene)).replicas().getLast());
    long before = replicasOn(scene, small.id());
    small.setCapacity(
        small.disk().liveBytes() + small.disk().logBytes() + Machine.RESERVE_BYTES / 5);

    scene.await("relief", () -> replicasOn(scene, small.id()) < before);
    assertThat(scene.leader().status().shards()).noneMatch(NodeStatus.Shard::noGrowth);
    scene.world.run(30 * SECONDS);
    for (int look = 0; look < 100; look++) {
      assertThat(scene.leader().status().shards()).allMatch(shard -> shard.moving() == 0);
      scene.world.run(SECONDS / 5);
    }
  }

  private static NodeStatus.Shard shardOf(Scene scene, long id) {
    return scene.leader().status().shards().get(Ids.shard(id));
  }

  private static long replicasOn(Scene scene, int node) {
    return scene.leader().status().shards().stream()
        .filter(shard -> shard.replicas().contains(node))
        .count();
  }

  /** Nodes 4 and 5 have no room either, so nothing moves yet. */
  private static long failSecondAndFillFirst(Scene scene) {
    long id = create(scene);
    scene.cluster.machine(4).setDiskFull(true);
    scene.cluster.machine(5).setDiskFull(true);
    fail(scene, scene.cluster.machine(2));
    fill(scene.cluster.machine(1));
    return id;
  }

  private static void fail(Scene scene, Machine machine) {
    machine.failWhenFull();
    fill(machine);
    scene.world.run(SECONDS);
    create(scene);
    assertThat(hasFailed(machine)).isTrue();
  }

  private static boolean hasFailed(Machine machine) {
    return machine.status().waiting().stream().anyMatch(line -> line.contains("for disk space"));
  }

  private static void fill(Machine machine) {
    machine.growReserve(4 * VALUE_BYTES);
    machine.setCapacity(1);
  }

  private static long create(Scene scene) {
    long id = scene.connectAnywhere().call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.world.run(5 * SECONDS);
    return id;
  }

  private static void awaitReplicas(Scene scene, Integer... nodes) {
    scene.await(
        "replicas on " + List.of(nodes),
        () ->
            scene.cluster.leader().isPresent()
                && shard(scene).replicas().containsAll(List.of(nodes)));
  }

  private static void assertTakesWrites(Scene scene, long id) {
    User user = scene.connect(scene.cluster.machine(4));
    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[2 * VALUE_BYTES])));
    assertThat(user.<byte[]>call(db -> db.read(view -> view.get(id)))).hasSize(2 * VALUE_BYTES);
  }

  private static NodeStatus.Shard shard(Scene scene) {
    return scene.leader().status().shards().getFirst();
  }
}
