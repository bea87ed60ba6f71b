package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.disk.StoreOnDisk;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.ManualHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * More is deleted or overwritten in a real store than the history's share, and small commits
 * follow.
 */
class MassDeletionTest {
  private static final Codec<HistoryImage> IMAGE = Codec.of(HistoryImage.class);
  private static final long SHARE_BYTES = 16 << 20;
  private static final long DELETED_BYTES = SHARE_BYTES * 9 / 8;
  private static final int COMMITS = 72;
  private static final int LATER_COMMITS = 316;
  private static final long TICK_MICROS = 100_000;
  private static final long SMALL_ID = Ids.of(1, 0);

  @TempDir Path folder;
  private final ManualHost host = new ManualHost();
  private final Random random = new Random(1);
  private StoreOnDisk disk;
  private History history;
  private Retention retention;
  private long number;
  private long horizon;
  private int objects;

  @AfterEach
  void close() {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 10})
  void onlyTheOldestDeletionsLeaveTheHistory(int objectBytes) throws Exception {
    load(objectBytes);
    for (int commit = 0; commit < COMMITS; commit++) {
      delete(commit, commit + 1);
      tick();
    }
    long lastDeletion = number;
    commitSmallChanges();
    settle();
    assertKeepsHalfItsShare(lastDeletion);
  }

  @Test
  void deletionsInManyCheckpointsAreNotJoinedIntoOnePartAfterARestart() throws Exception {
    load(256 << 10);
    for (int commit = 0; commit < COMMITS; commit++) {
      delete(commit, commit + 1);
      retention.collect(pins(), true);
      if (commit % 6 == 5) {
        checkpoint();
      }
    }
    long lastDeletion = number;
    commitSmallChanges();
    restart();
    settle();
    assertKeepsHalfItsShare(lastDeletion);
  }

  @Test
  void oneDeletionThatExceedsTheShareTakesNoLaterCommitWithIt() throws Exception {
    load(256 << 10);
    delete(0, COMMITS);
    long deletion = number;
    tick();
    commitSmallChanges();
    settle();
    assertThat(horizon).isEqualTo(deletion);
  }

  @Test
  void overwritingMoreThanTheShareWithSmallValuesTakesNoLaterCommitWithIt() throws Exception {
    load(256 << 10);
    long overwriting = ++number;
    for (int object = 0; object < objects; object++) {
      history.add(idOf(object), number, false, new byte[1]);
    }
    tick();
    commitSmallChanges();
    settle();
    assertThat(horizon).isEqualTo(overwriting);
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 10})
  void onlyTheOldestOverwritesLeaveTheHistory(int objectBytes) throws Exception {
    load(objectBytes);
    for (int commit = 0; commit < COMMITS; commit++) {
      number++;
      for (int object = commit; object < objects; object += COMMITS) {
        history.add(idOf(object), number, false, new byte[10]);
      }
      tick();
    }
    long lastOverwrite = number;
    commitSmallChanges();
    settle();
    assertKeepsHalfItsShare(lastOverwrite);
  }

  @Test
  void anObjectThatIsOverwrittenManyTimesWeighsOnce() throws Exception {
    load(256 << 10);
    for (int commit = 0; commit < COMMITS; commit++) {
      history.add(idOf(0), ++number, false, new byte[1]);
      tick();
    }
    assertThat(history.spans.getLast().shrunkBytes).isBetween(255L << 10, 257L << 10);
  }

  @Test
  void aPartThatTheHorizonHasPassedCostsNoOtherItsPlace() throws Exception {
    load(256 << 10);
    delete(0, COMMITS);
    long deletion = number;
    checkpoint();
    commitSmallChanges();
    disk.tidy();
    host.now += 100 * TICK_MICROS;
    assertThat(disk.history().budget().snapshotBytes()).isGreaterThan(SHARE_BYTES);
    assertThat(retention.wish(deletion).horizon()).isEqualTo(deletion);
  }

  @Test
  void deletionsThatMakeTheRoomTakeNoLaterCommitWhileTheStoreClearsThem() throws Exception {
    load(256 << 10);
    delete(0, COMMITS / 4);
    long deletion = number;
    settle();
    commitSmallChanges();
    settle();

    disk.setShare(SHARE_BYTES, -SHARE_BYTES / 8);
    for (int ticks = 0; ticks < 100; ticks++) {
      host.now += TICK_MICROS;
      retention.collect(pins(), true);
      horizon = Math.max(horizon, retention.noRoomBefore());
    }
    assertThat(horizon).isEqualTo(deletion);
  }

  @Test
  void largeObjectsAmongSmallOnesAreChargedInFull() throws Exception {
    restart();
    int pages = (int) (DELETED_BYTES / 8000);
    number++;
    for (int page = 0; page < pages; page++) {
      for (int slot = 0; slot <= 40; slot++) {
        byte[] value = new byte[slot == 40 ? 8000 : 20];
        random.nextBytes(value);
        history.add(Ids.of(2 + page, slot), number, false, value);
      }
    }
    checkpoint();
    settle();
    disk.setShare(SHARE_BYTES);

    long deletion = ++number;
    for (int page = 0; page < pages; page++) {
      history.add(Ids.of(2 + page, 40), number, true, new byte[0]);
    }
    for (int i = 0; i < 3; i++) {
      checkpoint();
      settle();
    }
    assertThat(horizon).isEqualTo(deletion);
  }

  private void assertKeepsHalfItsShare(long lastDeletion) {
    assertThat(horizon).isLessThan(lastDeletion - COMMITS / 2);
    assertThat(history.fileBytes() + disk.history().budget().snapshotBytes())
        .isBetween(SHARE_BYTES / 2, SHARE_BYTES);
    History.ReadView view = history.at(0, lastDeletion - 1);
    long id = idOf(objects - 1);
    assertThat(view.page(Ids.page(id)).readOne(id, lastDeletion - 1).bytes()).isNotEmpty();
    view.close();
  }

  /** Leaves the objects in the store, with no history of their creation. */
  private void load(int objectBytes) throws Exception {
    restart();
    objects = (int) (DELETED_BYTES / objectBytes);
    number++;
    for (int object = 0; object < objects; object++) {
      byte[] value = new byte[objectBytes];
      random.nextBytes(value);
      history.add(idOf(object), number, false, value);
    }
    checkpoint();
    settle();
    assertThat(horizon).isEqualTo(number);
  }

  /** Deletes some of the {@link #COMMITS} parts of the objects, in one commit. */
  private void delete(int fromPart, int toPart) {
    number++;
    for (int object = objects * fromPart / COMMITS; object < objects * toPart / COMMITS; object++) {
      history.add(idOf(object), number, true, new byte[0]);
    }
  }

  private static long idOf(int object) {
    return Ids.of(2, 0) + object;
  }

  private void commitSmallChanges() throws Exception {
    for (int commit = 0; commit < LATER_COMMITS; commit++) {
      history.add(SMALL_ID, ++number, false, new byte[100]);
    }
    checkpoint();
  }

  private void settle() throws Exception {
    for (int ticks = 0; ticks < 200; ticks++) {
      tick();
    }
  }

  /** As on a node whose leader raises the horizon as soon as it is asked. */
  private void tick() throws Exception {
    host.now += TICK_MICROS;
    retention.collect(pins(), true);
    if (history.needsCheckpoint()) {
      checkpoint();
    }
    disk.tidy();
    horizon = retention.wish(horizon).horizon();
  }

  private Pins pins() {
    return new Pins(horizon, new long[0], () -> new long[0], new long[0]);
  }

  private void checkpoint() throws Exception {
    History.Cut cut = history.cut(Map.of(0, number, CommitLog.SHARD, number));
    disk.store(
        new Checkpoint(
            () -> IMAGE.encode(cut.save()),
            List.of(),
            visitor -> cut.forEachNewest(shard -> shard == 0, visitor)));
    cut.onStored(disk.snapshot());
  }

  private void restart() throws IOException {
    if (disk != null) {
      disk.close();
    }
    disk = new StoreOnDisk(folder);
    disk.setShare(SHARE_BYTES);
    host.history = disk.history();
    host.storedBytes = disk.store()::bytes;
    CoreContext context = host.context(Tuning.forHeap(1 << 30));
    HistoryImage image = disk.state() == null ? HistoryImage.EMPTY : IMAGE.decode(disk.state());
    history = new History(context, disk.snapshot(), image);
    history.startShard(0, number, 0);
    history.startShard(CommitLog.SHARD, number, 0);
    retention = new Retention(context, history);
  }
}
