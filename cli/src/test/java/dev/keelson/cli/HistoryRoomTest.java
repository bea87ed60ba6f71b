package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.Baseline;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real node that is written twice what its disk may hold. */
@Timeout(300)
class HistoryRoomTest {
  private static final int ROUNDS = 200;

  @TempDir Path folder;

  @Test
  void historyGivesWayWhileTwelveSnapshotsOutlastARestart() {
    try (LocalCluster cluster =
            Clusters.started(folder, Clusters.small(1).withDiskLimitBytes(1L << 30));
        Database db = Database.connect(cluster.clientOptions());
        Admin admin = Admin.connect(cluster.clientOptions())) {
      long[] ids =
          db.update(tx -> LongStream.range(0, 100).map(_ -> tx.createApart(value(0))).toArray());
      List<Snapshot> snapshots = new ArrayList<>();
      for (int round = 1; round <= ROUNDS; round++) {
        byte[] value = value(round);
        db.write(tx -> LongStream.of(ids).forEach(id -> tx.overwrite(id, value)));
        if (round % 3 == 0 && snapshots.size() < 12) {
          snapshots.add(db.snapshot());
        }
        assertThat(diskFull(admin.status(cluster.address(1)))).as("round %d", round).isZero();
      }
      cluster.kill(1);
      cluster.start(1);

      for (Snapshot snapshot : snapshots) {
        List<Byte> seen = new ArrayList<>();
        snapshot.scan((_, value) -> seen.add(value[0]));
        assertThat(seen).hasSize(ids.length).containsOnly((byte) (snapshot.commitNumber() - 1));
      }
      assertThatThrownBy(() -> db.history().asOf(ROUNDS / 3).get(ids[0]))
          .isInstanceOf(SnapshotTooOldException.class);
    }
  }

  @Test
  void baselinesFillADiskRatherThanGiveWayAndDroppingThemMakesRoom() {
    try (LocalCluster cluster =
            Clusters.started(folder, Clusters.small(1).withDiskLimitBytes(100 << 20));
        Database db = Database.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(2)));
        Admin admin = Admin.connect(cluster.clientOptions());
        var writer = Executors.newSingleThreadExecutor()) {
      long[] ids =
          db.update(tx -> LongStream.range(0, 100).map(_ -> tx.createApart(new byte[1])).toArray());
      AtomicBoolean goesOn = new AtomicBoolean(true);
      var filling =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 1; goesOn.get(); round++) {
                  byte[] value = value(round);
                  LongStream.of(ids).forEach(id -> db.write(tx -> tx.overwrite(id, value)));
                  db.history().keep(Integer.toString(round));
                }
              },
              writer);
      while (diskFull(admin.status(cluster.address(1))) == 0 && !filling.isDone()) {
        LockSupport.parkNanos(50_000_000);
      }
      goesOn.set(false);

      List<Baseline> kept = db.history().baselines();
      assertThat(kept).hasSizeGreaterThan(4).allSatisfy(each -> assertShowsItsRound(db, each));
      kept.subList(1, kept.size() - 1).forEach(each -> db.history().drop(each.name()));

      filling.join();
      assertThat(db.history().baselines()).allSatisfy(each -> assertShowsItsRound(db, each));
    }
  }

  @Test
  void theHistorySharesTheCheckpointsTablesAndOutlastsTheirMerging() throws IOException {
    try (LocalCluster cluster = Clusters.started(folder, Clusters.small(1));
        Database db = Database.connect(cluster.clientOptions())) {
      long[] ids =
          db.update(tx -> LongStream.range(0, 100).map(_ -> tx.createApart(value(1))).toArray());
      for (int round = 2; round <= 30; round++) {
        byte[] value = value(round);
        db.write(tx -> LongStream.of(ids).forEach(id -> tx.overwrite(id, value)));
      }
      cluster.kill(1);
      try (var files = Files.list(folder.resolve("node-1/data/history"))) {
        // A shared table's name is a negative number.
        Map<Boolean, Long> bytes =
            files.collect(
                Collectors.partitioningBy(
                    file -> file.getFileName().toString().charAt(0) >= '8',
                    Collectors.summingLong(file -> file.toFile().length())));
        assertThat(bytes.get(true)).isPositive();
        assertThat(bytes.get(false) + bytes.get(true))
            .as("each value once")
            .isLessThan(305_000_000);
      }
      cluster.start(1);

      for (int round = 1; round <= 30; round++) {
        try (Snapshot past = db.history().asOf(round)) {
          assertThat(past.get(ids[round])).isEqualTo(value(round));
        }
      }
    }
  }

  private static void assertShowsItsRound(Database db, Baseline baseline) {
    List<Byte> seen = new ArrayList<>();
    try (Snapshot snapshot = db.history().asOf(baseline.name())) {
      snapshot.scan((_, value) -> seen.add(value[0]));
    }
    assertThat(seen).hasSize(100).containsOnly(Byte.parseByte(baseline.name()));
  }

  private static long diskFull(NodeStatus status) {
    return status.gauges().stream()
        .filter(gauge -> gauge.name().equals("disk_full"))
        .findFirst()
        .orElseThrow()
        .value();
  }

  private static byte[] value(int round) {
    byte[] value = new byte[100_000];
    Arrays.fill(value, (byte) round);
    return value;
  }
}
