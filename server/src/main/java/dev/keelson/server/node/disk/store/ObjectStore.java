package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HostCounter;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.io.Trash;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest checkpointed version of each object: a log-structured merge store that knows pages.
 *
 * <p>A checkpoint writes a {@link Table}, with a {@link Run} for each extent that it touches, and a
 * merge writes one with runs that replace others. The {@link Catalog} commits either. A table that
 * the {@link Manifest} does not name is garbage.
 *
 * <p>One thread stores checkpoints and another runs the {@link Merger}. They write side by side.
 * Reads take no lock: see {@link StoreSnapshot}.
 */
public final class ObjectStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectStore.class);

  /** Merges that keep up stay within this many runs. Past it, checkpoints give way to them. */
  static final int TOLERATED_LAG = 2 * MergePlanner.WAITING_RUNS;

  /** For each so many runs of further lag, merges get to write one more checkpoint's worth. */
  private static final int LAG_PER_CHECKPOINT = 2;

  /** A checkpoint that comes this soon after the last has more behind it. */
  private static final long SOON_NANOS = 500_000_000;

  private final Path folder;
  private final Tables tables;

  /** Whether it is open only to be read, with no node that could repair it. */
  private final boolean stopped;

  private final IndexCaches indexes;
  private final Manifest manifest = new Manifest();
  private final ManifestLog log;
  private final Snapshots snapshots;
  private final Catalog catalog;
  private final Merger merger;
  private final Map<Long, StoredObjects> recovered = new HashMap<>();
  private final Semaphore changes = new Semaphore(0);
  private final AtomicLong checkpointedBytes = new AtomicLong();
  private final AtomicLong mergeWaitNanos = new AtomicLong();
  private final DamagedPages damagedPages;
  private final AtomicLong lastDamagedPage = new AtomicLong(-1);
  private final AtomicLong damagedBlocks = new AtomicLong();
  private final AtomicLong damagedIndexes = new AtomicLong();
  private volatile @Nullable UnusableFolderException damagedIndex;

  /** Whether writers wait, or soon will, for the checkpoint under way. */
  private volatile boolean isHurried;

  // The checkpointing thread's: the last checkpoint's end and size, and what was merged before it.
  private final TableWriter checkpointWriter;
  private long storedNanos = System.nanoTime() - SOON_NANOS;
  private long storedBytes;
  private long mergedBefore;

  private ObjectStore(DiskReads reads, Path folder, StoreLimits limits, boolean stopped) {
    this.stopped = stopped;
    this.folder = folder;
    indexes = IndexCaches.within(limits);
    tables = new Tables(folder, limits.openTables(), reads);
    log = new ManifestLog(folder, reads);
    snapshots = new Snapshots(this, manifest);
    damagedPages = new DamagedPages(manifest, snapshots);
    catalog = new Catalog(manifest, log, snapshots, tables, indexes, stopped);
    merger = new Merger(catalog, manifest, snapshots, tables, limits);
    checkpointWriter = new TableWriter(tables);
  }

  /** Makes a store without objects in an empty folder. */
  public static void create(Path folder) throws IOException {
    ManifestLog.create(folder);
  }

  public static ObjectStore open(DiskReads reads, Path folder, StoreLimits limits)
      throws IOException {
    return recover(new ObjectStore(reads, folder, limits, false));
  }

  /** Changes nothing, and leaves it to reads to find that a table is damaged or missing. */
  public static ObjectStore openStopped(Path folder, StoreLimits limits) throws IOException {
    return recover(new ObjectStore(DiskReads.ofStoppedNode(), folder, limits, true));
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

  /** What its files are read with. */
  public DiskReads reads() {
    return tables.reads;
  }

  /** What its files are deleted with. */
  public Trash trash() {
    return tables.trash;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Where the log that the last checkpoint does not cover begins. */
  public LogPosition cut() {
    return log.record().cut();
  }

  /** The logic's state at the last checkpoint, or null before the first. */
  public byte @Nullable [] state() {
    return log.state();
  }

  /** All runs and archives, with those that only old snapshots show. */
  Stream<Run> runs() {
    return manifest.runs();
  }

  long runCount() {
    return manifest.size();
  }

  public StoreSnapshot snapshot() {
    return snapshots.take();
  }

  /** See {@link dev.keelson.server.host.HistoryStore#combine}. */
  public Optional<StoredObjects> combine(
      StoreSnapshot older, IntPredicate fromOlder, StoreSnapshot newer) {
    return snapshots.combine(older, fromOlder, newer);
  }

  /** The old snapshots that the store had when it was opened, by name. */
  public Map<Long, StoredObjects> keptSnapshots() {
    return Map.copyOf(recovered);
  }

  /** See {@link Merger#snapshotBytes}. */
  long snapshotBytes() {
    return merger.snapshotBytes();
  }

  public void chargeFrom(long name) {
    if (merger.chargeFrom(name)) {
      wakeMerging();
    }
  }

  public long chargedSnapshotBytes() {
    return merger.chargedSnapshotBytes();
  }

  public Space.Clearable clearable() {
    return merger.clearable();
  }

  /** The free room for which clearing a short disk waits, or 0. */
  public long awaitedBytes() {
    return merger.awaitedBytes();
  }

  /** Stores a checkpoint durably, however long the disk is full or merging is behind. */
  public void store(Checkpoint checkpoint, LogPosition cut)
      throws IOException, InterruptedException {
    IoRateLimiter rateLimiter =
        new IoRateLimiter(
            System.nanoTime() - storedNanos < SOON_NANOS ? IoRateLimiter.FULL_HASTE : 0,
            () -> isHurried);
    giveWayToMerges();

    long table = tables.newNumber();
    List<Place> places = new ArrayList<>();
    FullDisk.outlast(
        "a checkpoint",
        () ->
            places.addAll(
                checkpointWriter
                    .write(table, List.of(checkpoint.contents()), rateLimiter)
                    .getFirst()));
    byte[] state = checkpoint.state().get();
    FullDisk.outlast("a checkpoint", () -> log.writeImage(catalog.present() + 1, state));
    List<Run> runs = new ArrayList<>();
    FullDisk.outlast(
        "a checkpoint",
        () ->
            runs.addAll(catalog.commitCheckpoint(checkpoint.droppedShards(), places, cut, state)));
    storedBytes = Run.bytesOf(runs);
    checkpointedBytes.addAndGet(storedBytes);
    catalog.warm(runs);
    damagedPages.onCheckpoint();
    storedNanos = System.nanoTime();
    isHurried = false;
    merger.onCheckpoint(storedBytes);
    wakeMerging();
  }

  public Path pathOf(long table) {
    return tables.pathOf(table);
  }

  /** Lifts the rate limit of the checkpoint under way, or else of the next. */
  public void hurry() {
    isHurried = true;
  }

  /**
   * Does a step of merging. Returns false if no work is due.
   *
   * @throws ReadFailedException if the merge must wait for an error to pass, or for a repair
   */
  public boolean merge(Space.Gauge gauge) throws IOException, InterruptedException {
    try {
      return merger.step(gauge);
    } catch (DamagedBlockException e) {
      onDamaged(e);
      throw e;
    }
  }

  /** Like {@link #merge}, but it also returns false if the step must wait. */
  public boolean tryToMerge(Space.Gauge gauge) throws IOException, InterruptedException {
    try {
      return merge(gauge);
    } catch (ReadFailedException reported) {
      return false;
    }
  }

  void onDamaged(DamagedBlockException damage) {
    if (stopped) {
      return;
    }
    damagedPages.add(damage.page());
    if (lastDamagedPage.getAndSet(damage.page()) != damage.page()) {
      damagedBlocks.incrementAndGet();
      LOG.warn(
          "Page {} is damaged, and will be fetched from a peer. {}",
          damage.page(),
          damage.getCause() instanceof UnusableFolderException file ? file.damage() : "");
    }
  }

  /** Has a damaged manifest written anew from memory. */
  void scrubManifest() throws IOException {
    try {
      log.scrub();
    } catch (UnusableFolderException e) {
      damagedBlocks.incrementAndGet();
      LOG.warn("The manifest will be written anew. {}", e.damage());
      wakeMerging();
    }
  }

  void onDamagedIndex(UnusableFolderException damage) {
    damagedIndex = damage;
    damagedIndexes.incrementAndGet();
  }

  /** The last that a scrub has found. */
  public @Nullable UnusableFolderException damagedIndex() {
    return damagedIndex;
  }

  List<Long> takeDamagedPages() {
    return damagedPages.takeForRepair();
  }

  Set<Integer> damagedShardsOf(StoreSnapshot snapshot) {
    return damagedPages.shardsOf(snapshot);
  }

  public void wakeMerging() {
    changes.release();
  }

  /** Waits until a merge may be due. */
  public void awaitChange() throws InterruptedException {
    var _ = changes.tryAcquire(Merger.QUIET_NANOS, TimeUnit.NANOSECONDS);
    changes.drainPermits();
  }

  /** What the tables take on disk, but for those being written. */
  public long bytes() {
    return tables.bytes();
  }

  /** With the manifest and the image. */
  public long finishedBytes() {
    return tables.bytes() + log.bytes();
  }

  /** What the tables take that are being written. It asks the file system. */
  public long unfinishedBytes() throws IOException {
    return tables.unfinishedBytes();
  }

  /** What the newest versions take, as last tallied. */
  public long liveBytes() {
    return merger.liveBytes();
  }

  /** The room that clearing waste may need at once. */
  public long largestTableBytes() {
    return tables.largestBytes();
  }

  /** With the replaced versions that are still there. */
  public long bytes(int shard) {
    return manifest.bytes(shard);
  }

  /** No less than a copy of a shard takes. */
  public long copyBytes(int shard) {
    return Math.max(0, manifest.bytes(shard) - catalog.tiers.outdatedBytes(shard));
  }

  /** Makes {@link #copyBytes} exact in time, at a read for each block that is partly replaced. */
  public void measureCopies(boolean exactly) {
    merger.measuresCopies = exactly;
  }

  /** The same for {@link #chargedSnapshotBytes}, at a few hundred reads a second at most. */
  public void measureSnapshots(boolean exactly) {
    merger.measuresSnapshots = exactly;
  }

  public List<Measure> counters() {
    return List.of(
        HostCounter.STORE_CHECKPOINTED_BYTES.of(checkpointedBytes.get()),
        HostCounter.STORE_DAMAGED_BLOCKS.of(damagedBlocks.get()),
        HostCounter.STORE_DAMAGED_INDEXES.of(damagedIndexes.get()),
        HostCounter.STORE_MANIFEST_BYTES.of(log.writtenBytes()),
        HostCounter.STORE_MERGE_WAIT_MICROS.of(mergeWaitNanos.get() / 1000),
        HostCounter.STORE_MERGED_BYTES.of(merger.mergedBytes()));
  }

  public List<Measure> gauges() {
    return List.of(
        Gauge.STORE_BYTES.of(bytes()),
        Gauge.STORE_TABLES.of(tables.all().size()),
        Gauge.STORE_OPEN_TABLES.of(tables.openFiles()),
        Gauge.STORE_RUNS.of(manifest.size()),
        Gauge.STORE_INDEX_BYTES.of(indexes.whole().weight()),
        Gauge.STORE_INDEX_SUMMARY_BYTES.of(indexes.summaries().weight()),
        Gauge.STORE_MERGE_LAG.of(merger.lag()),
        Gauge.STORE_MERGES_BEHIND.of(merger.lag() > TOLERATED_LAG ? 1 : 0));
  }

  /** No read, checkpoint or merge may be running. */
  @Override
  public void close() {
    tables.close();
  }

  void onRelease(StoreSnapshot snapshot) {
    snapshots.remove(snapshot);
    merger.onRelease();
    wakeMerging();
  }

  /**
   * Waits until merges have written a multiple of the last checkpoint's size since that began. The
   * multiple rises with the lag, so checkpoints settle at the pace that merges can follow.
   */
  private void giveWayToMerges() throws InterruptedException {
    for (int excess;
        (excess = merger.lag() - TOLERATED_LAG) > 0
            && merger.mergedBytes() - mergedBefore <= storedBytes * excess / LAG_PER_CHECKPOINT; ) {
      long start = System.nanoTime();
      Thread.sleep(10);
      mergeWaitNanos.addAndGet(System.nanoTime() - start);
    }
    mergedBefore = merger.mergedBytes();
  }

  private void recover() throws IOException {
    if (!FileFacts.isDirectory(folder)) {
      throw UnusableFolderException.damaged(folder, "it is missing");
    }
    if (!stopped) {
      DurableFiles.sync(folder); // The record's new name, if only the process crashed.
    }
    List<ManifestEntry> entries = log.recover(tables);
    snapshots.advanceTo(log.record().sequence());
    log.record().snapshots().forEach(kept -> recovered.put(kept.name(), snapshots.recover(kept)));
    catalog.recover(entries);
    if (!stopped) {
      for (Run run : manifest.runs().toList()) {
        if (!run.isRetired() && run.indexFitsInCache()) { // A start must not wait for all indexes.
          catalog.warm(List.of(run));
        }
      }
      tables.deleteUnknown();
      log.deleteUnknown();
    }
  }
}
