package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes take 15 MB a second of small commits, whose writes all go in the log. */
class HiccupTest {
  private static final int USERS = 30;
  private static final int OBJECTS = 1000;
  private static final int BYTES = 15_000;

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1L << 31));
  private final List<Machine> machines = scene.cluster.machines();
  private final List<Scene.User> users = new ArrayList<>();
  private final long[] ids = createObjects();
  private int begun;
  private int done;

  @Test
  void commitsWaitForALogThatHasPaused() {
    offer(500);
    long before = staged();

    machines.forEach(machine -> machine.setDiskStuck(true));
    offer(200);
    machines.forEach(machine -> machine.setDiskStuck(false));
    offer(500);

    scene.await("all commits are answered", () -> done == begun);
    assertThat(staged()).isEqualTo(before);
  }

  @Test
  void commitsAreStagedOnceTheLeadersLinksHaveBeenFullForLong() {
    for (Machine from : machines) {
      for (Machine to : machines) {
        scene.cluster.network().narrow(from.id(), to.id(), 12_000_000);
      }
    }
    offer(3000);

    scene.await("all commits are answered", () -> done == begun);
    assertThat(staged()).isGreaterThan(begun / 20);
  }

  private long[] createObjects() {
    for (int i = 0; i < USERS; i++) {
      users.add(scene.connect(machines.get(i % machines.size())));
    }
    return users
        .getFirst()
        .call(
            db ->
                db.update(
                    tx ->
                        IntStream.range(0, OBJECTS)
                            .mapToLong(_ -> tx.createApart(new byte[1]))
                            .toArray()));
  }

  /** One commit every millisecond. */
  private void offer(int millis) {
    for (int i = 0; i < millis; i++) {
      long id = ids[begun % OBJECTS];
      byte[] value = new byte[BYTES];
      scene.world.random().nextBytes(value);
      var _ =
          users
              .get(begun++ % USERS)
              .start(
                  db -> {
                    db.write(tx -> tx.overwrite(id, value));
                    return done++;
                  });
      scene.world.run(MILLIS);
    }
  }

  private long staged() {
    return scene.total("commits") - scene.total("commits_unstaged");
  }
}
