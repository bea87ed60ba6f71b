package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreDamageTest {
  private static final long ID = Ids.of(1, 0);
  private static final long OTHER_SHARDS_ID = Ids.firstOf(1);

  @TempDir Path folder;
  private ObjectStore store;
  private long number;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    open();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void theScrubFindsDamageThatOnlyAnOldSnapshotShows() throws Exception {
    StoreSnapshot before = store.snapshot();
    StoreSnapshot old = write(ID, OTHER_SHARDS_ID);
    StoreSnapshot present = write(ID);
    damageFirstBlock();

    new Scrubber(store, _ -> {}).pass();

    assertThat(old.damagedShards()).containsExactly(0);
    assertThat(before.damagedShards()).isEmpty();
    assertThat(present.damagedShards()).isEmpty();
    assertThat(present.takeDamagedPages()).isEmpty();
  }

  @Test
  void aRepairOfThePresentLeavesEveryEarlierSnapshotMarkedAsDamaged() throws Exception {
    StoreSnapshot first = write(ID);
    damageFirstBlock();
    assertThatThrownBy(() -> read(first)).isInstanceOf(DamagedBlockException.class);
    assertThat(first.takeDamagedPages()).containsExactly(Ids.page(ID));
    StoreSnapshot second = write(OTHER_SHARDS_ID);

    StoreSnapshot repaired = write(ID);

    assertThat(first.damagedShards()).containsExactly(0);
    assertThat(second.damagedShards()).containsExactly(0);
    assertThat(repaired.damagedShards()).isEmpty();
  }

  @Test
  void damageInARetiredRunFailsOneMergeAndNoMore() throws Exception {
    write(ID, OTHER_SHARDS_ID).release();
    StoreSnapshot old = write(OTHER_SHARDS_ID);
    checkpoint(List.of(0));
    damageFirstBlock();

    assertThatThrownBy(this::mergeAll).isInstanceOf(DamagedBlockException.class);
    mergeAll();
    old.release();
    mergeAll();
    assertThat(store.pathOf(1)).doesNotExist();
  }

  @Test
  void aShardThatHasLeftCausesNoFurtherCombining() throws Exception {
    StoreSnapshot old = write(ID, OTHER_SHARDS_ID);
    StoreSnapshot dropped = checkpoint(List.of(0));
    var combined = (StoreSnapshot) store.combine(old, shard -> shard == 1, dropped).orElseThrow();
    old.release();
    mergeAll();

    assertThat(store.combine(combined, shard -> shard == 1, write(OTHER_SHARDS_ID))).isEmpty();
  }

  /** A link to itself cannot be opened. A folder can, but not be read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErrorThatPassesIsNoDamage(boolean opens) throws Exception {
    write(ID).release();
    write(OTHER_SHARDS_ID).release();
    StoreSnapshot present = write(OTHER_SHARDS_ID);
    Path table = store.pathOf(1);
    Path away = Files.move(table, folder.resolve("away"));
    var _ = opens ? Files.createDirectory(table) : Files.createSymbolicLink(table, table);

    assertThatThrownBy(() -> read(present)).isExactlyInstanceOf(ReadFailedException.class);
    new Scrubber(store, _ -> {}).pass();

    Files.delete(table);
    Files.move(away, table);
    read(present);
    assertThat(present.takeDamagedPages()).isEmpty();
    assertThat(store.counters())
        .filteredOn(counter -> counter.name().contains("damaged"))
        .hasSize(2)
        .allMatch(counter -> counter.value() == 0);
  }

  private void mergeAll() throws Exception {
    for (boolean worked = true; worked; ) {
      worked = store.merge(() -> new Space(0, 1L << 30, -1));
    }
  }

  private void open() throws IOException {
    store = ObjectStore.open(new DiskReads(), folder, new StoreLimits(1 << 20, 1000, 1));
  }

  private StoreSnapshot write(long... ids) throws Exception {
    return checkpoint(List.of(), ids);
  }

  private StoreSnapshot checkpoint(List<Integer> dropped, long... ids) throws Exception {
    number++;
    Checkpoint.Contents contents =
        visitor -> {
          for (long id : ids) {
            visitor.visit(id, number, new byte[1000], 0, 1000);
          }
        };
    store.store(new Checkpoint(() -> new byte[0], dropped, contents), new LogPosition(3, 8192, 17));
    return store.snapshot();
  }

  private static void read(StoreSnapshot snapshot) {
    snapshot.scan(ID, ID + 1, (_, _, _, _, _) -> true);
  }

  private void damageFirstBlock() throws IOException {
    byte[] bytes = Files.readAllBytes(store.pathOf(1));
    bytes[100] ^= 1;
    Files.write(store.pathOf(1), bytes);
  }
}
