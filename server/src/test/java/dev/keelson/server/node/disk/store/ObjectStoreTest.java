package dev.keelson.server.node.disk.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectStoreTest {
  private static final long END = Ids.firstOf(Ids.MAX_SHARDS);
  private static final long EXTENT = Run.firstIdOf(1);

  /** So small that reads keep evicting indexes and closing tables. */
  private static final StoreLimits LIMITS = new StoreLimits(8 << 10, 1000, 4);

  private static final Space ROOMY = new Space(0, 1L << 40, 1L << 40);
  private static final Space FULL = new Space(0, 1L << 30, -1);
  private static final Space NEARLY_FULL = new Space(0, 1L << 30, 0);
  private static final LogPosition CUT = new LogPosition(3, 8192, 17);

  /** An object's version; a null value is a deletion. */
  private record Row(long number, String value) {}

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(7);
  private ObjectStore store;
  private DiskSpace verdict = DiskSpace.ENOUGH;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), folder, LIMITS);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @Test
  void keptSnapshotsOutlastRestartsAndTheirRoomComesBackOnRelease() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    Map<Long, NavigableMap<Long, Row>> kept = new TreeMap<>();
    for (long round = 1; round <= 30; round++) {
      List<Integer> dropped = round == 25 ? List.of(0) : List.of();
      dropped.forEach(_ -> model.clear());
      NavigableMap<Long, Row> rows = ship(round, 3, 0.5);
      store.store(checkpoint("", dropped, rows), CUT);
      model.putAll(rows);
      if (round % 10 == 3) {
        store.snapshot().keepAs(round);
        kept.put(round, new TreeMap<>(model));
      }
      mergeAll(round % 4 == 0 ? FULL : ROOMY);
      if (round % 7 == 0) {
        reopen();
      }
    }
    reopen();
    mergeAll(FULL);
    assertThat(store.keptSnapshots()).containsOnlyKeys(kept.keySet());
    store.keptSnapshots().forEach((name, snapshot) -> assertShows(snapshot, kept.get(name)));
    long cost = store.snapshotBytes();
    long before = usedBytes();

    store.keptSnapshots().values().forEach(StoredObjects::release);
    assertThat(store.snapshotBytes()).isZero();
    mergeAll(FULL);
    assertThat(before - usedBytes()).isBetween(cost * 9 / 10, cost * 11 / 10);
    reopen();
    assertThat(store.keptSnapshots()).isEmpty();
    assertShows(store.snapshot(), model);
  }

  @Test
  void snapshotsStayAsTheyWereThroughCheckpointsMergesDropsAndRestarts() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    Map<StoredObjects, NavigableMap<Long, Row>> snapshots = new LinkedHashMap<>();
    for (int round = 1; round <= 120; round++) {
      List<Integer> dropped = round % 19 == 0 ? List.of(1) : List.of();
      dropped.forEach(shard -> model.subMap(Ids.firstOf(shard), Ids.firstOf(shard + 1)).clear());
      Map<Long, Row> changes = new HashMap<>();
      for (int i = round % 5 * 40; i > 0; i--) {
        int length = random.nextInt(i % 80 == 0 ? 600_000 : 300) * random.nextInt(2);
        changes.put(anyId(), new Row(round, random.nextInt(6) == 0 ? null : text(length)));
      }
      store.store(checkpoint("state " + round, dropped, changes), CUT);
      model.putAll(changes);
      snapshots.put(store.snapshot(), new TreeMap<>(model));
      if (snapshots.size() > 3) {
        StoredObjects any = List.copyOf(snapshots.keySet()).get(random.nextInt(snapshots.size()));
        assertShows(any, snapshots.remove(any));
        any.release();
      }
      mergeAll(round % 3 == 0 ? FULL : ROOMY);
      if (round % 40 == 0) {
        assertThat(counter("store_merged_bytes")).isPositive();
        snapshots.forEach(this::assertShows);
        snapshots.clear();
        reopen();
        assertThat(store.state()).asString().isEqualTo("state " + round);
        assertThat(store.cut()).isEqualTo(CUT);
      }
    }
    assertShows(store.snapshot(), model);
    assertThat(store.bytes()).isEqualTo(usedBytes());
    assertThat(store.bytes(0)).isPositive();
    assertThat(store.bytes(5)).isZero();
  }

  @Test
  void checkpointsMergesAndReadsRunSideBySide() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    List<Future<?>> readers = new ArrayList<>();
    AtomicBoolean storing = new AtomicBoolean(true);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> merger = threads.submit(() -> mergeWhile(storing));
      try {
        for (int round = 1; round <= 150; round++) {
          List<Integer> dropped = round % 31 == 0 ? List.of(0) : List.of();
          dropped.forEach(_ -> model.clear());
          Map<Long, Row> changes = ship(round, 3, random.nextDouble());
          store.store(checkpoint("state " + round, dropped, changes), CUT);
          model.putAll(changes);
          StoredObjects snapshot = store.snapshot();
          NavigableMap<Long, Row> rows = new TreeMap<>(model);
          readers.add(threads.submit(() -> readAndRelease(snapshot, rows)));
        }
        for (Future<?> reader : readers) {
          reader.get();
        }
      } finally {
        storing.set(false);
      }
      merger.get();
    }
    assertThat(counter("store_merged_bytes")).isPositive();
    reopen();
    assertThat(store.state()).asString().isEqualTo("state 150");
    assertShows(store.snapshot(), model);
  }

  private int mergeWhile(AtomicBoolean storing) throws IOException, InterruptedException {
    int plans = 0;
    while (storing.get()) {
      mergeAll(plans++ % 5 == 0 ? FULL : ROOMY);
      Thread.sleep(1);
    }
    return plans;
  }

  private void readAndRelease(StoredObjects snapshot, NavigableMap<Long, Row> rows) {
    for (int pass = 0; pass < 5; pass++) {
      assertThat(scan(snapshot, 0, END)).isEqualTo(rows);
    }
    snapshot.release();
  }

  @Test
  void aScanGoesOnWhenItsTablesAreMergedAndOverwrittenUnderIt() throws Exception {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (int round = 1; round <= 3; round++) {
      rows = ship(round, 4, 1);
      store.store(checkpoint("", List.of(), rows), CUT);
    }
    Map<Long, Row> seen = new TreeMap<>();
    store
        .snapshot()
        .scan(
            0,
            END,
            (id, number, bytes, offset, length) -> {
              if (seen.size() == 300) {
                assertThatCode(this::mergeAndOverwrite).doesNotThrowAnyException();
              }
              return into(seen).visit(id, number, bytes, offset, length);
            });
    assertThat(seen).isEqualTo(rows);
  }

  private void mergeAndOverwrite() throws Exception {
    mergeAll(ROOMY);
    List<Path> withSpares = tables();
    store.store(checkpoint("", List.of(), ship(4, 4, 0.5)), CUT);
    assertThat(store.bytes()).isEqualTo(usedBytes());
    assertThat(tables()).hasSameSizeAs(withSpares).isNotEqualTo(withSpares);
  }

  @Test
  void askingWhatIsAtHandIsSafeWhileTheTableCloses() throws Exception {
    Path file = Files.write(folder.resolve("closing"), new byte[1 << 18]);
    for (int round = 0; round < 300; round++) {
      Table table = new Table(file, 1, new ClockCache(1), new DiskReads());
      table.read(0, new byte[1], 1);
      CountDownLatch asking = new CountDownLatch(1);
      CompletableFuture<Void> asker =
          CompletableFuture.runAsync(
              () -> {
                do {
                  asking.countDown();
                } while (isResident(table));
              });
      asking.await();
      table.close();
      assertThatCode(asker::join).doesNotThrowAnyException();
    }
  }

  @Test
  void indexesTakeAFixedMemoryHoweverManyPagesThereAre() throws Exception {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    LongStream.range(1, 20_000).forEach(page -> rows.put(Ids.of(page * 40, 0), new Row(1, "a")));
    store.store(checkpoint("", List.of(), rows), CUT);
    reopen();
    StoredObjects snapshot = store.snapshot();
    rows.forEach((id, row) -> assertThat(scan(snapshot, id, id + 1)).isEqualTo(Map.of(id, row)));
    assertThat(gauge("store_index_bytes")).isBetween(1L, LIMITS.indexBytes());
  }

  @Test
  void objectsThatWereCreatedApartAndDeletedTakeNextToNothing() throws Exception {
    for (int round = 1; round <= 20; round++) {
      for (String value : Arrays.asList("a", null)) {
        Map<Long, Row> rows = new HashMap<>();
        for (long page = round * 5000L; page < (round + 1) * 5000L; page++) {
          rows.put(Ids.of(page, 0), new Row(2L * round + (value == null ? 1 : 0), value));
        }
        store.store(checkpoint("", List.of(), rows), CUT);
      }
    }
    mergeAll(NEARLY_FULL);
    assertThat(usedBytes()).isLessThan(2000);
    assertThat(gauge("store_index_bytes")).isZero();
    StoredObjects snapshot = store.snapshot();
    snapshot.scanLive(0, END, (_, _, _, _, _) -> fail("visited a deleted object"));
    assertThat(scan(snapshot, 0, END))
        .hasSize(100_000)
        .allSatisfy((id, row) -> assertThat(row.number).isEqualTo(Ids.page(id) / 5000 * 2 + 1));
  }

  @Test
  void extentsInWhichAllIsDeletedLeaveMemoryAndKeepEveryDeletion() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    Map<StoredObjects, NavigableMap<Long, Row>> snapshots = new LinkedHashMap<>();
    for (int round = 1; round <= 24; round++) {
      List<Integer> dropped = round == 15 ? List.of(1) : List.of();
      dropped.forEach(_ -> model.tailMap(Ids.firstOf(1)).clear());
      Map<Long, Row> changes = new HashMap<>();
      for (int i = 0; i < 300; i++) {
        long id =
            Ids.firstOf(random.nextInt(2))
                + random.nextInt(3700, 4500) * EXTENT
                + random.nextInt(100);
        changes.put(id, new Row(round, i == 0 ? "alive" : null));
      }
      store.store(checkpoint("", dropped, changes), CUT);
      model.putAll(changes);
      snapshots.put(store.snapshot(), new TreeMap<>(model));
      mergeAll(round % 3 == 0 ? FULL : ROOMY);
      assertThat(presentPlaces().stream().map(Place::extent).distinct())
          .hasSizeLessThan(Archiving.DUE_STACKS + 30);
      if (round % 4 == 0) {
        snapshots.forEach(this::assertShows);
        snapshots.clear();
        reopen();
      }
    }
    StoredObjects snapshot = store.snapshot();
    model.forEach((id, row) -> assertThat(scan(snapshot, id, id + 1)).isEqualTo(Map.of(id, row)));
    Map<Long, Row> newer = new TreeMap<>();
    snapshot.scanNewer(0, END, 17, into(newer));
    Map<Long, Row> live = new TreeMap<>();
    snapshot.scanLive(0, END, into(live));
    assertThat(model).containsAllEntriesOf(newer).containsAllEntriesOf(live);
    model.forEach(
        (id, row) -> {
          assertThat(row.number <= 17 || newer.containsKey(id)).isTrue();
          assertThat(row.value == null || live.containsKey(id)).isTrue();
        });
  }

  @Test
  void aStoppedStoreWithADamagedArchiveStillShowsItsLiveObjects() throws Exception {
    Map<Long, Row> live = Map.of(7L, new Row(1, "alive"));
    Map<Long, Row> rows = new HashMap<>(live);
    LongStream.rangeClosed(1, 2L * Archiving.DUE_STACKS)
        .forEach(extent -> rows.put(extent * EXTENT, new Row(2, null)));
    store.store(checkpoint("", List.of(), rows), CUT);
    mergeAll(ROOMY);
    Place archive =
        presentPlaces().stream()
            .filter(place -> place.kind() == Place.Kind.ARCHIVE)
            .findFirst()
            .orElseThrow();
    store.close();
    flip(folder.resolve("table-" + archive.table()), (int) archive.indexOffset());

    store = ObjectStore.openStopped(folder, LIMITS);
    Map<Long, Row> found = new HashMap<>();
    store.snapshot().scanLive(0, END, into(found));
    assertThat(found).isEqualTo(live);
    assertThatThrownBy(() -> store.snapshot().scanNewer(0, END, 1, into(found)))
        .isInstanceOf(DamagedBlockException.class);
  }

  @Test
  void runsPastTheirShareOfTheHeapAreMergedFurther() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    for (int round = 1; round <= MergePlanner.TIER_RUNS; round++) {
      Map<Long, Row> rows = new HashMap<>();
      for (long extent = 0; extent < LIMITS.runs() / 4; extent++) {
        rows.put(extent * EXTENT + round, new Row(round, "a"));
      }
      store.store(checkpoint("", List.of(), rows), CUT);
      model.putAll(rows);
      mergeAll(ROOMY);
      assertThat(gauge("store_runs")).isLessThanOrEqualTo(LIMITS.runs());
    }
    assertShows(store.snapshot(), model);
  }

  @Test
  void aCheckpointGivesWayToMergesThatAreFarBehindButNotUntilTheyAreDone() throws Exception {
    int extents = 200;
    int rounds = MergePlanner.TIER_RUNS + ObjectStore.TOLERATED_LAG + 2;
    Map<Long, Row> rows = new HashMap<>();
    for (long round = 1; round <= rounds; round++) {
      rows.clear();
      for (long extent = 0; extent < extents; extent++) {
        rows.put(extent * EXTENT + round, new Row(round, text(400)));
      }
      store.store(checkpoint("", List.of(), rows), CUT);
    }
    while (counter("store_merged_bytes") == 0) {
      store.merge(() -> NEARLY_FULL); // It takes one tier at a time.
    }
    assertThat(gauge("store_merges_behind")).isOne();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<Object> stored =
          thread.submit(
              () -> {
                store.store(checkpoint("", List.of(), Map.of()), CUT);
                return null;
              });
      while (counter("store_merge_wait_micros") == 0) {
        Thread.sleep(1);
      }
      assertThat(stored).isNotDone();
      for (long end = 2 * store.bytes() / rounds; counter("store_merged_bytes") < end; ) {
        store.merge(() -> NEARLY_FULL);
      }
      stored.get();
    }
    assertThat(gauge("store_merges_behind")).isOne();
  }

  @Test
  void tiersThatWaitForALargeMergeHaveTheirNewestRunsMergedMeanwhile() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    for (int round = 0; round <= MergePlanner.TIER_RUNS + MergePlanner.WAITING_RUNS; round++) {
      int units = round < MergePlanner.TIER_RUNS ? 15 - round : 1;
      Map<Long, Row> rows = new HashMap<>();
      for (long extent = 0; extent < 3; extent++) {
        rows.put(extent * EXTENT + round, new Row(round + 1L, text(1000 * units)));
      }
      store.store(checkpoint("", List.of(), rows), CUT);
      model.putAll(rows);
    }
    List<Long> merged = new ArrayList<>(List.of(0L));
    while (store.merge(() -> NEARLY_FULL)) {
      merged.add(counter("store_merged_bytes"));
    }
    assertThat(merged.get(1)).as("one tier whole").isGreaterThan(100_000);
    assertThat(merged.get(2) - merged.get(1)).as("the top of another").isLessThan(10_000);
    assertShows(store.snapshot(), model);
  }

  @Test
  void aLightScatteredLoadLeavesFewFiles() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    for (int round = 1; round <= 300; round++) {
      Map<Long, Row> change = Map.of(random.nextInt(150) * EXTENT + round, new Row(round, "a"));
      model.putAll(change);
      store.store(checkpoint("", List.of(), change), CUT);
      mergeAll(ROOMY);
      assertThat(gauge("store_tables")).isLessThanOrEqualTo(64);
    }
    assertShows(store.snapshot(), model);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void fewTablesAreOpenOrMappedHoweverManyThereAre() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    for (int round = 1; round <= 40; round++) {
      model.put(round * EXTENT, new Row(round, "a"));
      store.store(checkpoint("", List.of(), model.tailMap(round * EXTENT)), CUT);
    }
    reopen();
    assertShows(store.snapshot(), model);
    StoredObjects snapshot = store.snapshot();
    for (long id : model.keySet()) {
      scan(snapshot, id, id + 1);
      assertThat(tryRead(snapshot, Ids.page(id), Ids.ALL_SLOTS, 0, new TreeMap<>())).isTrue();
    }
    String prefix = folder.toRealPath().resolve("table-").toString();
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains(prefix))
        .hasSizeBetween(1, 4);
    List<String> open = new ArrayList<>();
    for (Path descriptor : DurableFiles.list(Path.of("/proc/self/fd"))) {
      open.add(descriptor.toFile().getCanonicalPath());
    }
    assertThat(open).filteredOn(file -> file.startsWith(prefix)).hasSizeBetween(1, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void deletingALittleMakesRoomOnAFullDiskThoughNoWholeExtentFits(int extents) throws Exception {
    NavigableMap<Long, Row> model = ship(1, extents, 1);
    List<Long> ids = List.copyOf(model.keySet());
    for (int part = 0; part < 8; part++) {
      long from = ids.get(ids.size() * part / 8);
      long last = ids.get(ids.size() * (part + 1) / 8 - 1);
      store.store(checkpoint("", List.of(), model.subMap(from, last + 1)), CUT);
    }
    long loaded = usedBytes();
    long disk = loaded + loaded / 7;
    Map<Long, Row> deletions = new HashMap<>();
    ids.stream().filter(id -> id % 16 == 5).forEach(id -> deletions.put(id, new Row(2, null)));
    model.putAll(deletions);
    store.store(checkpoint("", List.of(), deletions), CUT);
    while (store.merge(
        () -> new Space(usedBytes(), disk - usedBytes(), loaded - 1 - usedBytes()))) {
      assertThat(usedBytes()).isLessThanOrEqualTo(disk);
    }
    assertThat(usedBytes()).isLessThan(loaded * 95 / 100);
    assertShows(store.snapshot(), model);
  }

  @Test
  void deletingLargeObjectsBesideSmallOnesMakesRoomOnAFullDisk() throws Exception {
    NavigableMap<Long, Row> model = assemblies();
    long loaded = usedBytes();
    model.putAll(deleteBodies(model));
    mergeAll(FULL);
    assertThat(usedBytes()).isLessThan(loaded / 4);
    assertShows(store.snapshot(), model);
  }

  @Test
  void deletionsThatComeJustAfterAFullDiskHasRoomAgainAreClearedToo() throws Exception {
    NavigableMap<Long, Row> model = assemblies();
    long loaded = store.bytes();
    mergeAll(FULL);
    model.putAll(deleteBodies(model));
    while (store.merge(() -> within(3 * loaded))) {}
    assertThat(store.bytes()).isLessThan(loaded / 4);
    assertShows(store.snapshot(), model);
  }

  @Test
  void whatIsClearedFromAFullDiskIsNotKeptInSpareFiles() throws Exception {
    NavigableMap<Long, Row> model = assemblies();
    long loaded = store.bytes();
    mergeAll(FULL);
    deleteBodies(model);
    while (store.merge(() -> within(20 * loaded))) {}
    assertThat(store.bytes()).isLessThan(loaded / 4);
  }

  @Test
  void largeObjectsThatOnlyTheHistoryHoldsCountAsRoom() throws Exception {
    NavigableMap<Long, Row> model = assemblies();
    long limit = store.bytes() / 2;
    store.snapshot().keepAs(1);
    deleteBodies(model);
    while (store.merge(() -> within(limit))) {}
    assertThat(judge(limit).state()).isEqualTo(DiskSpace.State.HELD_BY_HISTORY);
  }

  /** Stores pages that each have one body of 8,000 bytes, and 63 small parts. */
  private NavigableMap<Long, Row> assemblies() throws Exception {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (long id = Ids.SLOTS; id < 20 * Ids.SLOTS; id++) {
      rows.put(id, new Row(1, text(id % Ids.SLOTS == 5 ? 8000 : 16)));
    }
    store.store(checkpoint("", List.of(), rows), CUT);
    return rows;
  }

  private Map<Long, Row> deleteBodies(Map<Long, Row> rows) throws Exception {
    Map<Long, Row> deletions = new HashMap<>();
    rows.keySet().stream()
        .filter(id -> id % Ids.SLOTS == 5)
        .forEach(id -> deletions.put(id, new Row(2, null)));
    store.store(checkpoint("", List.of(), deletions), CUT);
    return deletions;
  }

  @Test
  void aScanOfManyRunsHoldsOneLargeObjectAtATime() throws Exception {
    for (long page = 1; page <= 4; page++) {
      Row large = new Row(page, "x".repeat(2 << 20));
      store.store(checkpoint("", List.of(), Map.of(Ids.of(page, 0), large)), CUT);
    }
    List<WeakReference<byte[]>> earlier = new ArrayList<>();
    ObjectVisitor visitor =
        (_, _, bytes, _, _) -> {
          System.gc();
          assertThat(earlier).allMatch(buffer -> buffer.refersTo(null) || buffer.refersTo(bytes));
          return earlier.add(new WeakReference<>(bytes));
        };
    store.snapshot().scan(0, END, visitor);
    assertThat(earlier).hasSize(4);
  }

  @Test
  void aQuickReadOfAnySlotsShowsWhatAScanDoes() throws Exception {
    store.close();
    store = ObjectStore.open(new DiskReads(), folder, new StoreLimits(1 << 20, 1000, 32));
    for (int round = 1; round <= 4; round++) {
      Map<Long, Row> rows = new TreeMap<>();
      for (int i = 0; i < 3000 / round; i++) {
        String value = random.nextInt(8) == 0 ? null : text(random.nextInt(round * 3000));
        rows.put(random.nextLong(64, random.nextBoolean() ? 256 : 20_000), new Row(round, value));
      }
      store.store(checkpoint("", List.of(), rows), CUT);
    }
    StoredObjects snapshot = store.snapshot();
    for (int trial = 0; trial < 100; trial++) {
      List<Lookup> batch = new ArrayList<>();
      for (int i = trial; i <= trial + trial % 20; i++) {
        long page = random.nextLong(1, i % 2 == 0 ? 4 : 320);
        long slots = i % 3 == 0 ? random.nextLong() : 1L << i | 1L << random.nextInt();
        batch.add(new Lookup(page, slots, 0, new TreeMap<>(), new AtomicBoolean()));
      }
      batch.forEach(lookup -> scan(snapshot, Ids.of(lookup.page, 0), Ids.of(lookup.page + 1, 0)));
      snapshot.tryRead(batch);
      for (Lookup lookup : batch) {
        Map<Long, Row> expected =
            scan(snapshot, Ids.of(lookup.page, 0), Ids.of(lookup.page + 1, 0));
        expected.keySet().removeIf(id -> (lookup.missing & Ids.bit(id)) == 0);
        assertThat(lookup.gaveUp).isFalse();
        assertThat(lookup.rows).isEqualTo(expected);
      }
    }
  }

  @Test
  void aQuickReadGivesUpOnDamageEvenAfterItHasCheckedTheBlock() throws Exception {
    store.close();
    store = ObjectStore.open(new DiskReads(), folder, new StoreLimits(1 << 20, 1000, 32));
    Map<Long, Row> rows = new TreeMap<>();
    LongStream.range(64, 128).forEach(id -> rows.put(id, new Row(1, text(400))));
    store.store(checkpoint("", List.of(), rows), CUT);
    StoredObjects snapshot = store.snapshot();
    scan(snapshot, 64, 128);
    assertThat(tryRead(snapshot, 1, 1, 0, new TreeMap<>())).isTrue();

    try (var files = Files.newDirectoryStream(folder, "table-*")) {
      flip(files.iterator().next(), 100);
    }
    Map<Long, Row> got = new TreeMap<>();
    assertThat(tryRead(snapshot, 1, 1, 0, got)).isFalse();
    assertThat(tryRead(snapshot, 1, Ids.ALL_SLOTS, 0, got)).isFalse();
    assertThat(got).isEmpty();
  }

  @Test
  void aPageIsReadQuicklyOnlyIfItIsSmall() throws Exception {
    Map<Long, Row> rows = Map.of(64L, new Row(1, "a"), 128L, new Row(1, text(1 << 20)));
    store.store(checkpoint("", List.of(), rows), CUT);
    StoredObjects snapshot = store.snapshot();
    assertThat(scan(snapshot, 0, END)).isEqualTo(rows);
    assertThat(tryRead(snapshot, 1, Ids.ALL_SLOTS, 0, new TreeMap<>())).isTrue();
    assertThat(tryRead(snapshot, 2, Ids.ALL_SLOTS, 0, new TreeMap<>())).isFalse();
    assertThat(tryRead(snapshot, 2, Ids.ALL_SLOTS, 1, new TreeMap<>()))
        .as("checking it reads nothing")
        .isTrue();
  }

  @Test
  void whatHasNotChangedSinceANumberIsNotRead() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 2, 1)), CUT);
    Path loaded = tables().getFirst();
    NavigableMap<Long, Row> changes = ship(2, 2, 0.1);
    store.store(checkpoint("", List.of(), changes), CUT);
    Files.write(loaded, new byte[(int) Files.size(loaded)], StandardOpenOption.WRITE);
    Map<Long, Row> seen = new TreeMap<>();
    store.snapshot().scanNewer(0, END, 1, into(seen));
    assertThat(seen).isEqualTo(changes);
  }

  @Test
  void everyNewerVersionIsFoundThroughMerges() throws Exception {
    NavigableMap<Long, Row> model = new TreeMap<>();
    for (int round = 1; round <= 40; round++) {
      NavigableMap<Long, Row> changes = ship(round, 2, round == 1 ? 1 : 0.02);
      changes.put(anyId(), new Row(round, null));
      model.putAll(changes);
      store.store(checkpoint("", List.of(), changes), CUT);
      mergeAll(round % 3 == 0 ? FULL : ROOMY);
      long since = random.nextInt(round + 1);
      Map<Long, Row> seen = new TreeMap<>();
      StoredObjects snapshot = store.snapshot();
      snapshot.scanNewer(0, END, since, into(seen));
      snapshot.release();
      assertThat(model).containsAllEntriesOf(seen);
      assertThat(model.keySet().stream().filter(id -> model.get(id).number > since))
          .allMatch(seen::containsKey);
    }
    assertThat(counter("store_merged_bytes")).isPositive();
  }

  @Test
  void aStoreThatFillsTwoThirdsOfItsDiskIsRewrittenAndNeverFull() throws Exception {
    NavigableMap<Long, Row> model = ship(1, 40, 1);
    for (long from = 0; from < 40 * EXTENT; from += EXTENT) {
      store.store(checkpoint("", List.of(), model.subMap(from, from + EXTENT)), CUT);
    }
    long disk = usedBytes() * 3 / 2;
    Space.Gauge gauge =
        () -> new Space(usedBytes(), disk - usedBytes(), disk - disk / 20 - usedBytes());
    for (int round = 2; round < 150; round++) {
      Map<Long, Row> changes = ship(round, 40, 0.02);
      model.putAll(changes);
      store.store(checkpoint("", List.of(), changes), CUT);
      do {
        assertThat(gauge.measure().isShort()).as("full in round %d", round).isFalse();
      } while (store.merge(gauge));
    }
    assertShows(store.snapshot(), model);
  }

  @Test
  void historyAndWasteNeverFillTheDiskHoweverLateTheyAreCleared() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    long limit = 3 * store.bytes();
    List<StoreSnapshot> history = new ArrayList<>();
    for (int round = 2; round < 8; round++) {
      history.add(store.snapshot());
      history.getLast().keepAs(round);
      store.store(checkpoint("", List.of(), ship(round, 1, 1)), CUT);
      assertThat(judge(limit).isFull()).isFalse();
    }
    assertThat(judge(limit))
        .returns(DiskSpace.State.CLEARING, DiskSpace::state)
        .returns(true, DiskSpace::overdrawn);
    mergeWithin(limit);
    assertThat(judge(limit).state()).isEqualTo(DiskSpace.State.HELD_BY_HISTORY);

    history.forEach(StoreSnapshot::release);
    assertThat(judge(limit).state()).isEqualTo(DiskSpace.State.CLEARING);
    mergeWithin(limit);
    assertThat(judge(limit).state()).isEqualTo(DiskSpace.State.ENOUGH);
  }

  @Test
  void dataThatDoesNotFitFillsTheDiskUntilThereIsRoomAgain() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    long limit = store.bytes() - 1;
    mergeWithin(limit);
    assertThat(judge(limit)).isEqualTo(DiskSpace.FULL);
    store.store(checkpoint("", List.of(), ship(2, 1, 1)), CUT);
    assertThat(judge(limit)).isEqualTo(DiskSpace.FULL);
    assertThat(judge(store.bytes()).state()).isEqualTo(DiskSpace.State.ENOUGH);
  }

  private DiskSpace judge(long limit) {
    verdict = within(limit).judge(verdict, store.clearable(), limit);
    return verdict;
  }

  private void mergeWithin(long limit) throws Exception {
    while (store.merge(() -> within(limit))) {
      assertThat(judge(limit).isFull()).isFalse();
    }
  }

  private Space within(long limit) {
    return new Space(store.bytes(), 1L << 30, limit - store.bytes());
  }

  @Test
  void aMergeThatDoesNotFitIsNotBegun() throws Exception {
    for (int round = 1; round <= 3; round++) {
      store.store(checkpoint("", List.of(), ship(round, 1, 1)), CUT);
    }
    long oneCopy = usedBytes() / 3;
    assertThat(store.merge(() -> new Space(usedBytes(), oneCopy, 0))).isFalse();
    mergeAll(new Space(usedBytes(), 3 * oneCopy, -1));
    assertThat(usedBytes()).isEqualTo(oneCopy);
  }

  @Test
  void mergingDeepTiersKeepsToTheFoldersLimit() throws Exception {
    for (long id = 1; id <= 2 * MergePlanner.TIER_RUNS; id++) {
      store.store(checkpoint("", List.of(), Map.of(64 * id, new Row(id, "x".repeat(50_000)))), CUT);
    }
    long limit = store.bytes() * 11 / 10;
    for (boolean worked = true; worked; ) {
      worked = store.merge(() -> Space.of(store.bytes(), 1L << 40, 1L << 40, limit, 0, 0, 0));
      assertThat(usedBytes()).isLessThanOrEqualTo(limit);
    }
    mergeAll(ROOMY);
    assertThat(store.runCount()).isLessThanOrEqualTo(MergePlanner.TIER_RUNS);
  }

  @Test
  void aFullDiskBeginsNoRewriteThatDoesNotFit() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    store.store(checkpoint("", List.of(), ship(2, 1, 0.3)), CUT);
    long used = usedBytes();
    assertThat(store.merge(() -> new Space(used, used / 4, -1))).isFalse();
    mergeAll(new Space(used, used, -1));
    assertThat(usedBytes()).isLessThan(used);
  }

  @Test
  void aFullDiskSaysHowMuchRoomItsClearingWaitsFor() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    mergeAll(new Space(0, 0, -1));
    assertThat(store.awaitedBytes()).isZero();
    store.store(checkpoint("", List.of(), ship(2, 1, 0.3)), CUT);
    long used = usedBytes();
    mergeAll(new Space(used, 0, -1));
    mergeAll(new Space(used, store.awaitedBytes(), -1));
    assertThat(usedBytes()).isLessThan(used);
    assertThat(store.awaitedBytes()).isZero();
  }

  @Test
  void anOldSnapshotCostsOnlyWhatWasReplacedSince() throws Exception {
    NavigableMap<Long, Row> loaded = ship(1, 4, 1);
    store.store(checkpoint("", List.of(), loaded), CUT);
    long oneCopy = usedBytes();
    StoredObjects old = store.snapshot();
    for (int round = 2; round < 30; round++) {
      store.store(checkpoint("", List.of(), ship(round, 1, 1)), CUT);
      mergeAll(FULL);
    }
    assertThat(usedBytes()).isLessThan(oneCopy * 3 / 2);
    assertShows(old, loaded);
  }

  @Test
  void aBusyExtentIsRewrittenNoMoreOftenOnANearlyFullDisk() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 40, 1)), CUT);
    long loaded = counter("store_checkpointed_bytes");
    for (int round = 2; round < 30; round++) {
      store.store(checkpoint("", List.of(), ship(round, 1, 0.15)), CUT);
      mergeAll(NEARLY_FULL);
    }
    assertThat(counter("store_merged_bytes"))
        .isBetween(1L, counter("store_checkpointed_bytes") - loaded);
  }

  @Test
  void aLoadIsNeverRewritten() throws Exception {
    NavigableMap<Long, Row> ship = ship(1, 20, 1);
    for (long from = 0; from < 20 * EXTENT; from += EXTENT / 3) {
      store.store(checkpoint("", List.of(), ship.subMap(from, from + EXTENT / 3)), CUT);
      assertThat(store.merge(() -> FULL)).isFalse();
    }
  }

  @Test
  void smallChangesDoNotRewriteALoadThatCameInSeveralCheckpoints() throws Exception {
    NavigableMap<Long, Row> model = ship(1, 1, 1);
    List<Long> ids = List.copyOf(model.keySet());
    for (int part = 0; part < 4; part++) {
      long from = ids.get(ids.size() * part / 4);
      long last = ids.get(ids.size() * (part + 1) / 4 - 1);
      store.store(checkpoint("", List.of(), model.subMap(from, last + 1)), CUT);
    }
    long loaded = usedBytes();
    for (int round = 2; round < 30; round++) {
      Map<Long, Row> change = Map.of(ids.get(round), new Row(round, "a"));
      model.putAll(change);
      store.store(checkpoint("", List.of(), change), CUT);
      mergeAll(ROOMY);
    }
    assertThat(counter("store_merged_bytes")).isBetween(1L, loaded / 4);
    assertShows(store.snapshot(), model);
  }

  @Test
  void aPageIsInFewRunsHoweverOftenItChanges() throws Exception {
    for (long round = 1; round < 100; round++) {
      store.store(checkpoint("", List.of(), Map.of(round, new Row(round, "a"))), CUT);
      mergeAll(ROOMY);
      assertThat(presentPlaces()).hasSizeLessThanOrEqualTo(MergePlanner.TIER_RUNS);
    }
  }

  @Test
  void aDroppedShardIsNotChargedToOldSnapshotsAndLeavesThem() throws Exception {
    NavigableMap<Long, Row> stays = new TreeMap<>(Map.of(Ids.firstOf(1), new Row(1, "old")));
    store.store(checkpoint("", List.of(), ship(1, 3, 1)), CUT);
    store.store(checkpoint("", List.of(), stays), CUT);
    StoreSnapshot old = store.snapshot();
    old.keepAs(1);
    store.store(checkpoint("", List.of(0), Map.of(Ids.firstOf(1), new Row(2, "new"))), CUT);
    mergeAll(ROOMY);
    assertThat(store.snapshotBytes()).isBetween(1L, 100L);

    StoreSnapshot present = store.snapshot();
    StoredObjects combined = store.combine(old, shard -> shard == 1, present).orElseThrow();
    assertThat(store.combine((StoreSnapshot) combined, shard -> shard == 1, present)).isEmpty();
    old.release();
    mergeAll(FULL);
    assertThat(usedBytes()).isLessThan(20_000);
    reopen();
    assertShows(store.keptSnapshots().get(1L), stays);
  }

  @Test
  void aDroppedShardIsDeletedOnceNoSnapshotShowsIt() throws Exception {
    NavigableMap<Long, Row> rows = ship(1, 2, 1);
    store.store(checkpoint("", List.of(), rows), CUT);
    StoredObjects before = store.snapshot();
    store.store(checkpoint("", List.of(0), Map.of()), CUT);
    mergeAll(FULL);
    assertShows(before, rows);
    before.release();
    mergeAll(FULL);
    assertThat(tables()).isEmpty();
  }

  @Test
  void aScanEndsWhenItsVisitorSaysSo() throws Exception {
    store.store(checkpoint("", List.of(), Map.of(64L, new Row(1, "a"), 65L, new Row(1, "b"))), CUT);
    List<Long> seen = new ArrayList<>();
    store.snapshot().scan(0, END, (id, _, _, _, _) -> !seen.add(id));
    assertThat(seen).containsExactly(64L);
  }

  @Test
  void aCrashBeforeACheckpointCommitsKeepsNoneOfIt() throws Exception {
    byte[] oldRecord = Files.readAllBytes(folder.resolve("checkpoint"));
    store.store(checkpoint("new", List.of(), Map.of(64L, new Row(1, "a"))), CUT);
    Files.write(folder.resolve("checkpoint"), oldRecord);
    reopen();
    assertThat(store.state()).isNull();
    assertThat(scan(store.snapshot(), 0, END)).isEmpty();
    assertThat(tables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashInAMergeLeavesItsInputOrItsOutput(boolean committed) throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    NavigableMap<Long, Row> rows = ship(2, 1, 1);
    store.store(checkpoint("state", List.of(), rows), CUT);
    byte[] oldRecord = Files.readAllBytes(folder.resolve("checkpoint"));
    assertThat(store.merge(() -> FULL)).isTrue();
    if (!committed) {
      Files.write(folder.resolve("checkpoint"), oldRecord);
    }
    reopen();
    assertThat(tables()).hasSize(committed ? 1 : 2);
    assertThat(store.state()).asString().isEqualTo("state");
    assertShows(store.snapshot(), rows);
  }

  @Test
  void aTableThatIsLostOrCutShortIsDamage() throws Exception {
    store.store(checkpoint("new", List.of(), Map.of(64L, new Row(1, "a"))), CUT);
    Path table = Files.write(tables().getFirst(), new byte[10]);
    assertThatThrownBy(() -> reopen()).hasMessageContaining("it is cut short");
    Files.delete(table);
    assertThatThrownBy(() -> reopen()).hasMessageContaining("it is missing");
  }

  @Test
  void aFlippedBitInTheStateIsDamage() throws Exception {
    store.store(checkpoint("state", List.of(), Map.of()), CUT);
    flip(folder.resolve("checkpoint"), 5);
    assertThatThrownBy(() -> reopen()).hasMessageContaining("checksum is wrong");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManifestThatIsDamagedOrLostIsWrittenAnewAfterTheScrub(boolean lost) throws Exception {
    NavigableMap<Long, Row> rows = ship(1, 3, 1);
    store.store(checkpoint("state", List.of(), rows), CUT);
    store.scrubManifest();
    assertThat(counter("store_damaged_blocks")).isZero();
    flip(folder.resolve("manifest-1"), 9);
    if (lost) {
      Files.delete(folder.resolve("manifest-1"));
    }
    store.scrubManifest();
    mergeAll(ROOMY);
    assertThat(counter("store_damaged_blocks")).isOne();
    reopen();
    assertShows(store.snapshot(), rows);
  }

  @Test
  void aFlippedBitAnywhereInATableIsNeverServed() throws Exception {
    Map<Long, Row> rows = Map.of(64L, new Row(1, "a"), 65L, new Row(2, null), 200L, new Row(3, ""));
    store.store(checkpoint("", List.of(), rows), CUT);
    Path table = tables().getFirst();
    for (int at = 0; at < Files.size(table); at++) {
      flip(table, at);
      assertThatThrownBy(
              () -> {
                reopen();
                scan(store.snapshot(), 0, END);
              })
          .hasMessageContaining("is damaged");
      flip(table, at);
    }
  }

  @Test
  void aMergeDoesNotLaunderDamage() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    NavigableMap<Long, Row> newest = ship(2, 1, 1);
    store.store(checkpoint("", List.of(), newest), CUT);
    flip(folder.resolve("table-2"), 100);
    assertThatThrownBy(() -> mergeAll(FULL)).hasMessageContaining("is damaged");
    assertThat(tables()).hasSize(2);

    // A repair stores the page again, and the merge can then go on.
    List<Long> damaged = store.takeDamagedPages();
    assertThat(damaged).hasSize(1);
    long first = Ids.of(damaged.getFirst(), 0);
    store.store(checkpoint("", List.of(), newest.subMap(first, first + Ids.SLOTS)), CUT);
    mergeAll(FULL);
    assertThat(tables()).hasSize(1);
    assertShows(store.snapshot(), newest);
  }

  @Test
  void damageBelowASnapshotStopsNoOtherMerge() throws Exception {
    store.store(checkpoint("", List.of(), ship(1, 1, 1)), CUT);
    store.store(checkpoint("", List.of(), ship(2, 1, 1)), CUT);
    flip(folder.resolve("table-2"), 100);
    StoreSnapshot old = store.snapshot();
    NavigableMap<Long, Row> newest = ship(4, 1, 1);
    store.store(checkpoint("", List.of(), ship(3, 1, 1)), CUT);
    store.store(checkpoint("", List.of(), newest), CUT);
    assertThatThrownBy(() -> mergeAll(FULL)).hasMessageContaining("is damaged");
    mergeAll(FULL);
    assertThat(tables()).hasSize(3);
    old.release();
    mergeAll(FULL);
    assertThat(tables()).hasSize(1);
    assertShows(store.snapshot(), newest);
  }

  @Test
  void snapshotsBeforeTheChargedOnesAreNotCharged() throws Exception {
    for (long round = 1; round <= 3; round++) {
      store.store(checkpoint("", List.of(), ship(round, 1, 1)), CUT);
      store.snapshot().keepAs(round);
    }
    mergeAll(ROOMY);
    long all = store.chargedSnapshotBytes();
    store.chargeFrom(2);
    assertThat(store.chargedSnapshotBytes()).isZero();
    mergeAll(ROOMY);
    assertThat(store.chargedSnapshotBytes()).isBetween(all * 4 / 10, all * 6 / 10);
    assertThat(store.snapshotBytes()).isEqualTo(all);
  }

  /** Ids crowd around the border of two extents, in three shards. */
  private long anyId() {
    return Ids.firstOf(random.nextInt(3)) + EXTENT + random.nextInt(-150, 150);
  }

  private String text(int length) {
    return Long.toString(random.nextLong()).repeat(length / 10 + 1).substring(0, length);
  }

  /** This share of 256 objects, in eight pages, of each of the first extents. */
  private NavigableMap<Long, Row> ship(long number, int extents, double share) {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (long id = 0; id < extents * EXTENT; id += EXTENT / 8) {
      for (int slot = 0; slot < 32; slot++) {
        if (random.nextDouble() < share) {
          rows.put(id + slot, new Row(number, text(400)));
        }
      }
    }
    return rows;
  }

  private void assertShows(StoredObjects snapshot, NavigableMap<Long, Row> rows) {
    assertThat(scan(snapshot, 0, END)).isEqualTo(rows);
    long from = EXTENT - 70;
    assertThat(scan(snapshot, from, from + 100)).isEqualTo(rows.subMap(from, from + 100));
    Map<Long, Row> got = new TreeMap<>();
    LongStream.range(from, from + 100).forEach(id -> snapshot.scan(id, id + 1, into(got)));
    assertThat(got).isEqualTo(rows.subMap(from, from + 100));
  }

  private void mergeAll(Space space) throws IOException, InterruptedException {
    while (store.merge(() -> space)) {}
  }

  private long counter(String name) {
    return measure(store.counters(), name);
  }

  private long gauge(String name) {
    return measure(store.gauges(), name);
  }

  private static long measure(List<Measure> measures, String name) {
    return measures.stream()
        .filter(measure -> measure.name().equals(name))
        .mapToLong(Measure::value)
        .sum();
  }

  private List<Path> tables() throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(file -> String.valueOf(file.getFileName()).startsWith("table-"))
        .toList();
  }

  private List<Place> presentPlaces() {
    return store.runs().filter(run -> !run.isRetired()).map(Run::place).toList();
  }

  private long usedBytes() throws IOException {
    return tables().stream().mapToLong(table -> table.toFile().length()).sum();
  }

  private void reopen() throws IOException {
    store.close();
    store = ObjectStore.open(new DiskReads(), folder, LIMITS);
  }

  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] ^= 1;
    Files.write(file, bytes);
  }

  private static Checkpoint checkpoint(String state, List<Integer> dropped, Map<Long, Row> rows) {
    return new Checkpoint(
        () -> state.getBytes(StandardCharsets.UTF_8),
        dropped,
        visitor ->
            new TreeMap<>(rows)
                .forEach(
                    (id, row) -> {
                      byte[] padded = ("_" + row.value()).getBytes(StandardCharsets.UTF_8);
                      int length = row.value() == null ? ObjectVisitor.DELETED : padded.length - 1;
                      visitor.visit(id, row.number(), padded, 1, length);
                    }));
  }

  private static Map<Long, Row> scan(StoredObjects snapshot, long from, long to) {
    Map<Long, Row> rows = new LinkedHashMap<>();
    snapshot.scan(from, to, into(rows));
    assertThat(List.copyOf(rows.keySet())).isSorted();
    return rows;
  }

  private static boolean isResident(Table table) {
    if (!(table.retainIfOpen() instanceof OpenTable open)) {
      return false;
    }
    try {
      return open.mapped().isLoaded();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      open.release();
    }
  }

  private record Lookup(
      long page, long missing, long since, Map<Long, Row> rows, AtomicBoolean gaveUp)
      implements PageLookup {
    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      return into(rows).visit(id, number, bytes, offset, length);
    }

    @Override
    public void giveUp() {
      gaveUp.set(true);
    }
  }

  private static boolean tryRead(
      StoredObjects snapshot, long page, long slots, long since, Map<Long, Row> rows) {
    Lookup lookup = new Lookup(page, slots, since, rows, new AtomicBoolean());
    snapshot.tryRead(List.of(lookup));
    return !lookup.gaveUp.get();
  }

  private static ObjectVisitor into(Map<Long, Row> rows) {
    return (id, number, bytes, offset, length) -> {
      String value = length < 0 ? null : new String(bytes, offset, length, StandardCharsets.UTF_8);
      return rows.put(id, new Row(number, value)) == null;
    };
  }
}
