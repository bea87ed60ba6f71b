package dev.keelson.server.node.disk.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes a store through random checkpoints, drops, merges, snapshots and crashes, and compares all
 * that it shows with sorted maps. {@code -Dstore.seeds=N} runs more seeds.
 */
class StoreModelTest {
  private static final int SHARDS = 3;
  private static final int STEPS = 120;
  private static final long END = Ids.firstOf(Ids.MAX_SHARDS);
  private static final List<Space> SPACES =
      List.of(
          new Space(0, 1L << 40, 1L << 40), new Space(0, 1L << 30, 0), new Space(0, 1L << 30, -1));

  /** A version; a null value is a deletion. */
  private record Row(long number, @Nullable String value) {}

  private record Held(StoreSnapshot snapshot, NavigableMap<Long, Row> rows) {}

  private interface Change {
    void run() throws Exception;
  }

  @TempDir Path folder;
  private SplittableRandom random;
  private StoreLimits limits;
  private ObjectStore store;
  private NavigableMap<Long, Row> present = new TreeMap<>();
  private long number;

  /** Oldest first. */
  private final List<Held> held = new ArrayList<>();

  /** By name, all that a kept snapshot has shown. Combining changes that. */
  private final Map<Long, List<NavigableMap<Long, Row>>> everKept = new HashMap<>();

  private long lastName;

  /** Snapshots up to this name were kept before the last checkpoint, so they outlast a crash. */
  private long durableName;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("store.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotShowsWhatItsModelDoes(long seed) throws Exception {
    random = new SplittableRandom(seed);
    limits = new StoreLimits(8 << 10 << random.nextInt(8), seed % 2 == 0 ? 50 : 100_000, 16);
    ObjectStore.create(folder);
    store = ObjectStore.open(new DiskReads(), folder, limits);
    try {
      for (int step = 0; step < STEPS; step++) {
        takeStep();
        check();
      }
      held.forEach(old -> old.snapshot.release());
      held.clear();
      while (store.merge(SPACES::getLast)) {}
      assertThat(store.clearable()).isEqualTo(new Space.Clearable(0, true));
      check();
      assertThat(store.runs()).noneMatch(Run::isRetired);
      assertThat(store.bytes()).isEqualTo(bytesOfFiles("table-"));
    } finally {
      store.close();
    }
  }

  private void takeStep() throws Exception {
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> checkpoint(() -> {});
      case 6, 7, 8 -> mergeSome();
      case 9 -> mergeBesideCheckpoints();
      case 10, 11, 12 -> takeSnapshot();
      case 13, 14 -> releaseOne();
      case 15 -> combineTwo();
      case 16 -> crashIn(() -> checkpoint(() -> {}));
      case 17 -> crashIn(() -> store.merge(this::anySpace));
      case 18 -> checkpoint(this::mergeSome);
      default -> {
        if (random.nextBoolean()) {
          rewriteAsFormat5();
        }
        restart();
      }
    }
  }

  private void checkpoint(Change meanwhile) throws Exception {
    number++;
    List<Integer> dropped = random.nextInt(12) == 0 ? List.of(random.nextInt(SHARDS)) : List.of();
    NavigableMap<Long, Row> rows = new TreeMap<>();
    for (int i = random.nextInt(40); i > 0; i--) {
      long id = Ids.firstOf(random.nextInt(SHARDS)) + Run.firstIdOf(random.nextInt(1, 3));
      String value = random.nextInt(5) == 0 ? null : number + "x".repeat(random.nextInt(200));
      rows.put(id + random.nextInt(-80, 80), new Row(number, value));
    }
    if (random.nextInt(12) == 0) { // Enough dead extents for an archive.
      long first = Ids.firstOf(random.nextInt(SHARDS)) + Run.firstIdOf(random.nextInt(3, 100));
      LongStream.range(0, Archiving.DUE_STACKS + 10)
          .forEach(extent -> rows.put(first + Run.firstIdOf(extent), new Row(number, null)));
    }
    store.store(
        new Checkpoint(
            () -> {
              runUnchecked(meanwhile);
              return ("state " + number).getBytes(UTF_8);
            },
            dropped,
            visitor -> rows.forEach((id, row) -> visit(visitor, id, row))),
        new LogPosition(number, 0, 0));
    dropped.forEach(shard -> partOf(present, shard).clear());
    present.putAll(rows);
    durableName = lastName;
  }

  private void mergeSome() throws Exception {
    Space space = anySpace();
    for (int i = random.nextInt(1, 8); i > 0 && store.merge(() -> space); i--) {}
  }

  /** The gauge is asked between the parts of a step. */
  private void mergeBesideCheckpoints() throws Exception {
    var _ =
        store.merge(
            () -> {
              runUnchecked(() -> checkpoint(() -> {}));
              releaseOne();
              takeSnapshot();
              return anySpace();
            });
  }

  private Space anySpace() {
    return SPACES.get(random.nextInt(SPACES.size()));
  }

  private void takeSnapshot() {
    Held taken = new Held(store.snapshot(), new TreeMap<>(present));
    held.add(taken);
    if (random.nextInt(4) > 0) {
      taken.snapshot.keepAs(++lastName);
      everKept.put(lastName, new ArrayList<>(List.of(taken.rows)));
    }
  }

  private void releaseOne() {
    if (!held.isEmpty()) {
      held.remove(random.nextInt(held.size())).snapshot.release();
    }
  }

  private void combineTwo() {
    if (held.size() < 2) {
      return;
    }
    int at = random.nextInt(held.size() - 1);
    Held older = held.get(at);
    Held newer = held.get(random.nextInt(at + 1, held.size()));
    int taken = random.nextInt(SHARDS);
    NavigableMap<Long, Row> rows = new TreeMap<>(older.rows);
    partOf(rows, taken).clear();
    rows.putAll(partOf(newer.rows, taken));
    StoredObjects combined =
        store.combine(older.snapshot, shard -> shard != taken, newer.snapshot).orElse(null);
    if (combined instanceof StoreSnapshot both) {
      older.snapshot.release();
      held.set(at, new Held(both, rows));
      everKept.getOrDefault(both.name(), new ArrayList<>()).add(rows);
    } else {
      assertThat(older.rows).isEqualTo(rows);
    }
  }

  /** Leaves the old record, and any part of what the change wrote beside it, garbled or not. */
  private void crashIn(Change change) throws Exception {
    Map<Path, byte[]> before = new HashMap<>();
    for (Path file : DurableFiles.list(folder)) {
      before.put(file, Files.readAllBytes(file));
    }
    NavigableMap<Long, Row> rows = new TreeMap<>(present);
    long oldNumber = number;
    long oldName = durableName;
    change.run();
    store.close();
    for (Path file : DurableFiles.list(folder).stream().sorted().toList()) {
      byte[] old = before.getOrDefault(file, new byte[0]);
      byte[] now = Files.readAllBytes(file);
      if (now.length > old.length && !file.endsWith("checkpoint")) {
        byte[] torn = Arrays.copyOf(now, random.nextInt(old.length, now.length) + 1);
        torn[random.nextInt(old.length, torn.length)] ^= (byte) random.nextInt(2);
        before.put(file, torn);
      }
    }
    for (Map.Entry<Path, byte[]> file : before.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    present = rows;
    number = oldNumber;
    durableName = oldName;
    restart();
  }

  private void restart() throws IOException {
    List<Long> durable =
        held.stream()
            .map(old -> old.snapshot.name())
            .filter(name -> name >= 0 && name <= durableName)
            .toList();
    store.close();
    store = ObjectStore.open(new DiskReads(), folder, limits);
    held.clear();
    assertThat(store.keptSnapshots().keySet()).containsAll(durable);
    new TreeMap<>(store.keptSnapshots())
        .forEach(
            (name, kept) -> {
              NavigableMap<Long, Row> rows = scan(kept);
              assertThat(everKept.get(name)).contains(rows);
              held.add(new Held((StoreSnapshot) kept, rows));
            });
  }

  /** Writes the record that 0.4.0 would have for the same runs and snapshots. */
  private void rewriteAsFormat5() throws IOException {
    StoreSnapshot now = store.snapshot();
    List<Place> runs = placesOf(now);
    List<Place> all = new ArrayList<>(runs);
    List<LegacyCheckpointRecord.Snapshot> kept = new ArrayList<>();
    for (Held old : held) {
      if (old.snapshot.name() >= 0) {
        List<Place> places = placesOf(old.snapshot);
        places.stream().filter(place -> !all.contains(place)).forEach(all::add);
        long[] numbers = places.stream().mapToLong(all::indexOf).toArray();
        kept.add(new LegacyCheckpointRecord.Snapshot(old.snapshot.name(), numbers));
      }
    }
    LegacyCheckpointRecord record =
        new LegacyCheckpointRecord(
            runs, store.cut(), store.state(), all.subList(runs.size(), all.size()), kept);
    Files.write(
        folder.resolve("checkpoint"),
        VersionedFile.encode(
            LegacyCheckpointRecord.VERSION, Codec.of(LegacyCheckpointRecord.class).encode(record)));
  }

  private List<Place> placesOf(StoreSnapshot snapshot) {
    return store
        .runs()
        .filter(run -> run.entry().from() <= snapshot.sequenceOf(run.shard()))
        .filter(run -> run.entry().until() > snapshot.sequenceOf(run.shard()))
        .map(Run::place)
        .toList();
  }

  private void check() {
    StoreSnapshot now = store.snapshot();
    assertThat(scan(now)).isEqualTo(present);
    IntStream.range(0, SHARDS)
        .forEach(
            shard ->
                assertThat(store.bytes(shard))
                    .isEqualTo(
                        placesOf(now).stream()
                            .filter(place -> place.shard() == shard)
                            .mapToLong(Place::bytes)
                            .sum()));
    now.release();
    held.forEach(old -> assertThat(scan(old.snapshot)).isEqualTo(old.rows));
    assertThat(store.runs().count()).isEqualTo(store.runCount());
    if (number > 0) {
      assertThat(store.state()).asString(UTF_8).isEqualTo("state " + number);
      assertThat(store.cut()).isEqualTo(new LogPosition(number, 0, 0));
    }
  }

  private long bytesOfFiles(String prefix) throws IOException {
    return DurableFiles.list(folder).stream()
        .filter(file -> String.valueOf(file.getFileName()).startsWith(prefix))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private static Map<Long, Row> partOf(NavigableMap<Long, Row> rows, int shard) {
    return rows.subMap(Ids.firstOf(shard), Ids.firstOf(shard + 1));
  }

  private static void visit(ObjectVisitor visitor, long id, Row row) {
    byte[] bytes = row.value == null ? new byte[0] : row.value.getBytes(UTF_8);
    visitor.visit(
        id, row.number, bytes, 0, row.value == null ? ObjectVisitor.DELETED : bytes.length);
  }

  private static NavigableMap<Long, Row> scan(StoredObjects snapshot) {
    NavigableMap<Long, Row> rows = new TreeMap<>();
    snapshot.scan(
        0,
        END,
        (id, number, bytes, offset, length) ->
            rows.put(
                    id,
                    new Row(number, length < 0 ? null : new String(bytes, offset, length, UTF_8)))
                == null);
    return rows;
  }

  private static void runUnchecked(Change change) {
    try {
      change.run();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
