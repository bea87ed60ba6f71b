package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreLimits;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryFolderTest {
  private static final int MIB = 1 << 20;

  @Test
  void aTableThatIsSharedTakesNoRoomUntilTheStoreDeletesIt(@TempDir Path folder) throws Exception {
    ObjectStore.create(folder);
    Path files = folder.resolve("history");
    LogPosition cut = new LogPosition(3, 8192, 17);
    try (ObjectStore store =
            ObjectStore.open(new DiskReads(), folder, StoreLimits.ofThisProcess());
        var history = new HistoryFolder(files, store, HistoryLimits.DEFAULT, 4)) {
      store.store(
          new Checkpoint(
              () -> new byte[0], List.of(), to -> to.visit(64, 1, new byte[MIB], 0, MIB)),
          cut);
      long tableBytes = history.share(7, 1);
      assertThat(tableBytes).isPositive().isEqualTo(history.bytes());
      assertThat(history.unsharedBytes()).isZero();
      try (var reopened = new HistoryFolder(files, store, HistoryLimits.DEFAULT, 4)) {
        assertThat(reopened.unsharedBytes()).isZero();
      }

      store.store(new Checkpoint(() -> new byte[0], List.of(0), _ -> {}), cut);
      for (boolean worked = true; worked; ) {
        worked = store.merge(() -> new Space(0, 100 * MIB, 90 * MIB));
      }
      assertThat(history.unsharedBytes()).isEqualTo(tableBytes);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aTableThatOnlyTheHistoryHasLeavesThePageCacheAndCanStillBeRead(@TempDir Path folder)
      throws Exception {
    assumeThat(Files.getFileStore(folder).type()).isIn("ext4", "xfs");
    byte[] value = new byte[MIB];
    new SplittableRandom(1).nextBytes(value);
    try (StoreOnDisk disk = new StoreOnDisk(folder)) {
      disk.store(
          new Checkpoint(() -> new byte[0], List.of(), to -> to.visit(64, 1, value, 0, MIB)));
      assertThat(disk.history().share(7, 1)).isPositive();

      disk.store(new Checkpoint(() -> new byte[0], List.of(0), _ -> {}));
      disk.tidy();

      try (FileChannel file = FileChannel.open(folder.resolve("history/0000000000000007"));
          Arena arena = Arena.ofConfined()) {
        assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, MIB, arena).isLoaded()).isFalse();
      }
      byte[] read = new byte[MIB];
      assertThat(disk.history().read(7, Long.BYTES, read)).isTrue();
      assertThat(read).isEqualTo(value);
    }
  }

  @Test
  void aFileThatCannotBeOpenedForAMomentIsNotLost(@TempDir Path folder) throws IOException {
    try (StoreOnDisk disk = new StoreOnDisk(folder)) {
      assertThat(disk.history().write(1, sink -> sink.write(new byte[9], 0, 9))).isTrue();
      Path file = folder.resolve("history/0000000000000001");
      Path away = Files.move(file, folder.resolve("away"));
      Files.createSymbolicLink(file, file);
      assertThatThrownBy(() -> disk.history().read(1, 0, new byte[9]))
          .isExactlyInstanceOf(ReadFailedException.class);

      Files.delete(file);
      Files.move(away, file);
      assertThat(disk.history().read(1, 0, new byte[9])).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "-1, 1"})
  @EnabledOnOs(OS.LINUX)
  void aRefusalIsWaitedOutUnlessTheDiskIsKnownToBeShort(
      long roomBytes, int expectedTries, @TempDir Path folder) throws IOException {
    IOException noRoom = catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1]));
    int[] tries = {0};
    try (StoreOnDisk disk = new StoreOnDisk(folder)) {
      disk.setShare(100 * MIB, roomBytes);
      HistoryStore history = disk.history();
      history.insistOn(
          () ->
              history.write(
                  1,
                  _ -> {
                    if (++tries[0] < 4) {
                      throw new UncheckedIOException(noRoom);
                    }
                  }));
    }
    assertThat(tries[0]).isEqualTo(expectedTries);
  }

  @Test
  void aNewFileCountsBeforeTheDiskIsMeasuredAgain(@TempDir Path folder) throws IOException {
    ObjectStore.create(folder);
    try (ObjectStore store =
            ObjectStore.open(new DiskReads(), folder, StoreLimits.ofThisProcess());
        var history =
            new HistoryFolder(folder.resolve("history"), store, HistoryLimits.DEFAULT, 4)) {
      history.adjust(new Space(0, 100 * MIB, 90 * MIB), 100 * MIB, history.writtenBytes(), 0);
      long spareBytes = history.budget().spareBytes();
      long writtenBefore = history.writtenBytes();
      assertThat(history.write(1, sink -> sink.write(new byte[MIB], 0, MIB))).isTrue();
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);

      history.adjust(new Space(0, 100 * MIB, 90 * MIB), 100 * MIB, writtenBefore, 0);
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);
      history.adjust(new Space(MIB, 99 * MIB, 89 * MIB), 100 * MIB, history.writtenBytes(), 0);
      assertThat(history.budget().spareBytes()).isEqualTo(spareBytes - MIB);
    }
  }
}
