package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.keelson.server.host.Checkpoint;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    store = ObjectStore.open(folder, new StoreLimits(8 << 10, 1000, 4));
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void aNewShardHasTheSizeOfItsObjects() throws Exception {
    writeAndMerge(1, 1);

    assertThat(store.bytes(0)).isCloseTo(LIVE_BYTES, withinPercentage(10));
  }

  @Test
  @ExpectedToFail(value = "Replaced versions count", withExceptions = AssertionError.class)
  void anEditedShardHasTheSizeOfItsObjects() throws Exception {
    writeAndMerge(1, 1);
    writeAndMerge(2, 2);

    assertThat(store.bytes(0)).isCloseTo(LIVE_BYTES, withinPercentage(10));
  }

  private void writeAndMerge(long commit, int pageStep) throws Exception {
    Checkpoint.Contents contents =
        table -> {
          byte[] value = new byte[VALUE_BYTES];
          for (int page = 1; page <= OBJECTS; page += pageStep) {
            random.nextBytes(value);
            table.visit(64L * page, commit, value, 0, value.length);
          }
        };
    store.store(
        new Checkpoint(() -> new byte[0], List.of(), contents), new LogPosition(3, 8192, 17));
    while (store.merge(() -> ROOMY.forMerging(0, 0, false))) {}
  }
}
