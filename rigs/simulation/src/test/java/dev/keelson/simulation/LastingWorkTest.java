package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LastingWorkTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keelson.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEditThatReturnedIsSavedOnce(long seed) {
    assertThat(LastingWork.run(seed, null)).containsKey("lasting saves");
  }

  @Test
  void aFileKeepsTheIdsThatItWasGivenInAHistoryThatIsRolledBack(@TempDir Path folder) {
    Scene scene = new Scene();
    Path file = folder.resolve("work");
    Scene.User ann = scene.connect(scene.leader());
    long id = ann.create(1)[0];
    List<Machine> machines = scene.cluster.machines();
    List<Disk> copies =
        machines.stream().map(each -> each.disk().afterPowerCut(scene.world)).toList();
    long created =
        scene
            .connectAnywhere()
            .call(
                db -> {
                  try (db) {
                    return db.edit(file).update("create", tx -> tx.create(new byte[] {7}, id));
                  }
                });
    machines.forEach(each -> each.replaceDisk(copies.get(each.id() - 1)));
    machines.forEach(Machine::start);
    scene.await("leader", () -> scene.cluster.leader().isPresent());

    Scene.User later = scene.connectAnywhere();
    later.call(db -> db.edit(file).save());
    assertThat(later.read(created)).isEqualTo(7);
  }

  @Test
  void aSaveReturnsTheCommitOfAnEarlierRunsSaveWhoseEditsItListed(@TempDir Path folder)
      throws IOException {
    Scene scene = new Scene();
    Scene.User colleague = scene.connect(scene.leader());
    long id = colleague.create(1)[0];
    Scene.User ann = scene.connectFrom(SECONDS, options -> options);
    EditingSession first = ann.call(db -> db.edit(folder.resolve("work")));
    ann.call(_ -> first.write("widen", tx -> tx.modify(id, _ -> new byte[] {7})));
    var _ = ann.start(_ -> first.save());
    while (colleague.read(id) != 7) {
      scene.world.run(10 * MILLIS);
    }
    Path crashed = Files.copy(folder.resolve("work"), folder.resolve("crashed"));

    Scene.User later = scene.connect(scene.leader(), Duration.ofSeconds(5));
    scene.cluster.machines().forEach(machine -> machine.program().freeze());
    EditingSession session = later.call(db -> db.edit(crashed));
    assertThat(session.edits()).hasSize(1);
    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    scene.world.run(20 * SECONDS);

    long committed = later.call(db -> db.read(view -> view.version(id)));
    assertThat(later.<Long>call(_ -> session.save())).isEqualTo(committed);
    assertThat(later.<Long>call(_ -> session.save())).isEqualTo(Commit.NONE);
  }

  /** The commit numbers of the other history overtake those that the edit has read. */
  @Test
  void aFileClashesByValueAfterAllDisksAreRolledBack(@TempDir Path folder) {
    Scene scene = new Scene();
    Path file = folder.resolve("work");
    Scene.User ann = scene.connect(scene.leader());
    long id = ann.create(1)[0];
    List<Machine> machines = scene.cluster.machines();
    List<Disk> copies =
        machines.stream().map(each -> each.disk().afterPowerCut(scene.world)).toList();
    ann.increment(id);
    ann.call(
        db -> {
          try (db) {
            return db.edit(file)
                .write("double", tx -> tx.put(id, new byte[] {(byte) (2 * tx.get(id)[0])}));
          }
        });
    machines.forEach(each -> each.replaceDisk(copies.get(each.id() - 1)));
    machines.forEach(Machine::start);
    scene.await("leader", () -> scene.cluster.leader().isPresent());
    Scene.User later = scene.connectAnywhere();
    later.call(db -> db.write(tx -> tx.put(id, new byte[] {50})));

    assertThatThrownBy(
            () ->
                later.call(
                    db -> {
                      try (EditingSession session = db.edit(file)) {
                        return session.save();
                      }
                    }))
        .isInstanceOf(ConflictException.class);
    assertThat(later.read(id)).isEqualTo(50);
  }
}
