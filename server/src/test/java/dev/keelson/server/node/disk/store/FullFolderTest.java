package dev.keelson.server.node.disk.store;

import static dev.keelson.server.node.disk.store.ShortOfRoom.Change.DELETE;
import static dev.keelson.server.node.disk.store.ShortOfRoom.Change.RENAME;
import static dev.keelson.server.node.disk.store.ShortOfRoom.Change.SYNC_FOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.node.disk.io.Device;
import dev.keelson.server.node.disk.io.DirectIo;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Some file systems need room to change a folder. */
class FullFolderTest {
  @TempDir Path folder;
  private final ShortOfRoom disk = new ShortOfRoom();
  private ObjectStore store;

  @BeforeEach
  void open() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), disk.wrap(folder), StoreLimits.ofThisProcess());
  }

  @AfterEach
  void close() {
    store.close();
  }

  /** This file system knows no mount point either. */
  @Test
  void aFileOpensWhereTheMountPointIsUnknown(@TempDir Path chroot) throws Exception {
    Path file = new ShortOfRoom().wrap(Files.createFile(chroot.resolve("log")));
    try (FileChannel channel = DirectIo.open(file)) {
      assertThat(channel.write(DirectIo.buffer(DirectIo.BLOCK_BYTES))).isPositive();
    }
    assertThat(new Device(file.getParent()).totalBytes()).isPositive();
  }

  @Test
  void aTableThatCannotBeDeletedGoesOnceThereIsRoom() throws Exception {
    checkpoint(List.of(), table -> table.visit(64, 1, new byte[9], 0, 9));
    checkpoint(List.of(0), _ -> {});

    disk.refuses = changes -> changes.getLast() == DELETE;
    store.merge(() -> new Space(0, 1 << 20, -1));
    assertThat(disk.changes).contains(DELETE);
    assertThat(store.bytes()).isPositive();

    disk.refuses = _ -> false;
    store.merge(() -> new Space(0, 1 << 20, -1));
    assertThat(store.bytes()).isZero();
    assertThat(folder.resolve("table-1")).doesNotExist();
  }

  @Test
  void aRecordIsPublishedAnewIfItsFolderCouldNotBeSynced() throws Exception {
    disk.refuses =
        changes -> changes.contains(RENAME) && changes.indexOf(RENAME) == changes.size() - 2;
    checkpoint(List.of(), _ -> {});

    assertThat(disk.changes).containsSequence(RENAME, SYNC_FOLDER, RENAME, SYNC_FOLDER);
  }

  @Test
  void aStoreOpensThoughItsLeftoversCannotBeDeleted() throws Exception {
    store.close();
    for (String name : List.of("table-1", "manifest-7", "image-7")) {
      Files.write(folder.resolve(name), new byte[100]);
    }

    disk.refuses = changes -> changes.getLast() == DELETE;
    store = ObjectStore.open(new DiskReads(), disk.wrap(folder), StoreLimits.ofThisProcess());
    checkpoint(List.of(), table -> table.visit(64, 1, new byte[9], 0, 9));

    disk.refuses = _ -> false;
    store.merge(() -> new Space(0, 1 << 20, -1));
    assertThat(folder.resolve("table-1")).doesNotExist();
    assertThat(folder.resolve("table-2")).exists();
  }

  @Test
  void aFullDiskClearsWasteHoweverThinlyItIsSpread() throws Exception {
    byte[] value = new byte[10_000];
    new Random(1).nextBytes(value);
    for (int step : new int[] {1, 100}) {
      checkpoint(
          List.of(),
          table -> {
            for (int page = 1; page <= 1000; page += step) {
              table.visit(64L * page, step, value, 0, value.length);
            }
          });
    }
    long before = store.bytes(0);

    Space space = new Space(0, 1 << 30, -1, 1 << 20);
    while (store.merge(() -> space.forMerging(0, 0, false))) {}
    assertThat(store.bytes(0)).isEqualTo(before);

    while (store.merge(() -> space.forMerging(0, 0, true))) {}
    assertThat(store.bytes(0)).isLessThan(before - 9L * value.length);
  }

  private void checkpoint(List<Integer> dropped, Checkpoint.Contents contents) throws Exception {
    store.store(new Checkpoint(() -> new byte[0], dropped, contents), new LogPosition(3, 8192, 17));
  }
}
