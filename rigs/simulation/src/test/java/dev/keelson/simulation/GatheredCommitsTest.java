package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Commits that gather in one entry of the log share its time. */
class GatheredCommitsTest {
  private record Save(Instant written, long number, Instant confirmed) {}

  private final Scene scene = new Scene(cluster -> cluster.found(3, 2, 3));

  @Test
  void everyCommitIsDatedBetweenItsLastWriteAndItsAnswer() {
    List<User> users = new ArrayList<>();
    List<long[]> objects = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      users.add(scene.connect(scene.leader()));
      objects.add(users.getLast().create(40));
    }
    List<Supplier<Save>> saves = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      for (int i = 0; i < users.size(); i++) {
        long id = objects.get(i)[round];
        saves.add(users.get(i).start(db -> save(db, id)));
        scene.world.run(170);
      }
    }

    for (Save save : saves.stream().map(Supplier::get).toList()) {
      Instant time = users.getFirst().call(db -> db.history().commit(save.number).time());
      assertThat(time).isBetween(save.written, save.confirmed);
    }
  }

  private Save save(Database database, long id) {
    Instant[] written = {now()};
    long number =
        database.write(
            tx -> {
              tx.put(id, new byte[2]);
              written[0] = now();
            });
    return new Save(written[0], number, now());
  }

  private Instant now() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + scene.world.nowMicros() / MILLIS);
  }
}
