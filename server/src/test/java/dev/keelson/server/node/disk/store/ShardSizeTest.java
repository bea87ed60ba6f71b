package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica moves only to a node with room for its reported size, so that must be a copy's. */
class ShardSizeTest {
  private static final int OBJECTS = 1000;
  private static final int VALUE_BYTES = 10_000;
  private static final long LIVE_BYTES = (long) OBJECTS * VALUE_BYTES;
  private static final Space ROOMY = new Space(0, 1L << 40, 1L << 40);

  @TempDir Path folder;
  private final Random random = new Random(1);
  private ObjectStore store;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), folder, new StoreLimits(8 << 10, 1000, 4));
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void aNewShardHasTheSizeOfItsObjects() throws Exception {
    writeAndMerge(1, 1);

    assertThat(store.copyBytes(0)).isCloseTo(LIVE_BYTES, withinPercentage(10));
  }

  @Test
  void anEditedShardHasTheSizeOfItsObjects() throws Exception {
    writeAndMerge(1, 1);
    writeAndMerge(2, 2);

    assertThat(store.copyBytes(0)).isCloseTo(LIVE_BYTES, withinPercentage(10));
  }

  /** A size that is too small would send the replica to a node that it then fills. */
  @Test
  void editsOfSmallObjectsDoNotHideTheirLargeNeighbours() throws Exception {
    byte[] drawing = new byte[VALUE_BYTES / 10];
    byte[] flag = new byte[1];
    storeAndMerge(
        table -> {
          for (int page = 1; page <= OBJECTS; page++) {
            random.nextBytes(drawing);
            table.visit(64L * page, 1, flag, 0, flag.length);
            table.visit(64L * page + 1, 1, flag, 0, flag.length);
            table.visit(64L * page + 2, 1, drawing, 0, drawing.length);
          }
        });
    storeAndMerge(
        table -> {
          for (int page = 1; page <= OBJECTS; page++) {
            table.visit(64L * page, 2, flag, 0, flag.length);
          }
        });

    assertThat(store.copyBytes(0)).isGreaterThanOrEqualTo((long) OBJECTS * drawing.length);
    measure();
    assertThat(store.copyBytes(0)).isGreaterThanOrEqualTo((long) OBJECTS * drawing.length);
  }

  /** Snapshots keep the replaced versions, which share their blocks with live ones. */
  @Test
  void smallObjectsThatWereEditedAtRandomAreMeasuredOnRequest() throws Exception {
    byte[] value = new byte[400];
    long liveBytes = 6400L * value.length;
    for (int commit = 1; commit <= 12; commit++) {
      int number = commit;
      storeAndMerge(
          table -> {
            for (long id = 64; id < 64 + 6400; id++) {
              if (number == 1 || random.nextInt(4) == 0) {
                table.visit(id, number, value, 0, value.length);
              }
            }
          });
      StoreSnapshot kept = store.snapshot();
      if (commit % 3 != 0) {
        kept.release();
      }
      assertThat(store.copyBytes(0)).isGreaterThanOrEqualTo(liveBytes);
    }
    assertThat(store.bytes(0)).isGreaterThan(2 * liveBytes);
    measure();
    assertThat(store.copyBytes(0)).isBetween(liveBytes, liveBytes * 11 / 10);
  }

  private void measure() throws Exception {
    store.measureCopies(true);
    while (store.merge(() -> ROOMY.forMerging(0, 0, false))) {}
  }

  private void writeAndMerge(long commit, int pageStep) throws Exception {
    storeAndMerge(
        table -> {
          byte[] value = new byte[VALUE_BYTES];
          for (int page = 1; page <= OBJECTS; page += pageStep) {
            random.nextBytes(value);
            table.visit(64L * page, commit, value, 0, value.length);
          }
        });
  }

  private void storeAndMerge(Checkpoint.Contents contents) throws Exception {
    store.store(
        new Checkpoint(() -> new byte[0], List.of(), contents), new LogPosition(3, 8192, 17));
    while (store.merge(() -> ROOMY.forMerging(0, 0, false))) {}
  }
}
