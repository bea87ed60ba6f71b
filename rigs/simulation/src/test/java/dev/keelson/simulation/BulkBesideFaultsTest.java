package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Large commits that have a majority go on, whatever the other nodes and shards do. */
class BulkBesideFaultsTest {
  private static final Tuning TUNING = Tuning.forHeap(1 << 29);

  @Test
  void anUploadOutlastsTheRestartsOfOneReplica() {
    Scene scene = new Scene(3, Conditions.CALM, TUNING);
    Machine restless = scene.followers().getFirst();
    Scene.User writer = scene.connect(scene.leader());
    long id = writer.create(1)[0];
    for (Machine other : scene.followers()) {
      scene.cluster.network().narrow(scene.leader().id(), other.id(), 4_000_000);
    }
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    var _ = writer.start(db -> db.write(tx -> tx.overwrite(id, new byte[16 << 20])));

    for (int i = 0; i < 10 && replies.isEmpty(); i++) {
      restless.crash();
      scene.world.run(200 * MILLIS);
      restless.start();
      scene.world.run(2300 * MILLIS);
    }

    assertThat(replies).first().isInstanceOf(Reply.Committed.class);
  }

  @Test
  void commitsToAShardWithoutAMajorityTakeNoCreditAndGoOnOnceItHasOne() {
    Scene scene = new Scene(cluster -> cluster.found(5, 5, 3));
    List<NodeStatus.Shard> shards = scene.leader().status().shards();
    List<Integer> down = shards.getFirst().replicas().subList(0, 2);
    Machine survivor = scene.cluster.machine(shards.getFirst().replicas().getLast());
    long doomed = createOn(scene, shard -> shard == 0);
    long sound =
        createOn(
            scene,
            shard ->
                shards.get(shard).replicas().contains(survivor.id())
                    && !shards.get(shard).replicas().containsAll(down));
    Scene.User bystander = scene.connect(survivor);
    List<Scene.User> writers = Stream.generate(() -> scene.connect(survivor)).limit(3).toList();
    writers.forEach(writer -> writer.read(doomed));
    down.forEach(node -> scene.cluster.machine(node).crash());
    scene.world.run(3 * SECONDS);
    bystander.increment(sound);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    List<Supplier<Long>> saves =
        writers.stream()
            .map(user -> user.start(db -> db.write(tx -> tx.overwrite(doomed, new byte[9 << 20]))))
            .toList();
    scene.world.run(100 * MILLIS);

    bystander.call(db -> db.write(tx -> tx.overwrite(sound, new byte[200_000])));

    assertThat(replies).as("ended before any of the others").hasSize(1);
    scene.await("refusal", () -> replies.size() > 1);
    assertThat(replies.get(1).toString()).contains("Shard 0 does not have a majority");
    scene.cluster.machine(down.getFirst()).start();
    scene.cluster.machine(down.getLast()).start();
    assertThat(saves.stream().map(Supplier::get)).doesNotHaveDuplicates();
  }

  @Test
  void aReplicaWithASlowDiskIsNamedAndItsCreditIsNotWaitedFor() {
    Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 27));
    Machine slow = scene.followers().getFirst();
    List<Scene.User> users =
        List.of(scene.connect(scene.leader()), scene.connect(scene.followers().getLast()));
    long[] ids = users.getFirst().create(60);
    scene.world.run(6 * SECONDS);
    slow.narrowDisk(4_000_000);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);

    for (int i = 0; i < ids.length; i++) {
      long id = ids[i];
      var _ = users.get(i % 2).start(db -> db.write(tx -> tx.overwrite(id, new byte[1 << 20])));
      scene.world.run(100 * MILLIS);
    }

    assertThat(scene.leader().status().slow())
        .extracting(NodeStatus.Slow::node)
        .containsExactly(slow.id());
    assertThat(replies).hasSize(ids.length).hasOnlyElementsOfType(Reply.Committed.class);
  }

  private static long createOn(Scene scene, IntPredicate shard) {
    return Stream.generate(() -> scene.connect(scene.leader()).create(1)[0])
        .limit(20)
        .filter(id -> shard.test(Ids.shard(id)))
        .findFirst()
        .orElseThrow();
  }
}
