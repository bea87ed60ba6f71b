package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.ManualHost;
import dev.keelson.server.wire.PeerMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
  private static final long ID = Ids.of(2, 5);
  private static final long SECOND = 1_000_000;
  private static final long ROOMY = 1L << 40;

  private final ManualHost host = new ManualHost();
  private final Disk disk = new Disk();
  private final Map<Long, TreeMap<Long, Version>> model = new TreeMap<>();
  private CoreContext context;
  private Stored stored = new Stored();
  private HistoryImage image = HistoryImage.EMPTY;
  private History history;
  private Retention retention;
  private long number;
  private long horizon;
  private long[] baselines = {};

  HistoryTest() {
    host.history = disk;
    restart();
  }

  @Test
  void everyCommitReadsAsItWasThroughJoinsMergesAndRestarts() {
    Random random = new Random(1);
    for (int round = 0; round < 120; round++) {
      for (int commits = random.nextInt(12); commits > 0; commits--) {
        long id = Ids.of(2 + random.nextInt(3), random.nextInt(1 + random.nextInt(64)));
        write(id, random.nextInt(8) == 0 ? -1 : random.nextInt(random.nextBoolean() ? 9 : 20_000));
      }
      checkpoint();
      collect();
      tidy();
      if (random.nextInt(10) == 0) {
        restart();
      }
    }
    assertThat(disk.files.size()).isLessThan(30);
    assertThat(disk.views.size()).isLessThan(4);
    LongStream.rangeClosed(0, number).forEach(this::assertReadsAsItWas);
    model.forEach(
        (id, versions) -> {
          NewestVersions found = new NewestVersions(id, 0, number, 5, 30_000);
          found.search(
              history.generations(),
              history.fileSets(0, 0, number).flatMap(set -> set.places().stream()).toList());
          long[] bytes = {0};
          assertThat(found.newestFirst().stream().map(HistoryTest::describe))
              .isEqualTo(
                  versions.descendingMap().values().stream()
                      .limit(5)
                      .takeWhile(version -> (bytes[0] += version.bytes().length) <= 30_000)
                      .map(HistoryTest::describe)
                      .toList());
        });
  }

  @Test
  void aSnapshotIsReadWhileItsCheckpointIsBeingWritten() {
    writeGenerations(2);
    write(ID, 1);
    history.cut(Map.of(0, number, CommitLog.SHARD, number));
    write(ID, -1);
    collect();
    LongStream.rangeClosed(0, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void theOldestGoesFirstOnceTheShareIsUsed() {
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    writeGenerations(100);
    assertThat(history.fileBytes()).isBetween(140_000L, 200_000L);
    assertThat(history.at(0, 1)).isNull();
    LongStream.rangeClosed(number - 130, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void historyLastsItsTimeAndAtMostAQuarterMore() {
    disk.budget = new HistoryStore.Budget(400_000, ROOMY, 0, ROOMY);
    writeGenerations(100);
    assertReadsAsItWas(number - 39 * 5);
    assertThat(history.at(0, number - 52 * 5)).isNull();
  }

  @Test
  void aPinKeepsOneFileWhileAllElseGivesWay() {
    writeGenerations(20);
    write(ID, 1000);
    long pin = number;
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -1);
    writeGenerations(20, pin);
    assertReadsAsItWas(pin);
    assertThat(disk.files).hasSize(1);
    writeGenerations(1);
    assertThat(history.at(0, pin)).isNull();
  }

  @Test
  void aStoreSnapshotInUseOutlastsItsCollectionAndIsThenReleased() {
    writeGenerations(1);
    Stored under = stored;
    writeGenerations(2, 7);
    History.ReadView inUse = history.at(0, 7);
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -1);
    writeGenerations(5);
    assertThat(history.at(0, 7)).isNull();
    assertThat(inUse.page(Ids.page(ID)).readOne(ID, 7).number()).isEqualTo(7);
    assertThat(under.released).isFalse();
    inUse.close();
    assertThat(under.released).isTrue();
  }

  @Test
  void pinsHoldNoMoreMemoryThanTheHistoryMayHave() {
    long allowed = context.tuning().historyBytes();
    for (long written = 0; written < 2 * allowed; written += 8 << 20) {
      history.add(ID, ++number, false, new byte[8 << 20]);
      checkpoint();
      collectNow(LongStream.rangeClosed(1, number).toArray());
      assertThat(history.memoryBytes()).isLessThanOrEqualTo(allowed);
    }
    for (long pin = 1; pin <= number; pin++) {
      assertThat(history.at(0, pin).page(Ids.page(ID)).readOne(ID, pin).number()).isEqualTo(pin);
    }
  }

  @Test
  void onAFullDiskAPinGivesWayOnlyIfThatMakesRoom() {
    writeGenerations(3, 7);
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -ROOMY);
    for (var space : List.of(DiskSpace.CRAMMED, new DiskSpace(DiskSpace.State.CLEARING, false))) {
      host.space = space;
      writeGenerations(3, 7);
      assertReadsAsItWas(7);
      assertThat(disk.files).hasSize(1);
    }
    host.space = new DiskSpace(DiskSpace.State.HELD_BY_HISTORY, false);
    collect(7);
    assertReadsAsItWas(7);
    writeGenerations(1, 7);
    assertThat(history.at(0, 7)).isNull();
  }

  @Test
  void aSilentClientsPinGivesWayAfterAllHistoryAndBeforeOtherPins() {
    writeGenerations(4, 7, 12);
    var pins = new Pins(0, new long[] {7, 12}, () -> new long[] {7}, baselines);
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -ROOMY);
    collectForSeconds(20, pins);
    assertThat(disk.files).hasSize(2);
    assertReadsAsItWas(12);

    host.space = new DiskSpace(DiskSpace.State.HELD_BY_HISTORY, false);
    collectForSeconds(11, pins);
    assertThat(history.at(0, 12)).isNull();
    assertReadsAsItWas(7);

    collectForSeconds(11, pins);
    assertThat(history.at(0, 7)).isNull();
  }

  private void collectForSeconds(int seconds, Pins pins) {
    for (int i = 0; i < seconds; i++) {
      host.now += SECOND;
      retention.collect(pins, true);
    }
  }

  @Test
  void theLastSecondsOfHistoryGoOnlyOnceWritesWaitForRoom() {
    write(ID, 1000);
    write(ID, 1000);
    checkpoint();
    host.space = new DiskSpace(DiskSpace.State.CLEARING, false);
    collectNow();
    assertReadsAsItWas(1);
    host.space = new DiskSpace(DiskSpace.State.CLEARING, true);
    collectNow();
    assertThat(disk.files).isEmpty();
  }

  @Test
  void aGenerationThatCouldNotBeSavedLeavesAHoleAndNoWrongAnswer() {
    writeGenerations(2);
    disk.refusesWrites = true;
    disk.hasReserve = false;
    writeGenerations(1);
    disk.refusesWrites = false;
    writeGenerations(2);
    restart();
    assertThat(history.at(0, 12)).isNull();
    LongStream.of(3, 10, 15, 22).forEach(this::assertReadsAsItWas);
  }

  @Test
  void aSnapshotThatIsOpenedOnAFullDiskOutlastsARestart() {
    host.space = DiskSpace.FULL;
    disk.refusesWrites = true;
    write(ID, 1);
    long pin = number;
    write(ID, -1);
    collect(pin);
    checkpoint();
    writeGenerations(2, pin);
    restart();
    assertReadsAsItWas(pin);
    assertThat(disk.files).hasSize(1);
  }

  @Test
  void aSnapshotThatIsOpenedAfterAFullDiskDeclinedItsCommitOutlastsARestart() {
    long pin = writeDeclinedCommit();
    collect(pin);
    assertThat(history.needsCheckpoint()).isTrue();
    checkpoint();
    collect(pin);
    assertThat(history.needsCheckpoint()).isFalse();
    restart();
    assertReadsAsItWas(pin);
    assertThat(disk.files).hasSize(1);
  }

  @Test
  void aFileIsNotLeftBehindIfItsPinEndsWhileItIsWritten() {
    collect(writeDeclinedCommit());
    History.Cut cut = history.cut(Map.of(0, number, CommitLog.SHARD, number));
    cut.save();
    host.now += 3600 * SECOND;
    collect();
    cut.onStored(stored.copy());
    assertThat(disk.files).isEmpty();
  }

  /** Returns a commit that is in memory alone, and that no store snapshot shows. */
  private long writeDeclinedCommit() {
    host.space = DiskSpace.FULL;
    disk.refusesWrites = true;
    write(ID, 1);
    write(ID, 2);
    checkpoint();
    write(ID, -1);
    checkpoint();
    return number - 2;
  }

  @Test
  void whatAFullDiskSavedForAPinGoesWithIt() {
    host.space = DiskSpace.FULL;
    disk.refusesWrites = true;
    write(ID, 1);
    collect(number);
    checkpoint();
    collect(0);
    assertThat(disk.files).hasSize(1);
    collect();
    assertThat(disk.files).isEmpty();
  }

  @Test
  void aDamagedFileIsNoticedAndCountsAsLackingButIsKept() {
    writeGenerations(1);
    disk.files.values().forEach(bytes -> bytes[30] ^= 1);
    assertThatThrownBy(() -> assertReadsAsItWas(3)).isInstanceOf(DamagedHistoryException.class);
    collect();
    assertThat(history.shard(0).soundRanges(history.spans).covers(3, 3)).isFalse();
    assertThat(history.at(0, 3)).isNotNull();
    assertThat(horizon).isZero();
  }

  @Test
  void bytesThatAreWrongInOnlyOneReadAreNoDamage() {
    writeGenerations(1);
    for (int read = 1; read <= 3; read++) {
      restart();
      disk.garbledRead = disk.reads + read;
      assertReadsAsItWas(3);
      assertThat(disk.reads).isGreaterThan(disk.garbledRead);
      assertThat(history.spans).noneMatch(Span::isDamaged);
    }
  }

  @Test
  void thePastIsReadAroundAPageThatWasRepairedSince() {
    long quiet = Ids.of(1, 0);
    write(quiet, 10);
    writeGenerations(3);
    stored.damagedPage = 1;
    history.add(quiet, 1, false, model.get(quiet).get(1L).bytes());
    writeGenerations(1, 18);
    LongStream.rangeClosed(1, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void lackOfRoomTakesOnlyAsMuchAsItNeedsAndForgetsNothing() {
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    writeGenerations(30);
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, -20_000);
    host.space = new DiskSpace(DiskSpace.State.CLEARING, false);
    collect();
    assertThat(history.at(0, 1)).isNull();
    assertReadsAsItWas(60);
    assertThat(horizon).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {40 << 20, 1L << 40})
  void roomThatRunsOutLongBeforeTheShareCostsAQuarterOfTheHistoryAtMost(long spareBytes) {
    for (int i = 0; i < 40; i++) {
      disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, spareBytes - history.fileBytes());
      write(ID + i % 2, 1_000_000);
      checkpoint();
      collect();
    }
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -1);
    collect();
    assertThat(history.at(0, 1)).isNull();
    assertReadsAsItWas(10);
    assertThat(history.spans).hasSizeLessThan(10);
  }

  @Test
  void oneCheckpointTakesNoMoreThanAPartOfTheRoom() {
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, 16 << 20);
    write(ID, 1 << 20);
    collect();
    assertThat(history.needsCheckpoint()).isFalse();
    write(ID, 4 << 20);
    collect();
    assertThat(history.needsCheckpoint()).isTrue();
  }

  @Test
  void aDiskThatIsFullWithoutTheHistoryGivesUpOnlyWhatTheNodeNeedsToWork() {
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    writeGenerations(30);
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, -ROOMY);
    host.space = DiskSpace.CRAMMED.withReserve(0, 40_000);
    collect();
    assertThat(history.at(0, 1)).isNull();
    assertReadsAsItWas(60);
  }

  @Test
  void aFileThatAFullDiskRefusedIsWrittenOnceThereIsRoom() {
    host.space = DiskSpace.FULL;
    disk.refusesWrites = true;
    disk.hasReserve = false;
    collectNow();
    write(ID, 1);
    write(ID, 2);
    checkpoint();
    collectNow();
    assertThat(history.needsCheckpoint()).isFalse();

    host.space = DiskSpace.ENOUGH;
    disk.refusesWrites = false;
    collectNow();
    assertThat(history.needsCheckpoint()).isTrue();
    checkpoint();
    restart();
    assertReadsAsItWas(1);
  }

  @Test
  void aCheckpointInsistsOnItsFileWhileTheDiskShowsRoom() {
    writeGenerations(1);
    disk.passingRefusals = 5;
    write(ID, 1);
    write(ID, 2);
    checkpoint();
    restart();
    LongStream.rangeClosed(1, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void historyThatHasOutgrownItsRoomWaitsForTheHorizon() {
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    writeGenerations(30);
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, -20_000);

    retention.collect(new Pins(0, baselines, () -> baselines, baselines), true);
    assertReadsAsItWas(1);
    horizon = retention.noRoomBefore();
    collectNow();

    assertThat(history.at(0, 1)).isNull();
    assertThat(horizon).isBetween(20L, 60L);
    assertReadsAsItWas(horizon);
  }

  @Test
  void whatAPinHoldsTakesNoneOfTheShare() {
    write(ID, 500_000);
    writeGenerations(1, 1);
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    writeGenerations(10, 1);
    LongStream.rangeClosed(1, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void aReadLoadsNoLargeValueThatItPassesBy() {
    for (int i = 0; i < 5; i++) {
      write(ID - 1, 1);
      write(ID + 1, 1 << 20);
      checkpoint();
      collect();
    }
    write(ID, 1);
    checkpoint();
    collect();
    assertThat(history.at(0, number - 1).page(Ids.page(ID)).readOne(ID, number - 1)).isNull();
    assertThat(disk.longestRead).isBetween(1, 20_000);
  }

  @Test
  void anAnswerEndsAmidManyObjectsThatWereCreatedLater() {
    write(ID, 1);
    for (int page = 3; page < 103; page++) {
      history.add(Ids.of(page, 0), ++number, false, new byte[1 << 20]);
    }
    checkpoint();
    collect();
    var range = new PeerMessage.RangeAt(1, 0, 0);
    PeerMessage.ReadResult first = new RangeRead(0, range, history.at(0, 1)).gather(1);
    assertThat(first.versions()).map(Version::id).containsExactly(ID);
    assertThat(first.nextId()).isBetween(Ids.of(4, 0), Ids.of(102, 0));
  }

  @Test
  void aGenerationThatEndedDuringACopyServesOnlyWhatCameBeforeIt() {
    writeGenerations(1);
    history.onCopying(0, 5, 7);
    number = 7;
    checkpoint();
    write(ID, 1);
    history.onCopied(0);
    number = 12;
    checkpoint();
    writeGenerations(3);
    restart();
    LongStream.range(6, 12).forEach(lacking -> assertThat(history.at(0, lacking)).isNull());
    LongStream.of(3, 5, 12, 13, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void aCopyTakesNoneOfTheShareAndLeavesNoStoreSnapshotBehind() {
    disk.budget = new HistoryStore.Budget(ROOMY, 200_000, 0, ROOMY);
    number = 20;
    history.onCopying(0, 0, number);
    for (int slot = 0; slot < 20; slot++) {
      add(Ids.of(2, slot), 1 + slot, 100_000);
      checkpoint();
      collect();
    }
    history.onCopied(0);
    checkpoint();
    long whole = number;
    writeGenerations(4);
    restart();
    assertThat(history.fileBytes()).isLessThan(30_000);
    assertThat(history.spans).hasSize(2);
    assertThat(horizon).isZero();
    LongStream.rangeClosed(whole, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void whatIsAppliedDuringACopyOutlastsARestart() {
    history.onCopying(0, 0, 0);
    writeGenerations(3);
    restart();
    for (long applied = 1; applied <= number; applied++) {
      History.ReadView view = history.writesOf(0, applied);
      assertThat(describe(view.page(Ids.page(ID)).findExactly(ID, applied)))
          .isEqualTo(describe(model.get(ID).get(applied)));
      view.close();
    }
  }

  @Test
  void aShardThatComesBackIsNotReadFromItsEarlierStay() {
    writeGenerations(1);
    history.dropShard(0);
    history.startShard(0, 0, 0);
    history.onCopying(0, 0, 6);
    write(ID, 1);
    history.onCopied(0);
    checkpoint();
    writeGenerations(3);
    assertThat(history.spans).hasSize(2);
    LongStream.rangeClosed(6, number).forEach(this::assertReadsAsItWas);
  }

  @Test
  void aFullDiskSavesACommitBeforeAnybodyHasPinnedIt() {
    host.space = DiskSpace.FULL;
    disk.refusesWrites = true;
    collect();
    write(ID, 1);
    write(ID, -1);
    checkpoint();

    restart();

    assertReadsAsItWas(1);
  }

  @Test
  void aBaselineNeverGivesWayAndThenCountsAsData() {
    baselines = new long[] {7};
    writeGenerations(4, 7, 12);
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -ROOMY);
    host.space = new DiskSpace(DiskSpace.State.HELD_BY_HISTORY, true);
    collect(7, 12);
    assertThat(disk.clearable).isTrue();

    collect(7, 12);

    assertReadsAsItWas(7);
    assertThat(history.at(0, 12)).isNull();
    assertThat(disk.clearable).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBaselineAtACheckpointOutlastsADiskThatDeclinesTheNextFile(boolean outgrowsMemory) {
    writeGenerations(2);
    baselines = new long[] {number};

    fillDiskAndRestart(outgrowsMemory);

    assertReadsAsItWas(baselines[0]);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewArchiveOutlastsADiskThatDeclinesTheNextFile(boolean outgrowsMemory) {
    writeGenerations(2);
    baselines = new long[] {number};
    write(Ids.of(3, 0), 1);
    checkpoint();
    history.shard(0).archives.add(new Archive(baselines, number, List.of()));
    checkpoint();

    fillDiskAndRestart(outgrowsMemory);

    assertReadsAsItWas(baselines[0]);
  }

  private void fillDiskAndRestart(boolean outgrowsMemory) {
    write(ID, 1000);
    while (outgrowsMemory && history.memoryBytes() <= 2 * context.tuning().historyBytes()) {
      history.add(ID, ++number, false, new byte[8 << 20]);
    }
    host.space = DiskSpace.CRAMMED;
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -ROOMY);
    disk.refusesWrites = true;
    disk.hasReserve = false;
    collect(baselines);
    writeGenerations(2, baselines);
    restart();
  }

  @Test
  void aPatchThatLeadsNowhereTakesNoPinFromItsSpan() {
    writeGenerations(1);
    baselines = new long[] {number};
    disk.budget = new HistoryStore.Budget(ROOMY, ROOMY, 0, -ROOMY);
    writeGenerations(4, baselines);
    var stretch = new HistoryImage.Stretch(baselines[0], baselines[0] + 8, 0, 0);
    history.shard(0).add(new ShardHistory.Patch(stretch, new FileSet(List.of())));

    writeGenerations(1, baselines);

    assertReadsAsItWas(baselines[0]);
  }

  @Test
  void nothingGoesForTheShareUntilTheHorizonHasPassedIt() {
    writeGenerations(20);
    disk.budget = new HistoryStore.Budget(1, 1, 0, ROOMY);

    retention.collect(new Pins(0, baselines, () -> baselines, baselines), true);

    assertReadsAsItWas(1);
    assertThat(retention.wish(0).horizon()).isEqualTo(number);
  }

  @Test
  void anOldVersionTakesUnderTenReadsAmongHundredsOfFiles() {
    Random random = new Random(2);
    for (int file = 0; file < 640; file++) {
      for (int i = 0; i < 20; i++) {
        write(Ids.of(2 + random.nextInt(100), random.nextInt(64)), 30);
      }
      checkpoint();
      collect();
      new FileMerger(context, history).tick(); // It lists the new file, and has no turn to merge.
    }
    checkpoint();
    assertThat(history.spans.getFirst().files.files()).hasSizeGreaterThan(600);
    assertReadsAsItWas(number / 2);
    assertReadsAsItWas(number - 1); // The roots are now in memory.

    for (long id : model.keySet()) {
      long snapshot = random.nextLong(number);
      History.ReadView view = history.at(0, snapshot);
      disk.reads = 0;
      Version found = view.page(Ids.page(id)).readOne(id, snapshot);
      view.close();
      assertThat(describe(found))
          .isEqualTo(describe(model.get(id).get(floor(model.get(id), snapshot))));
      assertThat(disk.reads).isLessThan(10);
    }
  }

  @Test
  void findingOneMissedVersionRebuildsNoLargeValueOfTheOthers() {
    byte[] mesh = new byte[100_000];
    for (int i = 0; i < 200; i++) {
      mesh[i]++;
      history.add(ID, ++number, false, mesh.clone());
    }
    checkpoint();
    restart();
    long[] numbers = LongStream.rangeClosed(1, number).toArray();
    long[] ids = Arrays.stream(numbers).map(_ -> ID).toArray();
    ExactVersions missed = new ExactVersions(history.writesBetween(0, 1, number), ids, numbers);

    assertThat(missed.find(1).bytes()).startsWith(1, 1, 0).hasSize(mesh.length);
    assertThat(disk.reads).isLessThan(10);
  }

  @Test
  void aDamagedDirectoryCostsNoVersionAndIsMadeAgain() {
    writeGenerations(6);
    tidy();
    FileSet files = history.spans.getFirst().files;
    long name = files.directories().getFirst().file().image().name();
    disk.files.get(name)[3] ^= 1;

    LongStream.rangeClosed(0, number).forEach(this::assertReadsAsItWas);
    tidy();

    assertThat(disk.files).doesNotContainKey(name);
    assertThat(files.unlisted()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 100_000})
  void smallChangesToOneObjectAreStoredAsDifferences(int length) {
    Random random = new Random(length);
    byte[] value = new byte[length];
    random.nextBytes(value);
    for (int i = 0; i < 1000; i++) {
      value = Arrays.copyOf(value, value.length + random.nextInt(2));
      value[random.nextInt(length)]++;
      history.add(ID, ++number, false, value);
      model.computeIfAbsent(ID, _ -> new TreeMap<>()).put(number, Version.value(ID, number, value));
    }
    checkpoint();
    restart();

    assertThat(history.fileBytes()).isLessThan(100L * length);
    LongStream.rangeClosed(0, number / 37).forEach(i -> assertReadsAsItWas(37 * i));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void batchesOfVersionsAreThoseOfTheModelThroughDifferencesAndMerges(int seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 60; round++) {
      for (int commits = 1 + random.nextInt(30); commits > 0; commits--) {
        number++;
        LongStream.generate(() -> anyId(random))
            .limit(1 + random.nextInt(4))
            .distinct()
            .forEach(id -> edit(id, random));
      }
      assertAnyBatch(random);
      checkpoint();
      collect();
      while (history.spans.size() > 2) { // Only a long span has its files merged.
        history.spans.getFirst().absorb(history.spans.remove(1));
      }
      tidy();
      if (random.nextInt(10) == 0) {
        restart();
      }
      assertAnyBatch(random);
    }
    assertThat(disk.files).as("merged").hasSizeLessThan(40);
  }

  /** Low slots are the most likely, so that one file has several versions of them. */
  private static long anyId(Random random) {
    return Ids.of(2 + random.nextInt(5), random.nextInt(1 << random.nextInt(7)));
  }

  /** Mostly changes a few bytes. Otherwise it deletes the object, or gives it a new value. */
  private void edit(long id, Random random) {
    TreeMap<Long, Version> versions = model.computeIfAbsent(id, _ -> new TreeMap<>());
    byte[] value = versions.isEmpty() ? new byte[0] : versions.lastEntry().getValue().bytes();
    if (random.nextInt(10) == 0) {
      add(id, number, -1);
      return;
    } else if (value.length < 3 || random.nextInt(10) == 0) {
      value = new byte[random.nextInt(List.of(3, 400, 9000, 150_000).get(random.nextInt(4)))];
      random.nextBytes(value);
    } else {
      value = Arrays.copyOfRange(value, random.nextInt(2), value.length + random.nextInt(-1, 3));
      value[random.nextInt(value.length)] ^= (byte) random.nextInt(4);
    }
    history.add(id, number, false, value);
    versions.put(number, Version.value(id, number, value));
  }

  /** Asks for random versions, once with room for all values and once with too little. */
  private void assertAnyBatch(Random random) {
    long from = Math.max(0, number - random.nextLong(1L << random.nextInt(12)));
    long to = random.nextLong(from, number + 1);
    TreeSet<Version> asked =
        new TreeSet<>(
            Comparator.comparingLong(Version::id).thenComparingLong(each -> -each.number()));
    TreeSet<Version> expected = new TreeSet<>(asked.comparator());
    for (int i = 1 << random.nextInt(10); i > 0; i--) {
      long id = anyId(random);
      long at = random.nextLong(from, to + 1);
      asked.add(Version.withheld(id, at));
      Optional.ofNullable(model.get(id))
          .map(versions -> versions.get(floor(versions, at)))
          .ifPresent(expected::add);
    }
    assertThat(gather(asked, 1 << 30).stream().map(HistoryTest::describeWithId))
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(HistoryTest::describeWithId).toList());
    List<Version> cramped = gather(asked, 20_000);
    assertThat(cramped).hasSameSizeAs(expected).allMatch(expected::contains);
    assertThat(cramped)
        .filteredOn(version -> version.kind() != Version.Kind.WITHHELD)
        .allMatch(version -> describe(version).equals(describe(expected.floor(version))));
  }

  private List<Version> gather(Collection<Version> asked, long maxBytes) {
    long[] ids = asked.stream().mapToLong(Version::id).toArray();
    long[] numbers = asked.stream().mapToLong(Version::number).toArray();
    long first = Arrays.stream(numbers).min().orElseThrow();
    long last = Arrays.stream(numbers).max().orElseThrow();
    var query = new PeerMessage.VersionsAt(last, ids, numbers, maxBytes);
    var inMemory =
        history.spans.stream()
            .filter(span -> span.generation != null)
            .map(span -> span.files)
            .toList();
    var files =
        history
            .fileSets(0, first, last)
            .filter(set -> !inMemory.contains(set))
            .flatMap(set -> set.files().stream())
            .toList();
    History.ReadView start = history.at(0, first);
    try {
      return new VersionBatch(query, first, start, history.generations(), files).gather();
    } finally {
      start.close();
    }
  }

  private static String describeWithId(Version version) {
    return version.id() + " " + describe(version);
  }

  /** Five commits each, ten seconds apart. */
  private void writeGenerations(int count, long... pins) {
    for (int i = 0; i < count; i++) {
      for (int commit = 0; commit < 5; commit++) {
        write(ID, 1000);
      }
      checkpoint();
      collect(pins);
    }
  }

  /** A length of -1 deletes. */
  private void write(long id, int length) {
    add(id, ++number, length);
  }

  private void add(long id, long number, int length) {
    byte[] value = new byte[Math.max(0, length)];
    Arrays.fill(value, (byte) number);
    history.add(id, number, length < 0, value);
    model
        .computeIfAbsent(id, _ -> new TreeMap<>())
        .put(number, length < 0 ? Version.deleted(id, number) : Version.value(id, number, value));
  }

  private void collect(long... pins) {
    host.now += 10 * SECOND;
    collectNow(pins);
  }

  /** As with a leader that raises the horizon as soon as it is asked. */
  private void collectNow(long... pins) {
    retention.collect(new Pins(horizon, pins, () -> pins, baselines), true);
    horizon = retention.wish(horizon).horizon();
    long forRoom = Math.max(horizon, retention.mustMakeRoom() ? retention.noRoomBefore() : 0);
    retention.collect(new Pins(forRoom, pins, () -> pins, baselines), true);
  }

  /** One tick lists the new files, and the next may merge some. */
  private void tidy() {
    FileMerger merger = new FileMerger(context, history);
    merger.tick();
    merger.tick();
  }

  private void checkpoint() {
    History.Cut cut = history.cut(Map.of(0, number, CommitLog.SHARD, number));
    image = Codec.of(HistoryImage.class).decode(Codec.of(HistoryImage.class).encode(cut.save()));
    Stored next = stored.copy();
    cut.forEachNewest(
        _ -> true,
        (id, version, bytes, offset, length) -> {
          next.objects.put(
              id,
              length == ObjectVisitor.DELETED
                  ? Version.deleted(id, version)
                  : Version.value(id, version, Arrays.copyOfRange(bytes, offset, offset + length)));
          return true;
        });
    stored = next;
    cut.onStored(next);
  }

  private void restart() {
    context = host.context(Tuning.forHeap(1 << 30));
    stored = stored.copy();
    history = new History(context, stored, image);
    history.startShard(0, number, 0);
    history.startShard(CommitLog.SHARD, number, 0);
    retention = new Retention(context, history);
  }

  private void assertReadsAsItWas(long snapshot) {
    History.ReadView view = history.at(0, snapshot);
    try {
      model.forEach(
          (id, versions) -> {
            Version found = view.page(Ids.page(id)).readOne(id, snapshot);
            Version expected = versions.getOrDefault(floor(versions, snapshot), null);
            assertThat(describe(found)).as("%d at %d", id, snapshot).isEqualTo(describe(expected));
          });
    } finally {
      view.close();
    }
  }

  private static long floor(NavigableMap<Long, Version> versions, long snapshot) {
    return versions.floorKey(snapshot) instanceof Long key ? key : -1;
  }

  private static String describe(Version version) {
    return version == null
        ? "none"
        : version.number() + " " + version.kind() + " " + Arrays.hashCode(version.bytes());
  }

  private final class Stored implements StoredObjects {
    final TreeMap<Long, Version> objects = new TreeMap<>();
    boolean released;
    long damagedPage = -1;

    Stored copy() {
      Stored copy = new Stored();
      copy.objects.putAll(objects);
      return copy;
    }

    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      assertThat(released).isFalse();
      for (Version version : objects.subMap(fromId, toId).values()) {
        if (Ids.page(version.id()) == damagedPage) {
          throw new DamagedBlockException(damagedPage, new IOException());
        }
        int length =
            version.kind() == Version.Kind.DELETED ? ObjectVisitor.DELETED : version.bytes().length;
        if (!visitor.visit(version.id(), version.number(), version.bytes(), 0, length)) {
          return;
        }
      }
    }

    @Override
    public void release() {
      released = true;
      disk.views.values().remove(this);
    }
  }

  private static final class Disk implements HistoryStore {
    final Map<Long, byte[]> files = new HashMap<>();
    final Map<Long, StoredObjects> views = new HashMap<>();
    Budget budget = new Budget(ROOMY, ROOMY, 0, ROOMY);
    boolean refusesWrites;
    boolean hasReserve = true;
    int passingRefusals;
    int reads;
    int garbledRead;
    long favoured;
    int longestRead;
    boolean clearable;

    @Override
    public void setClearable(boolean now) {
      clearable = now;
    }

    @Override
    public Found recover() {
      return new Found(Set.copyOf(files.keySet()), Map.copyOf(views));
    }

    @Override
    public Budget budget() {
      return budget;
    }

    @Override
    public void keep(long name, StoredObjects view) {
      views.put(name, view);
    }

    /** There is only one shard. */
    @Override
    public Optional<StoredObjects> combine(
        long name, StoredObjects older, IntPredicate fromOlder, StoredObjects newer) {
      if (fromOlder.test(0)) {
        return Optional.empty();
      }
      views.put(name, ((Stored) newer).copy());
      return Optional.of(views.get(name));
    }

    @Override
    public boolean write(long file, Consumer<Sink> contents) {
      boolean fits = passingRefusals == 0 && (!refusesWrites || (hasReserve && file == favoured));
      passingRefusals = Math.max(0, passingRefusals - 1);
      if (fits) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        contents.accept(bytes::write);
        files.put(file, bytes.toByteArray());
      }
      return fits;
    }

    @Override
    public void insistOn(BooleanSupplier write) {
      while (!write.getAsBoolean() && !refusesWrites) {}
    }

    @Override
    public void favour(long file) {
      favoured = file;
    }

    @Override
    public boolean read(long file, long offset, byte[] into) {
      reads++;
      longestRead = Math.max(longestRead, into.length);
      System.arraycopy(files.get(file), (int) offset, into, 0, into.length);
      if (reads == garbledRead) {
        into[0]++;
      }
      return true;
    }

    @Override
    public void delete(long file) {
      assertThat(files.remove(file)).isNotNull();
    }
  }
}
