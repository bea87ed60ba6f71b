package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.BackupReader;
import dev.keelson.cli.backup.BackupWriter;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores of a full backup of several batches, and of an incremental one of a single batch. */
@Timeout(300)
class RestoreResumingTest {
  private static final int OBJECTS = 8;
  private static final long A_LOST_COMMIT = 1_000_000;
  private static final Meter SILENT = (_, _) -> {};

  @TempDir static Path backups;
  private static Path full;
  private static Path changes;
  private static long[] ids;

  @TempDir Path scratch;

  @BeforeAll
  static void backUp() {
    full = backups.resolve("full");
    changes = backups.resolve("changes");
    try (LocalCluster old = Clusters.started(backups.resolve("old"), small(1));
        Database db = Database.connect(old.clientOptions())) {
      ids =
          db.update(
              tx ->
                  LongStream.range(0, OBJECTS)
                      .map(_ -> tx.createApart(new byte[1 << 20]))
                      .toArray());
      keelson("backup", full, at(old)).succeeds();
      db.write(
          tx -> {
            tx.put(ids[0], new byte[] {1});
            tx.delete(ids[1]);
          });
      keelson("backup", changes, "--since", full, at(old)).succeeds();
    }
  }

  @Test
  void aSecondRunSkipsWhatIsLoadedAndTakesNoOtherBackup() throws IOException {
    Restore restore = Restore.of(List.of(full, changes), SILENT);
    try (LocalCluster fresh = Clusters.started(scratch, small(1));
        Database db = Database.connect(fresh.clientOptions())) {
      AtomicInteger batches = new AtomicInteger();
      Meter interrupting =
          (objects, _) -> {
            batches.incrementAndGet();
            if (objects > OBJECTS) {
              throw new CommandException("interrupted");
            }
          };
      assertThatThrownBy(() -> restore.into(fresh.clientOptions(), interrupting))
          .hasMessage("interrupted");
      keelson("restore", full, at(fresh)).failsWith("part of another backup");
      keelson("open", at(fresh)).failsWith("holds a restore");

      AtomicInteger repeated = new AtomicInteger();
      restore.into(fresh.clientOptions(), (_, _) -> repeated.incrementAndGet());
      keelson("promote", GONE, at(fresh)).succeeds();
      assertThat(repeated.get()).isBetween(1, batches.get() - 1);
      assertThat(valueOf(db, ids[0])).containsExactly(1);
      assertThat(valueOf(db, ids[1])).isNull();
      assertThat(valueOf(db, ids[OBJECTS - 1])).hasSize(1 << 20);

      History history = db.history();
      long restored = history.newest();
      long edit = db.write(tx -> tx.put(ids[0], new byte[] {2}));
      assertThat(history.oldest()).isEqualTo(restored);
      assertThat(history.versions(ids[0])).hasSize(2);
      assertThatThrownBy(() -> history.follow(A_LOST_COMMIT).next(Duration.ZERO))
          .isInstanceOf(SnapshotTooOldException.class);
      fresh.kill(1);
      fresh.start(1);
      history.undo(edit);
      assertThat(valueOf(db, ids[0])).containsExactly(1);
    }
  }

  @Test
  void aClusterWithABaselineOrAnAreaIsNotEmpty() {
    try (LocalCluster fresh = Clusters.started(scratch, small(1))) {
      keelson("baseline", "keep", "start", at(fresh)).succeeds();
      keelson("restore", full, at(fresh)).failsWith("not empty");
      keelson("baseline", "drop", "start", at(fresh)).succeeds();
      keelson("area", "create", "navy", at(fresh)).succeeds();
      keelson("restore", full, at(fresh)).failsWith("not empty");
    }
  }

  @Test
  void nobodyElseChangesAnUnfinishedRestore() throws IOException {
    Restore restore = Restore.of(List.of(full, changes), SILENT);
    try (LocalCluster fresh = Clusters.started(scratch, small(1));
        AdminClient admin = AdminClient.connect(fresh.clientOptions().withRehearsal(true))) {
      Meter interrupting =
          (_, _) -> {
            throw new CommandException("interrupted");
          };
      assertThatThrownBy(() -> restore.into(fresh.clientOptions(), interrupting))
          .hasMessage("interrupted");

      assertThatThrownBy(() -> admin.database().write(tx -> tx.setRoot("trial", ids[0])))
          .hasMessageContaining("Nothing can be changed");
      restore.into(fresh.clientOptions(), SILENT);
      assertThat(admin.database().read(View::roots)).isEmpty();
    }
  }

  @Test
  void theNumbersOfTakeOversAfterTheBackupAreTooOld() throws IOException {
    long afterTakeOvers = 2;
    for (int i = 0; i < 16; i++) {
      afterTakeOvers = TakeOver.resumeAfter(afterTakeOvers) + A_LOST_COMMIT;
    }
    long position = afterTakeOvers;
    try (LocalCluster fresh = Clusters.started(scratch, small(1))) {
      keelson("restore", "--promote", GONE, full, at(fresh)).succeeds();
      try (Database db = Database.connect(fresh.clientOptions())) {
        assertThatThrownBy(() -> db.history().follow(position).next(Duration.ZERO))
            .isInstanceOf(SnapshotTooOldException.class);
      }
    }
  }

  @Test
  void aRunThatWasOvertakenWritesNothingMore() throws IOException {
    Restore restore = Restore.of(List.of(full, changes), SILENT);
    try (LocalCluster fresh = Clusters.started(scratch, small(1))) {
      ClientOptions rehearsal = fresh.clientOptions().withRehearsal(true);
      // Other connections report their batches too, before they notice the takeover.
      AtomicBoolean overtaken = new AtomicBoolean();
      Meter overtaking =
          (objects, _) -> {
            if (objects > OBJECTS && !overtaken.getAndSet(true)) {
              keelson("restore", full, changes, at(fresh)).succeeds();
              try (Database db = Database.connect(rehearsal)) {
                db.write(tx -> tx.put(ids[0], new byte[] {2}));
              }
            }
          };
      assertThatThrownBy(() -> restore.into(fresh.clientOptions(), overtaking))
          .hasMessageContaining("taken over");
      try (AdminClient admin = AdminClient.connect(rehearsal)) {
        assertThat(valueOf(admin.database(), ids[0])).containsExactly(2);
        assertThatThrownBy(() -> admin.skipTo(1L << 35)).hasMessageContaining("Only a restore");
      }
    }
  }

  @Test
  void moreRootsThanOneTransactionHoldsAreRestored() throws IOException {
    Map<String, Long> roots = new HashMap<>();
    String prefix = "船".repeat(240);
    while (roots.size() <= Limits.TRANSACTION_BYTES / 720) {
      roots.put(prefix + roots.size(), ids[0]);
    }
    Path file = withRoots(roots);
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database db = Database.connect(fresh.clientOptions())) {
        assertThat(db.read(View::roots).equals(roots)).isTrue();
      }
    }
  }

  @Test
  void whatAnEarlierReleaseSalvagedOfAnUnfinishedRestoreIsRefused() throws IOException {
    Path file = withRoots(Map.of(Restore.UNFINISHED, ids[0]));
    assertThatThrownBy(() -> Restore.of(List.of(file), SILENT))
        .hasMessageContaining("unfinished restore");
  }

  private Path withRoots(Map<String, Long> roots) throws IOException {
    Path file = scratch.resolve("roots");
    var header = BackupReader.verify(full, SILENT).header();
    try (BackupWriter writer = new BackupWriter(file, header, List.of(), SILENT)) {
      writer.finish(roots);
    }
    return file;
  }

  private static byte[] valueOf(Database db, long id) {
    return db.read(view -> view.get(id));
  }
}
