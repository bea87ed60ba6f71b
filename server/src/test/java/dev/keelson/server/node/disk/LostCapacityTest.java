package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreLimits;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostCapacityTest {
  private static final long MARGIN = 50;

  private final LostCapacity lost = new LostCapacity(LostCapacity.Peaks.NONE);

  @ParameterizedTest
  @CsvSource({"other, OVERFULL", "log/spares, FULL"})
  @Timeout(120)
  void aFolderJustPastItsLimitIsOverfullUnlessItsOwnLogTookItThere(
      String file, DiskSpace.State state, @TempDir Path folder) throws Exception {
    long limit = 64 << 20;
    var settings = new Disk.Settings(folder, 1, 0, limit, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {});
        var other = new RandomAccessFile(folder.resolve(file).toFile(), "rw")) {
      other.setLength(limit);
      while (!disk.space().isFull()) {
        Thread.sleep(10);
      }
      assertThat(disk.space().state()).isEqualTo(state);
    }
  }

  @Test
  @Timeout(120)
  void aProgramThatFillsTheDiskWhileTheNodeIsDownIsToBlame(@TempDir Path folder) throws Exception {
    long limit = 64 << 20;
    var settings = new Disk.Settings(folder, 1, 0, limit, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      while (gauge(disk, "store_bytes") < 0) {
        Thread.sleep(10);
      }
    }
    try (var other = new RandomAccessFile(folder.resolve("other").toFile(), "rw")) {
      other.setLength(limit);
    }
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      assertThat(disk.space().state()).isEqualTo(DiskSpace.State.OVERFULL);
    }
  }

  @Test
  void soIsOneThatFilledItBeforeTheFirstStart(@TempDir Path folder) throws Exception {
    long limit = 64 << 20;
    var settings = new Disk.Settings(folder, 1, 0, limit, HistoryLimits.DEFAULT);
    Disk.open(settings, _ -> {}, _ -> {}).close();
    Files.deleteIfExists(folder.resolve("capacity"));
    try (var other = new RandomAccessFile(folder.resolve("other").toFile(), "rw")) {
      other.setLength(limit);
    }
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      assertThat(disk.space().state()).isEqualTo(DiskSpace.State.OVERFULL);
    }
  }

  @Test
  @Timeout(120)
  void aDiskThatWasFilledBeforeTheFirstStartIsFullUntilSpaceIsFreed(@TempDir Path folder)
      throws Exception {
    long limit = 64 << 20;
    var settings = new Disk.Settings(folder, 1, 0, limit, HistoryLimits.DEFAULT);
    Disk.open(settings, _ -> {}, _ -> {}).close();
    Files.deleteIfExists(folder.resolve("capacity"));
    try (var other = new RandomAccessFile(folder.resolve("other").toFile(), "rw")) {
      other.setLength(limit);
    }
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      assertThat(disk.space().isFull()).isTrue();
      Files.delete(folder.resolve("other"));
      while (disk.space().isFull()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  @Timeout(120)
  void aCheckpointsImageCountsTowardsTheLimit(@TempDir Path folder) throws Exception {
    var settings = new Disk.Settings(folder, 1, 0, 64 << 20, HistoryLimits.DEFAULT);
    try (Disk disk = Disk.open(settings, _ -> {}, _ -> {})) {
      var stored = new CompletableFuture<StoredObjects>();
      disk.checkpoint(
          new Checkpoint(() -> new byte[30 << 20], List.of(), _ -> {}), stored::complete);
      disk.endStep();
      stored.get();
      while (gauge(disk, "disk_used_bytes") < 30 << 20) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void filesThatAreBeingWrittenAreTheNodesOwn(@TempDir Path folder) throws Exception {
    byte[] large = new byte[8 << 20];
    List<Long> seen = new ArrayList<>();
    ObjectStore.create(folder);
    try (ObjectStore store =
            ObjectStore.open(new DiskReads(), folder, StoreLimits.ofThisProcess());
        var history =
            new HistoryFolder(folder.resolve("history"), store, HistoryLimits.DEFAULT, 4)) {
      history.write(
          1,
          sink -> {
            sink.write(large, 0, large.length);
            seen.add(assertDoesNotThrow(history::unsharedBytes));
          });
      Checkpoint.Contents contents =
          table -> {
            table.visit(64, 1, large, 0, large.length);
            seen.add(assertDoesNotThrow(store::unfinishedBytes));
          };
      store.store(
          new Checkpoint(() -> new byte[0], List.of(), contents), new LogPosition(3, 8192, 17));
      assertThat(seen).hasSize(2).allMatch(bytes -> bytes > large.length / 2);
      assertThat(store.unfinishedBytes()).isZero();
    }
  }

  /** It is -1 until the disk has been measured. */
  private static long gauge(Disk disk, String name) {
    return disk.gauges().stream()
        .filter(gauge -> gauge.name().equals(name))
        .mapToLong(gauge -> gauge.value())
        .findAny()
        .orElse(-1);
  }

  @Test
  void aProgramThatFillsTheDiskFasterThanTheDataIsToBlame() {
    for (int step = 0; step <= 100; step++) {
      lost.onMeasured(1000 - 4 * step, 500 + step);
    }
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.OVERFULL);
    assertThat(lost.adjust(DiskSpace.ENOUGH, MARGIN)).isEqualTo(DiskSpace.ENOUGH);
    assertThat(lost.adjust(DiskSpace.CRAMMED, MARGIN)).isEqualTo(DiskSpace.CRAMMED);
  }

  @Test
  void dataThatOutgrowsWhatOthersLeftStopsGrowth() {
    lost.onMeasured(1000, 100);
    lost.onMeasured(700, 100);
    lost.onMeasured(700, 701);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }

  @Test
  void deletedDataThatABaselineKeepsIsNotHeldAgainstOthers() {
    lost.onMeasured(1000, 1001);
    lost.onMeasured(1000, 100);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }

  @Test
  void roomThatWasGivenBackIsNotHeldAgainstOthers() {
    lost.onMeasured(1000, 990);
    lost.onMeasured(500, 990);
    lost.onMeasured(1000, 1001);
    assertThat(lost.adjust(DiskSpace.FULL, MARGIN)).isEqualTo(DiskSpace.FULL);
  }
}
