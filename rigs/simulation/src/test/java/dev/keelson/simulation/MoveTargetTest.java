package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Request.Admin;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A drained replica can go to two nodes. Both fit its data, but only one fits its baseline. */
class MoveTargetTest {
  private static final long SMALL_BYTES = 1 << 20;
  private static final long LARGE_BYTES = 1 << 30;

  private final Scene scene = new Scene(cluster -> cluster.found(3, 1, 3), 1000);
  private final Random random = new Random(1);
  private final Machine drained = scene.cluster.machine(1);
  private final Machine gateway = scene.cluster.machine(2);

  /** Leaves 0.1 MB of data, and a baseline of 2.5 MB. */
  MoveTargetTest() {
    User user = scene.connect(gateway);
    List<Long> ids =
        user.call(
            db -> db.update(tx -> Stream.generate(this::noise).limit(25).map(tx::create).toList()));
    user.call(db -> db.history().keep("approved"));
    user.call(db -> db.write(tx -> ids.stream().skip(1).forEach(tx::delete)));
    scene.world.run(5 * SECONDS);
  }

  @Test
  void itGoesToTheLargeNodeIfThatWasAddedFirst() {
    Machine large = add(LARGE_BYTES);
    add(SMALL_BYTES);

    assertThat(replicasAfterTheFirstMove()).contains(large.id());
  }

  @Test
  void itGoesToTheLargeNodeIfThatWasAddedLast() {
    add(SMALL_BYTES);
    Machine large = add(LARGE_BYTES);

    assertThat(replicasAfterTheFirstMove()).contains(large.id());
  }

  private List<Integer> replicasAfterTheFirstMove() {
    scene.order(gateway, new Admin.DrainNode(drained.id()));
    scene.await("the move", () -> !replicas().contains(drained.id()));
    return replicas();
  }

  private Machine add(long capacityBytes) {
    Machine added = scene.cluster.addMachine();
    added.setCapacity(capacityBytes);
    added.setHistoryCapacity(capacityBytes);
    added.start();
    scene.order(gateway, new Admin.AddNode(added.id(), added.address(), ""));
    scene.world.run(5 * SECONDS);
    return added;
  }

  private byte[] noise() {
    byte[] value = new byte[100_000];
    random.nextBytes(value);
    return value;
  }

  private List<Integer> replicas() {
    return gateway.status().shards().getFirst().replicas();
  }
}
