package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What readers and checkpoints may do in the middle of the merging thread's work. */
class StoreRacesTest {
  private static final StoreLimits LIMITS = new StoreLimits(8 << 20, 100_000, 16);
  private static final Space FULL = new Space(0, 1L << 30, -1);
  private static final long EXTENT = 1;
  private static final long ID = Run.firstIdOf(EXTENT);

  /** Notes the commit numbers that it is shown for {@link #ID}. */
  private static final class Lookup implements PageLookup {
    final List<Long> numbers = new ArrayList<>();
    boolean gaveUp;

    @Override
    public long page() {
      return Ids.page(ID);
    }

    @Override
    public long missing() {
      return Ids.bit(ID);
    }

    @Override
    public long since() {
      return 0;
    }

    @Override
    public void giveUp() {
      gaveUp = true;
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      return numbers.add(number);
    }
  }

  @TempDir Path folder;
  private ObjectStore store;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), folder, LIMITS);
  }

  @AfterEach
  void close() {
    store.close();
  }

  /** Gateways hold no reference, so they do read after the release. */
  @Test
  void aReleasedSnapshotThatAMergeHasCrossedDoesNotShowItsObjectsAsAbsent() throws Exception {
    store(visitor -> visitor.visit(ID, 1, new byte[400], 0, 400));
    StoreSnapshot old = store.snapshot();
    store(visitor -> visitor.visit(ID, 2, new byte[400], 0, 400));
    old.release();
    mergeAll();
    assertThat(store.runCount()).isOne();

    Lookup lookup = new Lookup();
    old.tryRead(List.of(lookup));
    assertThat(lookup.gaveUp).isTrue();
    assertThatThrownBy(() -> old.read(lookup)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> old.scan(ID, ID + 1, lookup))
        .isInstanceOf(IllegalStateException.class);
    assertThat(lookup.numbers).isEmpty();
  }

  @Test
  void aDeletionIsSeenThroughoutItsMoveIntoAnArchive() throws Exception {
    store(deadExtents());
    Run deletion = store.runs().filter(run -> run.extent() == EXTENT).findAny().orElseThrow();
    mergeAll();
    Run archive = store.runs().filter(Run::isArchive).findAny().orElseThrow();
    Manifest manifest = new Manifest();
    manifest.apply(List.of(Swap.adding(deletion)));
    // A reader gets its turn each time that the change looks at the archive.
    List<Run> watched =
        new AbstractList<>() {
          @Override
          public Run get(int index) {
            assertThat(manifest.runsToRead(EXTENT, 1, _ -> true)).isNotEmpty();
            return archive;
          }

          @Override
          public int size() {
            return 1;
          }
        };

    manifest.apply(List.of(Swap.retiring(List.of(deletion), 1), new Swap(List.of(), watched)));

    assertThat(manifest.runsToRead(EXTENT, 1, _ -> true))
        .containsExactly(archive.archive().run(EXTENT));
  }

  @Test
  void anArchiveDoesNotBringBackAShardThatWasDroppedWhileItWasWritten() throws Exception {
    Path other = Files.createDirectory(folder.resolve("other"));
    Manifest manifest = new Manifest();
    try (Tables tables = new Tables(other, LIMITS.openTables(), new DiskReads())) {
      Catalog catalog =
          new Catalog(
              manifest,
              new ManifestLog(other, new DiskReads()),
              new Snapshots(store, manifest),
              tables,
              IndexCaches.within(LIMITS),
              false);
      TableWriter writer = new TableWriter(tables);
      IoRateLimiter unlimited = new IoRateLimiter(IoRateLimiter.FULL_HASTE);
      List<Place> places =
          writer.write(tables.newNumber(), List.of(deadExtents()), unlimited).getFirst();
      catalog.commitCheckpoint(List.of(), places, LogPosition.START, new byte[0]);
      Archiving due = Archiving.dueIn(catalog.tiers, manifest, catalog.present()).orElseThrow();
      Place archive = writer.writeArchive(tables.newNumber(), due, unlimited);

      catalog.commitCheckpoint(List.of(0), List.of(), LogPosition.START, new byte[0]);
      catalog.commitArchive(due, archive);

      assertThat(manifest.runsToRead(EXTENT, catalog.present(), _ -> true)).isEmpty();
      assertThat(tables.all()).extracting(Table::number).doesNotContain(archive.table());
    }
  }

  @Test
  void aRetiredTableKeepsItsFileUntilItsLastReaderHasLeftTheMapping() throws Exception {
    Path other = Files.createDirectory(folder.resolve("other"));
    try (Tables tables = new Tables(other, LIMITS.openTables(), new DiskReads())) {
      Path file = Files.write(tables.pathOf(1), new byte[100]);
      Table table = tables.get(1);
      table.read(0, new byte[1], 1);
      OpenTable reading = Objects.requireNonNull(table.retainIfOpen());
      FutureTask<Path> reuse =
          new FutureTask<>(
              () -> {
                tables.retire(table);
                return tables.prepare(2);
              });
      Thread merging = Thread.ofPlatform().start(reuse);
      while (merging.isAlive() && merging.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      assertThat(file).exists();

      reading.release();

      assertThat(reuse.get()).hasSize(100);
    }
  }

  /** A deletion in each extent from {@link #EXTENT} on, enough for an archive. */
  private static Checkpoint.Contents deadExtents() {
    return visitor -> {
      for (int extent = 0; extent < Archiving.DUE_STACKS; extent++) {
        visitor.visit(ID + Run.firstIdOf(extent), 1, new byte[0], 0, ObjectVisitor.DELETED);
      }
    };
  }

  private void store(Checkpoint.Contents contents) throws Exception {
    store.store(new Checkpoint(() -> new byte[0], List.of(), contents), LogPosition.START);
  }

  private void mergeAll() throws IOException, InterruptedException {
    while (store.merge(() -> FULL)) {}
  }
}
