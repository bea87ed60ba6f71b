package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that lack writes for which their disks have no room. */
class FailedReplicasTest {
  private static final int VALUE_BYTES = 50_000;

  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());
  private final Machine first = scene.followers().getFirst();
  private final Machine second = scene.followers().getLast();

  @BeforeEach
  void failWhenFull() {
    first.failWhenFull();
    second.failWhenFull();
  }

  @Test
  void twoFullReplicasThatLackDifferentWritesBothReachTheDeletions() {
    long one = create();
    long other = create();
    long kept = create();
    scene.world.run(3 * SECONDS);
    first.setCapacity(VALUE_BYTES / 2);
    long missedByFirst = create();
    scene.world.run(3 * SECONDS);

    second.crash();
    second.setCapacity(VALUE_BYTES * 3 / 2);
    delete(one);
    second.start();
    delete(other);
    scene.await("the deletions", () -> second.disk().liveBytes() < 3 * VALUE_BYTES);
    assertThat(first.isOverCapacity()).isTrue();

    delete(kept);
    delete(missedByFirst);

    scene.await(
        "recovery",
        () ->
            scene.cluster.machines().stream()
                .allMatch(machine -> machine.status().waiting().isEmpty()));
    assertThat(second.disk().liveBytes()).isLessThan(VALUE_BYTES);
  }

  @Test
  void aFullReplicaFetchesNothingThatItRefusedAndSaysWhatItWaitsFor() {
    create();
    scene.world.run(3 * SECONDS);
    long held = first.disk().liveBytes();
    first.setCapacity(held - 1);
    create();
    scene.world.run(10 * SECONDS);

    assertThat(first.disk().liveBytes()).isEqualTo(held);
    assertThat(first.status().waiting()).anyMatch(line -> line.contains("waits for disk space"));

    first.setCapacity(Long.MAX_VALUE);
    scene.await("recovery", () -> first.status().waiting().isEmpty());
    assertThat(first.disk().liveBytes()).isEqualTo(held + VALUE_BYTES);
  }

  @Test
  void aFullReplicaReachesTheDeletionsThoughAPeerDiesBeforeItHasSavedWhatThatLacks() {
    long one = create();
    long other = create();
    scene.world.run(3 * SECONDS);
    first.setCapacity(VALUE_BYTES * 3 / 2);
    long missed = create();
    second.crash();
    scene.world.run(3 * SECONDS);

    delete(one);
    delete(other);
    delete(missed);

    scene.await("room", () -> !first.isOverCapacity());
    create();
  }

  private long create() {
    return user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
  }

  private void delete(long id) {
    user.call(db -> db.write(tx -> tx.delete(id)));
  }
}
