package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's only replica moves off a full disk, which cannot follow the commits after that. */
class BaselineOnAFullLeaverTest {
  private static final byte[] APPROVED = {1, 2, 3};

  private final Scene scene = new Scene(cluster -> cluster.found(3, 2, 1), 1 << 10);
  private final Random random = new Random(1);
  private final User user = scene.connectAnywhere();
  private final long id = user.create(1)[0];

  @ParameterizedTest
  @ValueSource(ints = {90, 100})
  void itsBaselineMovesOnceThereIsRoom(int secondsFull) {
    user.call(db -> db.write(tx -> tx.put(id, APPROVED)));
    user.call(db -> db.history().keep("approved"));
    overwrite();
    Machine full = scene.cluster.machine(replicas().getFirst());
    full.setCrammed(true);
    full.setDiskFull(true);
    scene.await("the move", () -> !replicas().contains(full.id()));
    scene.cluster.machines().forEach(Machine::keepNoHistory);
    full.crash();
    for (int i = 0; i < 50; i++) {
      overwrite();
      scene.world.run(SECONDS / 10);
    }
    full.start();
    scene.world.run(secondsFull * SECONDS);

    full.setCrammed(false);
    full.setDiskFull(false);
    scene.await(
        "health",
        () ->
            scene.cluster.machines().stream().allMatch(each -> each.status().waiting().isEmpty()));
    full.crash();
    assertThat(scene.connectAnywhere().<byte[]>call(db -> db.history().asOf("approved").get(id)))
        .isEqualTo(APPROVED);
  }

  private void overwrite() {
    user.call(db -> db.write(tx -> tx.put(id, noise())));
  }

  /** Too large for the log, so a replica needs room to stage it. */
  private byte[] noise() {
    byte[] value = new byte[100_000];
    random.nextBytes(value);
    return value;
  }

  private List<Integer> replicas() {
    return scene.followers().getFirst().status().shards().get(Ids.shard(id)).replicas();
  }
}
