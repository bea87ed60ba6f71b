package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuilt node whose peers have more history than it has room for. */
class HistoryOnASmallDiskTest {
  private static final int MIB = 1 << 20;

  /** Checkpoints, and so the files of a fetch, are larger than the room. */
  private static final Tuning LARGE_FILES =
      new Tuning(
          128 * MIB,
          5 * SECONDS,
          64 * MIB,
          2 * SECONDS,
          1 << 12,
          MIB,
          1 << 24,
          MIB,
          1 << 30,
          300 * SECONDS,
          48,
          0,
          1);

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void fetchingStopsWithinAnAnswerOfTheRoom(int mebibytes) {
    Scene scene = new Scene(3, Conditions.CALM, LARGE_FILES);
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    Random random = new Random(1);
    for (int version = 0; version < 80; version++) {
      byte[] value = new byte[MIB / 4];
      random.nextBytes(value);
      var _ = user.call(db -> db.write(tx -> tx.put(id, value)));
    }
    scene.world.run(6 * SECONDS);

    Machine small = scene.followers().getFirst();
    long roomBytes = (long) mebibytes * MIB;
    small.setHistoryCapacity(roomBytes);
    small.replaceDisk(new Disk());
    small.start();
    for (int look = 0; look < 10_000; look++) {
      scene.world.run(MILLIS);
      assertThat(small.disk().historyBytes()).isLessThan(roomBytes + 2 * MIB);
    }
    assertThat(small.measure("history_versions_fetched")).isGreaterThan(3L * mebibytes);
    assertThat(small.status().waiting()).isEmpty();
  }
}
