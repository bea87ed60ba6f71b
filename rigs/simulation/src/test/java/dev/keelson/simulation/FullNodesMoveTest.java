package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves of a shard that has more than one replica on a full node. */
class FullNodesMoveTest {
  private static final int VALUE_BYTES = 50_000;

  private final Scene scene = new Scene(5, 1 << 12);
  private final User user = scene.connect(scene.leader());

  @Test
  void nodesThatAreNotFullButHaveNoRoomForACommitGiveUpReplicas() {
    long id = user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.world.run(3 * SECONDS);
    List<Integer> before = shardOf(id).replicas();
    scene.followers().stream()
        .filter(one -> before.contains(one.id()))
        .limit(2)
        .forEach(machine -> machine.setCapacity(20 * VALUE_BYTES));

    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[15 * VALUE_BYTES])));

    assertThat(shardOf(id).replicas()).isNotEqualTo(before);
  }

  @Test
  void writesResumeOnceTwoReplicasHaveLeftDisksThatAreMerelyFull() {
    long id = user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.world.run(3 * SECONDS);
    List<Integer> before = shardOf(id).replicas();
    List<Machine> full =
        scene.followers().stream().filter(one -> before.contains(one.id())).limit(2).toList();
    full.forEach(machine -> machine.setCapacity(1));
    full.forEach(machine -> machine.growReserve(4 * VALUE_BYTES));
    scene.await("first move", () -> !shardOf(id).replicas().equals(before));

    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES + 1])));

    assertThat(full).noneMatch(one -> shardOf(id).replicas().contains(one.id()));
    scene.await("end of both moves", () -> shardOf(id).moving() == 0);
  }

  @Test
  void aMoveEndsThoughAReplicaThatStaysFailsMeanwhile() {
    long id = user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.world.run(3 * SECONDS);
    List<Integer> before = shardOf(id).replicas();
    List<Machine> full =
        scene.followers().stream().filter(one -> before.contains(one.id())).limit(2).toList();
    boolean[] historyIsLate = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(historyIsLate[0]
                && message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.StretchTo);
          }
        });
    full.forEach(Machine::failWhenFull);
    full.forEach(machine -> machine.setCapacity(1));
    full.forEach(machine -> machine.growReserve(4 * VALUE_BYTES));

    // The first move gives the shard a majority with room, so the other full node misses a write.
    scene.await("first move", () -> !shardOf(id).replicas().equals(before));
    for (boolean written = false; !written; ) {
      try {
        user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES + 1])));
        written = true;
      } catch (OverloadedException refused) {
        assertThat(refused).hasMessageContaining("out of disk space");
      }
    }
    scene.world.run(3 * SECONDS);
    historyIsLate[0] = false;

    scene.await(
        "end of both moves",
        () ->
            shardOf(id).moving() == 0
                && full.stream().noneMatch(one -> shardOf(id).replicas().contains(one.id())));
  }

  @Test
  void aMoveEndsThoughTheLeavingReplicaHasFailedAndEarlyHistoryIsGone() {
    long id = user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.cluster.limitHistory(1000, 1 << 30);
    for (int i = 0; i < 20; i++) {
      user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES])));
      scene.world.run(SECONDS);
    }
    scene.cluster.limitHistory(1_000_000_000, 1 << 30);
    List<Integer> before = shardOf(id).replicas();
    Machine full =
        scene.followers().stream().filter(one -> before.contains(one.id())).findFirst().get();
    List<Machine> spare =
        scene.followers().stream().filter(one -> !before.contains(one.id())).toList();

    // It fails before there is a node to take its replica.
    spare.forEach(machine -> machine.growReserve(4 * VALUE_BYTES));
    spare.forEach(machine -> machine.setDiskFull(true));
    scene.world.run(SECONDS);
    full.growReserve(4 * VALUE_BYTES);
    full.failWhenFull();
    full.setCapacity(1);
    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES + 1])));
    scene.world.run(3 * SECONDS);
    spare.forEach(machine -> machine.setDiskFull(false));

    scene.await(
        "end of the move",
        () -> shardOf(id).moving() == 0 && !shardOf(id).replicas().contains(full.id()));
  }

  @Test
  void aSnapshotOutlastsTheMoveOfAFailedReplica() {
    long id = user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
    scene.cluster.limitHistory(1000, 1 << 30);
    scene.world.run(3 * SECONDS);
    List<Integer> before = shardOf(id).replicas();
    Machine full =
        scene.followers().stream().filter(one -> before.contains(one.id())).findFirst().get();
    List<Machine> spare =
        scene.followers().stream().filter(one -> !before.contains(one.id())).toList();
    User reader = scene.connect(full);
    Snapshot snapshot = reader.call(Database::snapshot);
    for (int i = 0; i < 20; i++) {
      user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES - 1])));
      scene.world.run(SECONDS);
    }

    spare.forEach(machine -> machine.growReserve(4 * VALUE_BYTES));
    spare.forEach(machine -> machine.setDiskFull(true));
    scene.world.run(SECONDS);
    full.growReserve(4 * VALUE_BYTES);
    full.failWhenFull();
    full.setCapacity(1);
    user.call(db -> db.write(tx -> tx.overwrite(id, new byte[VALUE_BYTES + 1])));
    scene.world.run(3 * SECONDS);
    assertThat(full.status().waiting()).anyMatch(line -> line.contains("waits for disk space"));

    spare.forEach(machine -> machine.setDiskFull(false));

    scene.await(
        "end of the move",
        () -> shardOf(id).moving() == 0 && !shardOf(id).replicas().contains(full.id()));
    assertThat(reader.<byte[]>call(_ -> snapshot.get(id))).hasSize(VALUE_BYTES);
  }

  private NodeStatus.Shard shardOf(long id) {
    return scene.leader().status().shards().get(Ids.shard(id));
  }
}
