package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies and votes follow the nodes as a cluster grows and shrinks. */
class GrowthTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aClusterThatHasGrownToThreeSurvivesTheLossOfAnyDisk(int first) {
    Scene scene = founded(Collections.nCopies(first, ""), first);
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    for (int nodes = first + 1; nodes <= 3; nodes++) {
      add(scene);
      awaitCopies(scene, nodes);
    }
    user.increment(id);

    for (Machine machine : scene.cluster.machines()) {
      replaceDisk(scene, machine);
    }

    assertThat(scene.connectAnywhere().read(id)).isEqualTo(1);
  }

  @Test
  void copiesStopRisingAtThree() {
    Scene scene = founded(List.of(""), 1);
    for (int added = 0; added < 4; added++) {
      add(scene);
    }
    awaitCopies(scene, 3);
    scene.world.run(10 * SECONDS);
    assertThat(scene.leader().status().shards()).allMatch(one -> one.replicas().size() == 3);
  }

  @Test
  void copiesThatTheOperatorAskedForDoNotRise() {
    Scene scene = new Scene(cluster -> cluster.found(1, 2, 1));
    add(scene);
    add(scene);
    scene.world.run(10 * SECONDS);
    assertThat(scene.leader().status().shards()).allMatch(one -> one.replicas().size() == 1);
  }

  @Test
  void aClusterThatIsShortOfCopiesAtItsStartIsMended() {
    awaitCopies(founded(List.of("", "", ""), 1), 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeOfASmallClusterCanBeReplaced(int nodes) {
    Scene scene = founded(Collections.nCopies(nodes, ""), nodes);
    Machine old = scene.leader();
    User user = scene.connect(old);
    long id = user.create(1)[0];
    Machine added = add(scene);
    awaitCopies(scene, nodes + 1);
    user.increment(id);

    scene.order(added, new Request.Admin.DrainNode(old.id()));
    scene.await("drain", () -> added.status().members().size() == nodes);
    old.crash();

    assertThat(scene.connect(added).read(id)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void twoNodesOfThreeAreDrainedThoughOneOfThemIsDead(int dead) {
    Scene scene = founded(List.of(""), 1);
    Machine staying = add(scene);
    awaitCopies(scene, 2);
    add(scene);
    awaitCopies(scene, 3);
    User user = scene.connect(staying);
    long id = user.create(1)[0];
    scene.cluster.machine(dead).crash();
    user.increment(id);
    scene.world.run(5 * SECONDS);

    scene.order(staying, new Request.Admin.DrainNode(1));
    scene.order(staying, new Request.Admin.DrainNode(3));
    scene.await("drain", () -> staying.status().members().size() == 1);
    scene.cluster.machine(4 - dead).crash();

    assertThat(scene.connect(staying).read(id)).isEqualTo(1);
  }

  @Test
  void aShardWithTwoCopiesGetsItsThirdThoughOneIsDead() {
    Scene scene = founded(List.of(""), 1);
    Machine first = scene.leader();
    Machine second = add(scene);
    awaitCopies(scene, 2);
    User user = scene.connect(first);
    long id = user.create(1)[0];
    user.increment(id);
    boolean[] mayCopy = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return mayCopy[0] || from != 3 || !(message instanceof PeerMessage.Read);
          }
        });
    add(scene);
    scene.await("third vote", () -> voters(scene) == 3);
    scene.world.run(SECONDS);
    assertThat(first.status().shards()).allMatch(one -> one.replicas().size() == 2);
    second.crash();
    scene.world.run(10 * SECONDS);
    mayCopy[0] = true;

    scene.await(
        "third copies",
        () -> first.status().shards().stream().allMatch(one -> one.replicas().size() == 3));
    user.increment(id);
    assertThat(user.read(id)).isEqualTo(2);
  }

  @Test
  void aDeadNodeIsDrainedOfShardsWithTwoCopies() {
    Scene scene = new Scene(cluster -> cluster.found(3, 3, 2));
    Machine leader = scene.leader();
    User user = scene.connect(leader);
    long[] ids = user.create(6);
    Machine dead = scene.followers().getFirst();
    dead.crash();
    scene.world.run(10 * SECONDS);

    scene.order(leader, new Request.Admin.DrainNode(dead.id()));
    scene.await("drain", () -> leader.status().members().size() == 2);

    for (long id : ids) {
      user.increment(id);
      assertThat(user.read(id)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShardWithTwoCopiesOutlivesTheDeathOfEitherInAMove(int place) {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 2));
    Machine watcher = scene.cluster.machine(5);
    User user = scene.connect(watcher);
    long id = user.create(1)[0];
    long first = user.increment(id);
    user.increment(id);
    Machine leaver = moveUntilReplicasChange(scene, watcher);
    Machine dead = scene.cluster.machine(replicas(watcher).get(place));
    dead.crash();

    scene.order(watcher, new Request.Admin.DrainNode(dead.id()));
    user.increment(id);
    scene.await("drains", () -> watcher.status().members().size() == 3);
    leaver.crash();

    assertThat(user.read(id)).isEqualTo(3);
    assertThat(user.<Byte>call(db -> valueAt(db, id, first))).isEqualTo((byte) 1);
  }

  @Test
  void aShardWithTwoCopiesOutlivesBothOldOnesOnceTheNewOneIsWhole() {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 2));
    Machine watcher = scene.cluster.machine(5);
    User user = scene.connect(watcher);
    long id = user.create(1)[0];
    user.increment(id);
    Machine staying = scene.cluster.machine(replicas(watcher).getLast());
    Machine leaver = moveUntilReplicasChange(scene, watcher);
    staying.crash();
    scene.world.run(SECONDS);
    leaver.crash();
    scene.world.run(5 * SECONDS);

    scene.order(watcher, new Request.Admin.DrainNode(staying.id()));
    scene.await("drains", () -> watcher.status().members().size() == 3);
    user.increment(id);

    assertThat(user.read(id)).isEqualTo(2);
  }

  /** Drains the first replica of the only shard, and returns it while it is still the leaver. */
  private static Machine moveUntilReplicasChange(Scene scene, Machine watcher) {
    int leaver = replicas(watcher).getFirst();
    scene.order(watcher, new Request.Admin.DrainNode(leaver));
    scene.await("new replicas", () -> !replicas(watcher).contains(leaver));
    assertThat(watcher.status().shards().getFirst().moving()).isEqualTo(leaver);
    return scene.cluster.machine(leaver);
  }

  private static List<Integer> replicas(Machine watcher) {
    return watcher.status().shards().getFirst().replicas();
  }

  private static byte valueAt(Database db, long id, long commit) {
    try (Snapshot past = db.history().asOf(commit)) {
      return past.get(id)[0];
    }
  }

  @Test
  void writesInTheLogAreNotCommittedByVotersThatAreNotTheirReplicas() {
    Scene scene = new Scene(cluster -> cluster.found(2, 1, 2));
    Machine leader = scene.leader();
    Machine follower = scene.followers().getFirst();
    User user = scene.connect(leader);
    long id = user.create(1)[0];
    boolean[] thirdIsInStep = {false};
    boolean[] thirdMayVote = {false};
    boolean[] followerMissesEntries = {false};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (from == 3 && message instanceof PeerMessage.Appended reply && !reply.rejoining()) {
              thirdIsInStep[0] = true;
              return thirdMayVote[0];
            }
            return !(followerMissesEntries[0]
                && to == follower.id()
                && message instanceof PeerMessage.Append append
                && !append.entries().isEmpty());
          }
        });
    add(scene);
    scene.await("third node", () -> thirdIsInStep[0]);
    // Among more nodes than replicas, only a hot object's writes go in the log.
    IntStream.range(0, 10).forEach(_ -> user.increment(id));
    long before = leader.status().commitNumber();

    followerMissesEntries[0] = true;
    Supplier<Long> increment = user.startIncrement(id);
    scene.world.run(SECONDS / 10);
    thirdMayVote[0] = true;
    scene.world.run(SECONDS);
    assertThat(leader.status().commitNumber()).isEqualTo(before);

    followerMissesEntries[0] = false;
    assertThat(increment.get()).isEqualTo(before + 1);
    scene.await("third vote", () -> voters(scene) == 3);
  }

  @Test
  void threeZonesSurviveTheLossOfTheOneWithMostNodes() {
    Scene scene = founded(List.of("west", "north", "east", "east", "east"), 3);
    assertSurvivesTheLossOf(scene, "east");
  }

  @Test
  void votersThatCrowdAZoneAreThinnedOnceThereAreThreeZones() {
    Scene scene = founded(List.of("west", "north", "east", "east", "east"), 3);
    scene.order(scene.leader(), inZone(scene.cluster.machine(2), "west"));
    scene.await("five voters", () -> voters(scene) == 5);
    scene.order(scene.leader(), inZone(scene.cluster.machine(2), "north"));
    scene.await("three voters", () -> voters(scene) == 3);
    scene.world.run(10 * SECONDS);

    assertSurvivesTheLossOf(scene, "east");
  }

  private static void assertSurvivesTheLossOf(Scene scene, String zone) {
    User user = scene.connect(scene.cluster.machine(1));
    long id = user.create(1)[0];
    for (NodeStatus.Member member : scene.leader().status().members()) {
      if (member.zone().equals(zone)) {
        scene.cluster.machine(member.node()).crash();
      }
    }
    user.increment(id);
    assertThat(user.read(id)).isEqualTo(1);
  }

  private static long voters(Scene scene) {
    return scene.cluster.machine(1).status().members().stream()
        .filter(NodeStatus.Member::voter)
        .count();
  }

  private static Scene founded(List<String> zones, int replication) {
    return new Scene(cluster -> cluster.found(zones, 2, replication));
  }

  private static Request.Admin inZone(Machine machine, String zone) {
    return new Request.Admin.AddNode(machine.id(), machine.address(), zone);
  }

  private static Machine add(Scene scene) {
    Machine added = scene.cluster.addMachine();
    added.start();
    scene.order(scene.cluster.machine(1), inZone(added, ""));
    return added;
  }

  private static void replaceDisk(Scene scene, Machine machine) {
    machine.crash();
    machine.replaceDisk(new Disk());
    machine.start();
    awaitReadiness(scene);
  }

  private static void awaitCopies(Scene scene, int copies) {
    scene.await(
        copies + " copies",
        () ->
            voters(scene) >= copies
                && scene.cluster.machine(1).status().shards().stream()
                    .allMatch(one -> one.replicas().size() == copies && one.moving() == 0));
    awaitReadiness(scene);
  }

  private static void awaitReadiness(Scene scene) {
    scene.await(
        "readiness",
        () -> scene.cluster.machines().stream().allMatch(m -> m.status().waiting().isEmpty()));
  }
}
