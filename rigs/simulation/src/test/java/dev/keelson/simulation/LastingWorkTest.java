package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.nio.file.Path;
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
