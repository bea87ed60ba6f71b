package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replica moves off a drained node, to one that has room for its data but not its baseline. */
class NoRoomForBaselinesTest {
  private static final long SMALL_BYTES = 100 << 20;

  /** Too little more for a replica to move there of its own accord. */
  private static final long SLIGHTLY_LARGER_BYTES = 120 << 20;

  private static final long LARGE_BYTES = 1 << 30;

  private final Scene scene = new Scene(cluster -> cluster.found(3, 1, 3), 1000);
  private final Random random = new Random(1);
  private final Machine drained = scene.cluster.machine(1);
  private final Machine gateway = scene.cluster.machine(2);
  private final Machine third = scene.cluster.machine(3);
  private final User user = scene.connect(gateway);
  private final byte[] approved = noise();
  private final long id = user.call(db -> db.update(tx -> tx.create(approved)));
  private final Machine small;

  NoRoomForBaselinesTest() {
    List<Long> deleted =
        user.call(
            db -> db.update(tx -> Stream.generate(this::noise).limit(25).map(tx::create).toList()));
    user.call(db -> db.history().keep("approved"));
    user.call(db -> db.write(tx -> deleted.forEach(tx::delete)));
    overwrite();
    scene.world.run(5 * SECONDS);
    small = add(SMALL_BYTES);
    small.setHistoryCapacity(-1);
    drain(drained);
    scene.await("the move", () -> shard().replicas().contains(small.id()));
    scene.world.run(20 * SECONDS);
    assertThat(small.status().waiting().toString()).contains("no room");
  }

  @Test
  void theReplicaMovesOnToANodeWithFarMoreRoom() {
    Machine large = add(LARGE_BYTES);

    awaitEndOfDrains(drained);
    assertHasTheBaseline(large);
  }

  @Test
  void theSmallNodeCanBeDrainedToo() {
    Machine next = add(SLIGHTLY_LARGER_BYTES);
    drain(small);

    awaitEndOfDrains(drained, small);
    assertHasTheBaseline(next);
  }

  @Test
  void theFirstDrainCanBeCalledOff() {
    drained.setCapacity(SMALL_BYTES);
    admit(drained);
    drain(small);

    awaitEndOfDrains(small);
    assertHasTheBaseline(drained);
  }

  @Test
  void anotherReplicaThatFillsMovesMeanwhile() {
    add(SLIGHTLY_LARGER_BYTES);
    third.setCapacity(1);
    third.growReserve(1 << 20);

    scene.await("relief", () -> !shard().replicas().contains(third.id()));
    overwrite();
    assertTheDrainedNodeStays();
  }

  @Test
  void theOldCopyStaysWhileTheNextNodeHasNoRoomEither() {
    Machine next = add(SMALL_BYTES);
    next.setHistoryCapacity(-1);
    drain(small);
    scene.await("the second move", () -> shard().replicas().contains(next.id()));
    assertTheDrainedNodeStays();

    drained.setCapacity(SMALL_BYTES);
    admit(drained);
    drain(next);

    awaitEndOfDrains(small, next);
    assertHasTheBaseline(drained);
  }

  @Test
  void theOldCopyStaysWhenTheSmallNodeFills() {
    small.setDiskFull(true);
    for (int i = 0; i < 9; i++) {
      overwrite();
    }
    assertTheDrainedNodeStays();

    Machine large = add(LARGE_BYTES);

    awaitEndOfDrains(drained);
    small.setDiskFull(false);
    assertHasTheBaseline(large);
  }

  @Test
  void theOldCopyStaysWhenTheSmallNodeDiesDuringTheNextMove() {
    Machine next = add(SLIGHTLY_LARGER_BYTES);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return from != next.id() || !(message instanceof PeerMessage.Read);
          }
        });
    drain(small);
    scene.await("the second move", () -> shard().moving() == next.id());
    small.crash();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());

    assertTheDrainedNodeStays();
  }

  private void assertTheDrainedNodeStays() {
    scene.world.run(40 * SECONDS);
    assertThat(isMember(drained)).isTrue();
  }

  /** The other replicas lose their disks, and can get no history back. */
  private void assertHasTheBaseline(Machine holder) {
    scene.await("the end of the move", () -> shard().moving() == 0);
    List<Integer> replicas = shard().replicas();
    assertThat(replicas).contains(holder.id());
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Past);
          }
        });
    for (Machine other : List.of(gateway, third)) {
      other.replaceDisk(new Disk());
      other.start();
      scene.world.run(10 * SECONDS);
    }
    assertThat(scene.connect(holder).<byte[]>call(db -> db.history().asOf("approved").get(id)))
        .isEqualTo(approved);
  }

  private void awaitEndOfDrains(Machine... nodes) {
    scene.await("the end of the drains", () -> Stream.of(nodes).noneMatch(this::isMember));
  }

  private boolean isMember(Machine node) {
    return gateway.status().members().stream().anyMatch(member -> member.node() == node.id());
  }

  private Machine add(long capacityBytes) {
    Machine added = scene.cluster.addMachine();
    added.setCapacity(capacityBytes);
    added.start();
    admit(added);
    return added;
  }

  private void admit(Machine node) {
    scene.order(gateway, new Admin.AddNode(node.id(), node.address(), ""));
  }

  private void drain(Machine node) {
    scene.order(gateway, new Admin.DrainNode(node.id()));
  }

  private void overwrite() {
    user.call(db -> db.write(tx -> tx.put(id, noise())));
  }

  private byte[] noise() {
    byte[] value = new byte[100_000];
    random.nextBytes(value);
    return value;
  }

  private NodeStatus.Shard shard() {
    return gateway.status().shards().getFirst();
  }
}
