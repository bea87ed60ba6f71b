package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Counts the work of the same changes in a small store and in a large one. */
@EnabledOnOs(OS.LINUX)
class StoreCostTest {
  private static final Space ROOMY = new Space(0, 1L << 40, 1L << 40);
  private static final StoreLimits LIMITS = new StoreLimits(64 << 20, 1 << 20, 256);
  private static final int BUSY_EXTENTS = 20;
  private static final int CHECKPOINTS = 30;

  @TempDir Path folder;
  private long number;

  @Test
  void checkpointsAndMergesCostWhatTheyChangeHoweverManyRunsAndSnapshotsThereAre()
      throws Exception {
    ThreadWork small = workBeside(BUSY_EXTENTS, 1);
    ThreadWork large = workBeside(100 * BUSY_EXTENTS, 8);
    assertThat(large.writtenBytes()).isLessThan(2 * small.writtenBytes());
    assertThat(large.allocatedBytes()).isLessThan(2 * small.allocatedBytes());
    assertThat(large.reads()).isLessThan(2 * small.reads());
  }

  /** Each checkpoint leaves a snapshot that goes with the next, as on a node. */
  private ThreadWork workBeside(int extents, int snapshots) throws Exception {
    Path own = Files.createDirectory(folder.resolve("of-" + extents));
    ObjectStore.create(own);
    try (ObjectStore store = ObjectStore.open(new DiskReads(), own, LIMITS)) {
      for (int kept = 0; kept < snapshots; kept++) {
        write(store, extents);
        write(store, extents);
        store.snapshot().keepAs(kept);
      }
      for (int round = 0; round < 2 * snapshots; round++) { // Lets the tallies catch up.
        write(store, 0);
      }
      ThreadWork start = ThreadWork.soFar();
      for (int round = 0; round < CHECKPOINTS; round++) {
        StoreSnapshot before = store.snapshot();
        write(store, BUSY_EXTENTS);
        before.release();
      }
      ThreadWork work = ThreadWork.soFar().since(start);
      assertThat(store.counters())
          .anyMatch(total -> total.name().equals("store_merged_bytes") && total.value() > 0);
      return work;
    }
  }

  /** Stores an object in each of the first extents, and merges what is due. */
  private void write(ObjectStore store, int extents) throws Exception {
    long next = ++number;
    byte[] value = new byte[100];
    Checkpoint.Contents contents =
        visitor -> {
          for (int extent = 0; extent < extents; extent++) {
            visitor.visit(Run.firstIdOf(extent) + Ids.of(next, 0), next, value, 0, value.length);
          }
        };
    store.store(new Checkpoint(() -> value, List.of(), contents), LogPosition.START);
    while (store.merge(() -> ROOMY)) {}
  }
}
