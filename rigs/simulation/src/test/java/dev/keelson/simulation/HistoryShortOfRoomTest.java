package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks run out of room before the history has reached its share. */
class HistoryShortOfRoomTest {
  enum Filling {
    BY_DATA,
    BY_DATA_WITHOUT_RESERVE,
    CRAMMED
  }

  private static final int VALUE_BYTES = 10_000;
  private static final int ROOM_BYTES = 300 * VALUE_BYTES;

  private final Scene scene = new Scene();
  private final List<Machine> machines = scene.cluster.machines();
  private final User user = scene.connectAnywhere();
  private final long id = user.create(1)[0];
  private final Random random = new Random(1);

  HistoryShortOfRoomTest() {
    scene.cluster.limitHistory(Long.MAX_VALUE, 2 * ROOM_BYTES);
  }

  @Test
  void noNodeFetchesWhatItDroppedThoughItsMergesTakeRoomAndGiveItBack() {
    for (int i = 0; i < 600; i++) {
      for (Machine machine : machines) {
        boolean merges = i / 30 % machines.size() == machine.id() - 1;
        machine.setHistoryCapacity(merges ? ROOM_BYTES / 2 : ROOM_BYTES);
      }
      overwrite();
      assertOldestIsReadable();
      assertThat(machines).allMatch(machine -> machine.status().waiting().isEmpty());
    }

    assertThat(user.<Long>call(db -> db.history().oldest())).isPositive();
    assertThat(scene.total("history_versions_fetched")).isZero();
  }

  @Test
  void theHorizonRisesBeforeEqualDisksDropACommit() {
    machines.forEach(machine -> machine.setHistoryCapacity(ROOM_BYTES));
    for (int i = 0; i < 500; i++) {
      overwrite();
      assertOldestIsReadable();
    }

    assertThat(user.<Long>call(db -> db.history().oldest())).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 2})
  void theStatusSaysHowFarWhatIsLeftReaches(int smallDisks) {
    machines.stream().limit(smallDisks).forEach(machine -> machine.setHistoryCapacity(ROOM_BYTES));
    scene.cluster.limitHistory(Long.MAX_VALUE, Long.MAX_VALUE);
    Map<Long, Long> madeMicros = new HashMap<>();
    for (int i = 0; i < 400; i++) {
      madeMicros.put(overwrite(), scene.world.nowMicros());
    }
    // Beside a disk that has room, the others first try to fetch it again.
    scene.world.run(smallDisks < machines.size() ? scene.cluster.tuning().deadNodeMicros() : 0);

    long oldest = scene.leader().measure("history_oldest_commit");
    assertThat(scene.leader().measure("history_reach_seconds"))
        .isCloseTo((scene.world.nowMicros() - madeMicros.get(oldest)) / SECONDS, within(2L));
  }

  @Test
  void theHorizonRisesBeforeOtherProgramsHaveDisplacedTheLastCopy() {
    work(50);
    scene.world.run(10 * SECONDS);

    for (Machine machine : machines) {
      assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
      machine.setSpareForHistory(-ROOM_BYTES);
      for (int i = 0; i < 40; i++) {
        overwrite();
        assertOldestIsReadable();
      }
    }

    assertThat(user.<Long>call(db -> db.history().oldest())).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void theHorizonRisesBeforeFullDisksDropACommit(Filling filling) {
    long lastCommit = work(50);
    scene.connectAnywhere().call(Database::snapshot); // No later span is joined to a pinned one.

    for (Machine machine : machines) {
      machine.setReserveFitsHistory(filling != Filling.BY_DATA_WITHOUT_RESERVE);
      machine.setCrammed(filling == Filling.CRAMMED);
      if (filling == Filling.CRAMMED) {
        machine.setDiskFull(true);
      } else {
        machine.growReserve(1 << 30);
        machine.setCapacity(1);
      }
    }
    int reads = 0;
    for (int i = 0; i < 1000; i++) {
      if (i % 10 == 0 && filling != Filling.CRAMMED) {
        String name = "root " + i;
        lastCommit = user.call(db -> db.write(tx -> tx.setRoot(name, id)));
      }
      scene.world.run(SECONDS / 50);
      long oldest = user.call(db -> db.history().oldest());
      // Full disks may give up all history, but only after their notice.
      if (oldest != lastCommit && readUnlessTheHorizonRises(oldest)) {
        reads++;
      }
    }

    assertThat(reads).isPositive();
    assertThat(user.<Long>call(db -> db.history().oldest())).isPositive();
  }

  @Test
  void aSnapshotOutlastsNewDisksThatHaveNoRoomForTheHistoryAroundIt() {
    User reader = scene.connectAnywhere();
    Snapshot snapshot = reader.call(Database::snapshot);
    work(400);

    for (Machine machine : machines) {
      machine.setHistoryCapacity(ROOM_BYTES / 2);
      machine.replaceDisk(new Disk());
      machine.start();
      scene.world.run(SECONDS);
      scene.await(
          "health",
          () -> scene.total("history_fetching") == 0 && machine.status().waiting().isEmpty());
    }

    assertThat(reader.<byte[]>call(_ -> snapshot.get(id))).containsExactly(0);
  }

  /** Returns the last commit. */
  private long work(int commits) {
    long commit = 0;
    for (int i = 0; i < commits; i++) {
      commit = overwrite();
    }
    return commit;
  }

  private long overwrite() {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    long commit = user.call(db -> db.write(tx -> tx.overwrite(id, value)));
    scene.world.run(SECONDS / 10);
    return commit;
  }

  private void assertOldestIsReadable() {
    readUnlessTheHorizonRises(user.call(db -> db.history().oldest()));
  }

  /** Whether it has read the first commit of the history. */
  private boolean readUnlessTheHorizonRises(long oldest) {
    try {
      user.call(db -> db.history().changes(oldest + 1));
      return true;
    } catch (SnapshotTooOldException e) {
      assertThat(user.<Long>call(db -> db.history().oldest())).isGreaterThan(oldest);
      return false;
    }
  }
}
