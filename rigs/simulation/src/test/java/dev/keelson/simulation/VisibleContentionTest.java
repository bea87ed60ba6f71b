package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Workstations draw numbers from one counter, and spend nearly all their time queueing for it. */
final class VisibleContentionTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private boolean working = true;
  private long calls;
  private long callMicros;

  @Test
  void theCommitTimeShowsWhatUsersWaitFor() {
    scene.cluster.makeThreadsAlike();
    long counter = scene.connect(scene.leader()).create(1)[0];
    List<Supplier<Long>> writers = Stream.generate(() -> keepDrawing(counter)).limit(32).toList();
    scene.world.run(2 * SECONDS);
    calls = 0;
    callMicros = 0;
    long commitsBefore = scene.total("commits");
    long microsBefore = scene.total("commit_micros");

    scene.world.run(3 * SECONDS);

    long commits = scene.total("commits") - commitsBefore;
    long shown = (scene.total("commit_micros") - microsBefore) / commits;
    long felt = callMicros / calls;
    working = false;
    assertThat(writers).allMatch(writer -> writer.get() > 0);
    assertThat(shown).isBetween(felt / 2, felt + felt / 10);
  }

  private Supplier<Long> keepDrawing(long counter) {
    User user = scene.connect(scene.leader());
    return user.start(
        db -> {
          long last = 0;
          while (working) {
            long began = scene.world.nowMicros();
            last =
                db.write(
                    tx -> {
                      tx.put(counter, new byte[] {(byte) (tx.get(counter)[0] + 1)});
                      user.workstation.sleep(MILLIS);
                    });
            callMicros += scene.world.nowMicros() - began;
            calls++;
          }
          return last;
        });
  }
}
