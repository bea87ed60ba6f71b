package dev.keelson.server.node.disk;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.CheckpointRecord.Kind;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest checkpointed version of each object: a log-structured merge store that knows pages.
 *
 * <p>A checkpoint writes a {@link Table}, with a {@link Run} for each extent that it touches, and a
 * merge writes one with runs that replace others. Either is committed by replacing the {@link
 * CheckpointRecord}, which lists the {@link Manifest}. A table that it does not name is garbage.
 *
 * <p>One thread stores checkpoints and another merges. They write side by side, and commit under
 * this object's monitor. Reads take no part in that: see {@link StoreSnapshot}.
 */
final class ObjectStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectStore.class);

  /** Checkpoints wait for merging once it is this many runs behind. */
  private static final int MAX_LAG = 2 * MergePlanner.TIER_RUNS;

  /** A checkpoint that comes this soon after the last has more behind it. */
  private static final long SOON_NANOS = 500_000_000;

  /** The first deletions give a full disk room. The rest of them come in the next checkpoints. */
  private static final int CHECKPOINTS_TO_CLEAR = 3;

  private static final long MAX_SPARE_BYTES = 2L << 30;

  /** Free room changes without notice, so even a quiet store is looked at this often. */
  private static final int QUIET_SECONDS = 5;

  /** As {@link #awaitedBytes}: a write has failed, and any more room may be enough. */
  private static final long ANY_MORE = 1;

  /** What the snapshots from one on cost, when it was the oldest of those asked about. */
  private record SnapshotCost(@Nullable StoreSnapshot oldest, long bytes) {}

  private final Path folder;
  private final Tables tables;

  /** Whether it is open only to be read, with no node that could repair it. */
  private final boolean stopped;

  private final StoreLimits limits;
  private final ClockCache indexes;
  private final Set<StoreSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /**
   * Held to combine snapshots, or to see or change all at once. Never while waiting for the disk.
   */
  private final Object combining = new Object();

  private final Semaphore changes = new Semaphore(0);
  private final AtomicLong checkpointedBytes = new AtomicLong();
  private final NavigableSet<Long> damagedPages = new ConcurrentSkipListSet<>();
  private final AtomicLong lastDamagedPage = new AtomicLong(-1);
  private final AtomicLong damagedBlocks = new AtomicLong();
  private final AtomicLong damagedIndexes = new AtomicLong();
  private final AtomicLong mergedBytes = new AtomicLong();
  private volatile CheckpointRecord last = CheckpointRecord.NONE;
  private volatile Manifest manifest = Manifest.EMPTY;
  private volatile SnapshotCost snapshotCost = new SnapshotCost(null, 0);
  private volatile SnapshotCost chargedCost = snapshotCost;
  private volatile long chargedFrom;
  private volatile long liveBytes;
  private final Map<Long, StoredObjects> recovered = new HashMap<>();

  /** Counts the checkpoints and the released snapshots, either of which may leave waste. */
  private final AtomicLong version = new AtomicLong();

  /** The version at which a disk that was short of room had nothing left to clear, or -1. */
  private volatile long clearedVersion = -1;

  /** The table of the checkpoint under way, which no manifest has yet, or 0. */
  private volatile long uncommittedTable;

  /** How far behind the merge under way is, or 0 if none is. */
  private volatile int lag;

  /** The free room for which clearing a short disk waits, or 0. */
  private volatile long awaitedBytes;

  // The checkpointing thread's.
  private final TableWriter checkpointWriter;
  private long storedNanos = System.nanoTime() - SOON_NANOS;

  // The merging thread's.
  private final TableWriter mergeWriter;
  private final Waste waste = new Waste();
  private final Set<List<Run>> stuckTiers = new HashSet<>();
  private long mergedExtent = -1;

  /** Whether the disk has been full, and there may still be waste to clear. */
  private boolean reclaiming;

  /** How many more checkpoints may bring the deletions that a full disk has called for. */
  private final AtomicInteger checkpointsToClear = new AtomicInteger();

  /** Whether the record keeps tables alive only because there is no room to replace it. */
  private boolean isRecordStale;

  private ObjectStore(Path folder, StoreLimits limits, boolean stopped) {
    this.stopped = stopped;
    this.folder = folder;
    this.limits = limits;
    indexes = new ClockCache(limits.indexBytes());
    tables = new Tables(folder, limits.openTables());
    checkpointWriter = new TableWriter(tables);
    mergeWriter = new TableWriter(tables);
  }

  /** Makes a store without objects in an empty folder. */
  static void create(Path folder) throws IOException {
    CheckpointRecord.NONE.write(recordIn(folder));
  }

  static ObjectStore open(Path folder, StoreLimits limits) throws IOException {
    return recover(new ObjectStore(folder, limits, false));
  }

  /** Changes nothing, and leaves it to reads to find that a table is damaged or missing. */
  static ObjectStore openStopped(Path folder, StoreLimits limits) throws IOException {
    return recover(new ObjectStore(folder, limits, true));
  }

  private static ObjectStore recover(ObjectStore store) throws IOException {
    try {
      store.recover();
      return store;
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  boolean isStopped() {
    return stopped;
  }

  CheckpointRecord last() {
    return last;
  }

  synchronized StoreSnapshot snapshot() {
    StoreSnapshot snapshot = new StoreSnapshot(manifest, this);
    snapshots.add(snapshot);
    return snapshot;
  }

  /** See {@link dev.keelson.server.host.HistoryStore#combine}. */
  Optional<StoredObjects> combine(
      StoreSnapshot older, IntPredicate fromOlder, StoreSnapshot newer) {
    synchronized (combining) {
      return older
          .manifest()
          .combinedWith(newer.manifest(), fromOlder)
          .map(
              both -> {
                StoreSnapshot combined = new StoreSnapshot(both, this);
                combined.keepAs(older.name());
                older.keepAs(-1);
                snapshots.add(combined);
                return combined;
              });
    }
  }

  /** The old snapshots that the store had when it was opened, by name. */
  Map<Long, StoredObjects> keptSnapshots() {
    return Map.copyOf(recovered);
  }

  /** What the store holds only for old snapshots, or 0 while that is being worked out again. */
  long snapshotBytes() {
    SnapshotCost cost = snapshotCost;
    return cost.oldest != null && snapshots.contains(cost.oldest) ? cost.bytes : 0;
  }

  void chargeFrom(long name) {
    if (name != chargedFrom) {
      chargedFrom = name;
      wakeMerging();
    }
  }

  /** The same as {@link #snapshotBytes}, as if those that are not charged were gone. */
  long chargedSnapshotBytes() {
    SnapshotCost cost = chargedCost;
    return cost.oldest != null
            && cost.oldest.name() >= chargedFrom
            && snapshots.contains(cost.oldest)
        ? cost.bytes
        : 0;
  }

  /** Any thread may ask. Until merging has run out of work, it errs on the high side. */
  Space.Clearable clearable() {
    return clearedVersion == version.get()
        ? new Space.Clearable(snapshotBytes(), true)
        : new Space.Clearable(Math.max(0, bytes() - liveBytes), false);
  }

  long awaitedBytes() {
    return awaitedBytes;
  }

  /** Stores a checkpoint durably, however long the disk is full or merging is behind. */
  void store(Checkpoint checkpoint, LogPosition cut) throws IOException, InterruptedException {
    IoRateLimiter rateLimiter =
        new IoRateLimiter(
            System.nanoTime() - storedNanos < SOON_NANOS ? IoRateLimiter.FULL_HASTE : 0);
    while (lag >= MAX_LAG) {
      Thread.sleep(50);
    }
    byte[] state = checkpoint.state().get();
    long table = tables.newNumber();
    uncommittedTable = table;
    List<Place> places = new ArrayList<>();
    FullDisk.outlast(
        "a checkpoint",
        () ->
            places.addAll(
                checkpointWriter
                    .write(table, List.of(checkpoint.contents()), rateLimiter)
                    .getFirst()));
    List<Run> runs = load(places);
    FullDisk.outlast("a checkpoint", () -> commit(checkpoint.droppedShards(), runs, cut, state));
    warm(runs);
    storedNanos = System.nanoTime();
    checkpointsToClear.updateAndGet(left -> Math.max(0, left - 1));
    onChange();
  }

  /**
   * Retires the tables that are no longer used, and does a merge. Returns false if no work is due.
   *
   * @throws DamagedBlockException if the merge must wait until a repair has hidden that block
   */
  boolean merge(Space.Gauge gauge) throws IOException, InterruptedException {
    long seen = version.get();
    for (Table table : unusedTables()) {
      tables.retire(table);
    }
    Space space = gauge.measure();
    if (space.isShort()) {
      checkpointsToClear.set(CHECKPOINTS_TO_CLEAR);
    }
    reclaiming |= checkpointsToClear.get() > 0;
    // What is cleared from a full disk is given back, and not kept to be overwritten.
    tables.trimSpares(reclaiming ? 0 : Math.clamp(space.roomBytes() / 8, 0, MAX_SPARE_BYTES));
    boolean merged = false;
    try {
      merged = archive() || merge(gauge.measure());
      return merged;
    } catch (DamagedBlockException e) {
      onDamaged(e);
      lag = 0; // The checkpoint with the repair must not wait for this merge.
      mergedExtent = e.page() / Run.EXTENT_PAGES;
      throw e;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (IOException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
      lag = 0;
      awaitedBytes = space.isShort() ? ANY_MORE : 0;
      return false; // Something else took the room. The next plan allows for that.
    } finally {
      clearedVersion = space.isShort() && !merged ? seen : -1;
    }
  }

  void onDamaged(DamagedBlockException damage) {
    if (stopped || damage.getCause() instanceof ClosedChannelException) {
      return; // The node is stopping.
    }
    damagedPages.add(damage.page());
    if (lastDamagedPage.getAndSet(damage.page()) != damage.page()) {
      damagedBlocks.incrementAndGet();
      LOG.warn("Page {} is damaged in {}, and will be fetched from a peer", damage.page(), folder);
    }
  }

  void onDamagedIndex() {
    damagedIndexes.incrementAndGet();
  }

  List<Long> takeDamagedPages() {
    return Stream.generate(damagedPages::pollFirst).takeWhile(Objects::nonNull).toList();
  }

  void wakeMerging() {
    changes.release();
  }

  /** Waits until a merge may be due. */
  void awaitChange() throws InterruptedException {
    var _ = changes.tryAcquire(QUIET_SECONDS, TimeUnit.SECONDS);
    changes.drainPermits();
  }

  /** What the tables take on disk, but for those being written. */
  long bytes() {
    return tables.bytes();
  }

  /** The room that clearing waste may need at once. */
  long largestTableBytes() {
    return tables.all().stream().mapToLong(Table::bytes).max().orElse(0);
  }

  /** Whether the manifest has outgrown its share of the heap. */
  boolean isCrowded() {
    return last.runs().size() > limits.runs();
  }

  /** With the replaced versions that are still there. */
  long bytes(int shard) {
    return manifest.bytes(shard);
  }

  List<Measure> counters() {
    return List.of(
        new Measure("store_checkpointed_bytes", checkpointedBytes.get()),
        new Measure("store_damaged_blocks", damagedBlocks.get()),
        new Measure("store_damaged_indexes", damagedIndexes.get()),
        new Measure("store_merged_bytes", mergedBytes.get()));
  }

  List<Measure> gauges() {
    return List.of(
        new Measure("store_bytes", bytes()),
        new Measure("store_tables", tables.all().size()),
        new Measure("store_open_tables", tables.openFiles()),
        new Measure("store_runs", last.runs().size()),
        new Measure("store_index_bytes", indexes.weight()),
        new Measure("store_merge_lag", lag));
  }

  /** No read, checkpoint or merge may be running. */
  @Override
  public void close() {
    tables.close();
  }

  private void recover() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw UnusableFolderException.damaged(folder, "it is missing");
    }
    if (!stopped) {
      DurableFiles.sync(folder); // The record's new name, if only the process crashed.
    }
    last = CheckpointRecord.read(recordIn(folder), tables);
    Map<Place, Run> runs = new HashMap<>();
    manifest = manifestOf(last.runs(), runs);
    for (CheckpointRecord.Snapshot kept : last.snapshots()) {
      StoreSnapshot snapshot = new StoreSnapshot(manifestOf(last.placesOf(kept), runs), this);
      snapshot.keepAs(kept.name());
      snapshots.add(snapshot);
      recovered.put(kept.name(), snapshot);
    }
    if (!stopped) {
      warm(manifest.runs().toList());
      tables.deleteUnknown();
    }
  }

  /** Snapshots share their runs, which is how a merge knows what it must not cross. */
  private Manifest manifestOf(List<Place> places, Map<Place, Run> loaded) throws IOException {
    List<DeletionArchive> archives = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    for (Place place : places) {
      if (place.kind() == Kind.ARCHIVE) {
        archives.add(new DeletionArchive(tableOf(place), place, indexes, stopped));
      } else {
        if (!loaded.containsKey(place)) {
          loaded.put(place, load(List.of(place)).getFirst());
        }
        runs.add(loaded.get(place));
      }
    }
    return Manifest.EMPTY.with(runs).withArchives(archives);
  }

  private boolean merge(Space space) throws IOException, InterruptedException {
    MergePlanner planner = plan(space);
    if (reclaiming && waste.hasGuesses() && dueIn(planner).isEmpty()) {
      waste.measureSome();
      planner = plan(space);
    }
    List<Merge> merges = dueIn(planner);
    awaitedBytes = 0;
    if (merges.isEmpty()) {
      lag = 0;
      reclaiming = reclaiming && waste.hasGuesses();
      if (space.isShort() && !reclaiming) {
        awaitedBytes = isRecordStale ? ANY_MORE : planner.leastRoomToReclaim();
      }
      return reclaiming;
    }
    lag = planner.lag();
    List<List<Run>> made = new ArrayList<>();
    IoRateLimiter rateLimiter = new IoRateLimiter(planner.haste());
    try {
      for (List<Place> places : mergeWriter.write(tables.newNumber(), merges, rateLimiter)) {
        made.add(load(places));
      }
    } catch (DamagedBlockException e) {
      planner.onDamage(merges, e.page() / Run.EXTENT_PAGES);
      throw e;
    }
    FullDisk.outlast("a merge", () -> commit(merges, made));
    warm(made.stream().flatMap(List::stream).toList());
    mergedExtent = merges.getLast().runs().getFirst().extent();
    return true;
  }

  /** Also brings up to date what the data and the snapshots are known to take. */
  private MergePlanner plan(Space space) {
    StoreSnapshot oldest = oldestFrom(0);
    StoreSnapshot charged = oldestFrom(chargedFrom);
    MergePlanner planner = planner(space);
    snapshotCost = new SnapshotCost(oldest, planner.snapshotBytes());
    chargedCost =
        charged == null || charged.equals(oldest)
            ? new SnapshotCost(charged, snapshotCost.bytes)
            : new SnapshotCost(charged, planner.snapshotBytesFrom(charged.manifest()));
    liveBytes = planner.liveBytes();
    return planner;
  }

  private List<Merge> dueIn(MergePlanner planner) {
    List<Merge> due = planner.next(mergedExtent);
    return due.isEmpty() && reclaiming ? planner.reclaim() : due;
  }

  private boolean archive() throws IOException, InterruptedException {
    Optional<Archiving> due = Archiving.dueIn(manifest);
    if (due.isPresent()) {
      Place place = mergeWriter.writeArchive(tables.newNumber(), due.get(), new IoRateLimiter(0));
      DeletionArchive archive = new DeletionArchive(tables.get(place.table()), place, indexes);
      FullDisk.outlast("a merge", () -> commit(due.get(), archive));
    }
    return due.isPresent();
  }

  private synchronized MergePlanner planner(Space space) {
    return new MergePlanner(manifest, snapshotManifests(), space, waste, stuckTiers);
  }

  private List<Manifest> snapshotManifests() {
    synchronized (combining) {
      return snapshots.stream().map(StoreSnapshot::manifest).toList();
    }
  }

  private synchronized void commit(
      List<Integer> droppedShards, List<Run> runs, LogPosition cut, byte[] state)
      throws IOException {
    publish(manifest.without(droppedShards).with(runs), UnaryOperator.identity(), cut, state);
    uncommittedTable = 0;
    checkpointedBytes.addAndGet(Run.bytesOf(runs));
  }

  private synchronized void commit(List<Merge> merges, List<List<Run>> made) throws IOException {
    UnaryOperator<Manifest> change = old -> old.replacing(merges, made);
    publish(change.apply(manifest), change, last.cut(), last.state());
    synchronized (combining) {
      snapshots.forEach(snapshot -> snapshot.onMerged(merges, made));
    }
    mergedBytes.addAndGet(made.stream().mapToLong(Run::bytesOf).sum());
  }

  private synchronized void commit(Archiving archiving, DeletionArchive archive)
      throws IOException {
    Manifest next = manifest.archiving(archiving.stacks(), archive);
    publish(next, UnaryOperator.identity(), last.cut(), last.state());
    mergedBytes.addAndGet(archive.place().bytes());
  }

  private @Nullable StoreSnapshot oldestFrom(long name) {
    return kept()
        .filter(snapshot -> snapshot.name() >= name)
        .min(Comparator.comparingLong(StoreSnapshot::name))
        .orElse(null);
  }

  private Stream<StoreSnapshot> kept() {
    return snapshots.stream().filter(snapshot -> snapshot.name() >= 0);
  }

  private void publish(
      Manifest next, UnaryOperator<Manifest> ofSnapshot, LogPosition cut, byte @Nullable [] state)
      throws IOException {
    Map<Long, Manifest> kept = new TreeMap<>();
    synchronized (combining) {
      kept().forEach(snapshot -> kept.put(snapshot.name(), snapshot.manifest()));
    }
    kept.replaceAll((_, old) -> ofSnapshot.apply(old));
    CheckpointRecord record = CheckpointRecord.of(next, kept, cut, state);
    record.write(recordIn(folder));
    last = record;
    manifest = next;
  }

  private List<Run> load(List<Place> places) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Place place : places) {
      runs.add(new Run(tableOf(place), place, indexes));
    }
    return runs;
  }

  private Table tableOf(Place place) throws IOException {
    Table table = tables.get(place.table());
    if (!stopped) {
      table.verifyLength(place.end());
    }
    return table;
  }

  /** Reads the indexes that reads are likely to need, as far as the cache has room to spare. */
  private void warm(List<Run> runs) throws IOException {
    for (Run run : runs) {
      if (!run.holdsOnlyDeletions()
          && indexes.hasRoomFor(RunIndex.heapBytes(run.place().blocks()))) {
        try {
          run.index();
        } catch (UncheckedIOException e) {
          if (!(e.getCause() instanceof ClosedChannelException)) { // If so, it is merged already.
            throw e.getCause();
          }
        }
      }
    }
  }

  /** Also evicts the indexes that are no longer used. */
  private synchronized Set<Table> unusedTables() throws IOException {
    Set<Table> unused = new HashSet<>(tables.all());
    unused.removeIf(table -> table.number() == uncommittedTable);
    Set<Object> owners = new HashSet<>();
    for (Manifest used :
        Stream.concat(Stream.of(manifest), snapshotManifests().stream()).toList()) {
      used.tables().forEach(unused::remove);
      used.runs().forEach(owners::add);
      owners.addAll(used.archives());
    }
    indexes.retainOwners(owners::contains);
    if (unused.stream().anyMatch(this::isRecorded)) {
      forgetReleasedSnapshots();
    }
    isRecordStale = unused.removeIf(this::isRecorded);
    return unused;
  }

  private boolean isRecorded(Table table) {
    return last.olderRuns().stream().anyMatch(place -> place.table() == table.number());
  }

  private void forgetReleasedSnapshots() throws IOException {
    try {
      publish(manifest, UnaryOperator.identity(), last.cut(), last.state());
    } catch (IOException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
    }
  }

  void onRelease(StoreSnapshot snapshot) {
    snapshots.remove(snapshot);
    onChange();
  }

  private void onChange() {
    version.incrementAndGet();
    wakeMerging();
  }

  private static Path recordIn(Path folder) {
    return folder.resolve("checkpoint");
  }
}
