package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.protocol.NodeStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
