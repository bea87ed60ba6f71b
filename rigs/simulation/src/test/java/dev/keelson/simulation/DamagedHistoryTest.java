package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits flip in history files that nobody reads. */
class DamagedHistoryTest {
  private static final byte[] APPROVED = "approved".repeat(3000).getBytes(StandardCharsets.UTF_8);

  private Scene scene;
  private List<Machine> machines;
  private User user;
  private long[] ids;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theScrubReplacesEachCopyBeforeTheNextIsHit(boolean inArchives) {
    long commit = approveAndChange(3);
    if (inArchives) {
      scene.cluster.limitHistory(1000, Long.MAX_VALUE);
      while (user.<Long>call(db -> db.history().oldest()) <= commit + 1) {
        user.increment(ids[1]);
        scene.world.run(SECONDS);
      }
    }
    // The value is now in a patch or an archive of each node, and in no store.
    for (Machine machine : machines) {
      machine.replaceDisk(new Disk());
      machine.start();
      settle();
    }

    for (Machine machine : machines) {
      damageEveryCopy(machine);
      settle();
    }

    assertThat(user.<byte[]>call(db -> db.history().asOf("approved").get(ids[0])))
        .isEqualTo(APPROVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aVersionThatIsDamagedEverywhereCostsNoOtherHistory(int nodes) {
    long commit = approveAndChange(nodes);
    machines.forEach(DamagedHistoryTest::damageEveryCopy);
    settle();

    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(user.<byte[]>call(db -> db.history().asOf(commit - 1).get(ids[0]))).hasSize(1);
  }

  private long approveAndChange(int nodes) {
    scene = new Scene(cluster -> cluster.found(nodes, 2, nodes));
    machines = List.copyOf(scene.cluster.machines());
    user = scene.connect(scene.leader());
    ids = user.create(2);
    user.call(db -> db.write(tx -> tx.put(ids[0], APPROVED)));
    long commit = user.call(db -> db.history().keep("approved").commit());
    user.call(db -> db.write(tx -> tx.put(ids[0], new byte[2])));
    settle();
    return commit;
  }

  private static void damageEveryCopy(Machine machine) {
    int copies = 0;
    while (machine.disk().damageHistoryAt(APPROVED)) {
      copies++;
    }
    assertThat(copies).isPositive();
  }

  /** Long enough for a scrub. */
  private void settle() {
    scene.world.run(90 * SECONDS);
    scene.await(
        "health",
        () -> machines.stream().allMatch(machine -> machine.status().waiting().isEmpty()));
  }
}
