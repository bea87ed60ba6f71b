package dev.keelson.server.node.disk;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.HostCounter;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.Device;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DiskReserve;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.PassingErrors;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.io.Trash;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.io.Worker;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.Scrubber;
import dev.keelson.server.node.disk.store.StoreLimits;
import dev.keelson.server.node.disk.wal.LogPosition;
import dev.keelson.server.node.disk.wal.RecoveredLog;
import dev.keelson.server.node.disk.wal.WriteAheadLog;
import dev.keelson.server.wire.WalRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open data folder, as the logic's thread sees it: no call waits for the disk. Behind it, one
 * thread stores checkpoints, one merges them, one scrubs them, one rechecks failed reads, one
 * empties the trash, and one keeps the figures fresh.
 */
public final class Disk implements Closeable {
  /**
   * Which folder, and whose.
   *
   * @param database the identity that the folder must have if it has any, or 0
   * @param limitBytes the folder's size past which the disk counts as full
   */
  public record Settings(
      Path folder, int node, long database, long limitBytes, HistoryLimits history) {
    /** The log's preallocated files take a modest share of a small limit or disk. */
    private WriteAheadLog.Layout layout() throws IOException {
      long totalBytes = Math.min(limitBytes, new Device(folder).totalBytes());
      int segmentBytes = Math.clamp(Long.highestOneBit(totalBytes / 32), 64 << 10, 16 << 20);
      return new WriteAheadLog.Layout(
          segmentBytes, Math.clamp(totalBytes / 8 / segmentBytes, 0, 64));
    }
  }

  private record Job(
      Checkpoint checkpoint, Future<LogPosition> cut, Consumer<StoredObjects> done) {}

  /** A job, and what must be durable before it starts. */
  private record Submitted(Job job, Future<LogPosition> endOfStep) {}

  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final Duration WATCH_PERIOD = Duration.ofMillis(250);

  private final Settings settings;
  private final DataFolder folder;
  private final Device device;
  private final ObjectStore store;
  private final HistoryFolder history;
  private final Trash trash;
  private final DiskReserve reserve;
  private final RecoveredLog recoveredLog;
  private final WriteAheadLog log;
  private final Worker checkpointing;
  private final Worker merging;
  private final Worker scrubbing;
  private final Worker rechecking;
  private final Worker deleting;
  private final Worker watching;
  private final BlockingQueue<Submitted> jobs = new LinkedBlockingQueue<>(1);
  private final AtomicLong checkpoints = new AtomicLong();
  private final AtomicLong checkpointNanos = new AtomicLong();
  private final CapacityFile capacityFile;
  private final LostCapacity lostCapacity;
  private final PeersFile peersFile;
  private @Nullable Job unsubmitted;
  private volatile Space space;
  private volatile DiskSpace verdict = DiskSpace.ENOUGH;
  private volatile List<Measure> storeGauges = List.of();
  private volatile boolean keepsDamagedFiles;
  private volatile long joinedDatabase;
  private volatile List<String> peers = List.of();
  private volatile FormatVersion clusterVersion = FormatVersion.OLDEST_WRITTEN;

  /** How much had been logged when the last stored checkpoint began. */
  private volatile long storedLogBytes;

  private Disk(
      Settings settings,
      DataFolder folder,
      ObjectStore store,
      LongConsumer onDurable,
      Consumer<Throwable> halt)
      throws IOException {
    this.settings = settings;
    this.folder = folder;
    this.store = store;
    device = new Device(folder.path());
    history =
        new HistoryFolder(
            folder.history(),
            store,
            settings.history(),
            StoreLimits.ofThisProcess().openTables() / 4);
    trash = store.trash();
    trash.deleteLeftIn(folder.store());
    trash.deleteLeftIn(folder.history());
    reserve = new DiskReserve(folder.path());
    recoveredLog = new RecoveredLog(store.reads(), folder.log(), store.cut());
    log = new WriteAheadLog(folder.log(), recoveredLog, settings.layout(), onDurable, halt);
    useVersion(folder.version());
    capacityFile = new CapacityFile(store.reads(), folder.path(), totalBytes());
    lostCapacity = new LostCapacity(capacityFile.saved());
    peersFile = new PeersFile(folder.path(), settings.node());
    space = measured(this::review);
    checkpointing = new Worker("keelson-checkpoint", this::storeCheckpoints, halt);
    merging = new Worker("keelson-merge", this::merge, halt);
    scrubbing = new Worker("keelson-scrub", new Scrubber(store)::run, halt);
    rechecking = new Worker("keelson-recheck", store.reads()::keepRechecking, halt);
    deleting = new Worker("keelson-trash", trash::run, halt);
    watching = new Worker("keelson-disk-watch", this::watch, halt);
    checkpointing.start();
    merging.start();
    scrubbing.start();
    rechecking.start();
    deleting.start();
    watching.start();
  }

  /** Makes an unused folder into one whose log holds this record, all or nothing. */
  public static void found(Settings settings, WalRecord genesis) throws IOException {
    if (DataFolder.isUsed(settings.folder())) {
      throw new UnusableFolderException(
          settings.folder() + " has been used by a node. A new database needs an empty folder");
    }
    claim(new DiskReads(), settings, List.of(genesis)).close();
  }

  /**
   * Opens a folder, which may be unused or missing.
   *
   * @param onDurable hears the log's tickets, on the log's thread
   * @param halt hears of a failure after which the node must stop, on any thread
   */
  public static Disk open(Settings settings, LongConsumer onDurable, Consumer<Throwable> halt)
      throws IOException {
    return open(new DiskReads(), settings, onDurable, halt);
  }

  static Disk open(
      DiskReads reads, Settings settings, LongConsumer onDurable, Consumer<Throwable> halt)
      throws IOException {
    PassingErrors.prepare();
    return DiskReserve.lendTo(settings.folder(), () -> tryToOpen(reads, settings, onDurable, halt));
  }

  private static Disk tryToOpen(
      DiskReads reads, Settings settings, LongConsumer onDurable, Consumer<Throwable> halt)
      throws IOException {
    DataFolder folder = claim(reads, settings, List.of());
    ObjectStore store = null;
    try {
      store = ObjectStore.open(reads, folder.store(), StoreLimits.ofThisProcess());
      return new Disk(settings, folder, store, onDurable, halt);
    } catch (IOException | RuntimeException e) {
      if (store != null) {
        store.close();
      }
      folder.close();
      throw e;
    }
  }

  /** Whether a node has made this folder its own. */
  public static boolean isUsed(Path folder) throws IOException {
    return DataFolder.isUsed(folder);
  }

  /** What the folder held when it was opened. Valid until the first checkpoint. */
  public Recovered recovered() {
    return new Recovered(store.state(), store.snapshot(), recoveredLog);
  }

  public long append(WalRecord record) {
    return log.append(record);
  }

  /**
   * The log's records name their version, so they change at once. The folder's marker follows in a
   * moment, and all other formats wait for that.
   */
  public void useVersion(FormatVersion cluster) {
    clusterVersion = clusterVersion.orLater(cluster);
    log.useVersion(clusterVersion);
  }

  public long logBacklogBytes() {
    return log.backlogBytes();
  }

  /** Cuts the log here for a checkpoint. {@code done} runs on the thread that stored it. */
  public void checkpoint(Checkpoint checkpoint, Consumer<StoredObjects> done) {
    if (unsubmitted != null) {
      throw new IllegalStateException("A checkpoint is already under way");
    }
    unsubmitted = new Job(checkpoint, log.cut(), done);
  }

  public void hurryCheckpoint() {
    store.hurry();
  }

  /** Sets going what this step has appended and asked for. */
  public void endStep() {
    if (unsubmitted != null) {
      jobs.add(new Submitted(unsubmitted, log.cut()));
      unsubmitted = null;
    }
    log.submit();
  }

  public HistoryStore history() {
    return history;
  }

  public DiskSpace space() {
    return verdict;
  }

  public long storedBytes(int shard) {
    return store.bytes(shard);
  }

  public long copyBytes(int shard) {
    return store.copyBytes(shard);
  }

  public void measureCopies(boolean exactly) {
    store.measureCopies(exactly);
  }

  /** Ties the folder to the database that the node has joined, or halts if it has another. */
  public void joined(long database) {
    joinedDatabase = database;
  }

  /** Has the other nodes' addresses kept, for {@link DamagedFiles#peers}. */
  public void setPeers(List<String> addresses) {
    peers = addresses;
  }

  /** Damage that a scrub has found in an index, and that would halt the node at a read. */
  public @Nullable UnusableFolderException damagedIndex() {
    return store.damagedIndex();
  }

  /** Writes the note that {@link #retire} puts in force. It waits. */
  public void prepareToRetire(long successor) throws IOException {
    folder.prepareToRetire(successor);
  }

  /** Keeps the folder from being opened again, durably, and returns the refusal. It waits. */
  public UnusableFolderException retire() throws IOException {
    return folder.retire();
  }

  /** Keeps the folder from being opened again, for this reason. It waits. */
  public void quarantine(String why) throws IOException {
    PassingErrors.insistOn("mark the data folder", () -> folder.quarantine(why));
  }

  /** Says whether some commits are on no other node, as is assumed until then. */
  public void setOnlyCopy(boolean isOnlyCopy) {
    log.setOnlyCopy(isOnlyCopy);
  }

  public List<Measure> counters() {
    WriteAheadLog.Totals totals = log.totals();
    List<Measure> own =
        List.of(
            HostCounter.DISK_READ_ERRORS.of(store.reads().errors()),
            HostCounter.WAL_SYNCS.of(totals.syncs()),
            HostCounter.WAL_SLOW_SYNCS.of(totals.slowSyncs()),
            HostCounter.WAL_BYTES.of(totals.bytes()),
            HostCounter.WAL_SYNC_MICROS.of(totals.nanos() / 1000),
            HostCounter.STORE_CHECKPOINTS.of(checkpoints.get()),
            HostCounter.STORE_CHECKPOINT_MICROS.of(checkpointNanos.get() / 1000));
    return Stream.concat(own.stream(), store.counters().stream()).toList();
  }

  public List<Measure> gauges() {
    List<Measure> gauges = new ArrayList<>(storeGauges);
    gauges.add(Gauge.HISTORY_DAYS.of(settings.history().days()));
    gauges.add(Gauge.HISTORY_DISK_PERCENT.of(settings.history().diskPercent()));
    gauges.add(Gauge.WAL_BACKLOG_BYTES.of(log.backlogBytes()));
    gauges.add(Gauge.DISK_USED_BYTES.of(space.usedBytes()));
    gauges.add(Gauge.DISK_FREE_BYTES.of(space.freeBytes()));
    gauges.add(Gauge.DISK_SPARE_BYTES.of(space().spareBytes()));
    gauges.add(Gauge.DISK_WRITES_REFUSED.of(FullDisk.waitingWrites()));
    gauges.add(Gauge.DISK_UNREADABLE_FILES.of(store.reads().failingFiles()));
    gauges.add(Gauge.DAMAGED_FILES_KEPT.of(keepsDamagedFiles ? 1 : 0));
    return gauges;
  }

  /** No read of a snapshot may be running. What is not durable yet may be lost, as in a crash. */
  @Override
  public void close() throws IOException {
    watching.close();
    deleting.close();
    rechecking.close();
    scrubbing.close();
    merging.close();
    checkpointing.close();
    try (folder;
        store;
        history) {
      log.close();
    }
  }

  private static DataFolder claim(DiskReads reads, Settings settings, List<WalRecord> firstRecords)
      throws IOException {
    return DataFolder.open(
        reads,
        settings.folder(),
        settings.node(),
        settings.database(),
        unused -> {
          ObjectStore.create(unused.store());
          WriteAheadLog.create(unused.log(), settings.layout(), firstRecords);
        });
  }

  private void storeCheckpoints() throws IOException, InterruptedException, ExecutionException {
    while (true) {
      Submitted next = jobs.take();
      next.endOfStep().get();
      Job job = next.job();
      long start = System.nanoTime();
      long loggedBytes = log.totals().bytes();
      store.store(job.checkpoint(), job.cut().get());
      storedLogBytes = loggedBytes;
      log.discardBefore(job.cut().get());
      checkpoints.incrementAndGet();
      checkpointNanos.addAndGet(System.nanoTime() - start);
      space = measured(this::review); // The logic stops counting these bytes once it hears.
      job.done().accept(store.snapshot());
    }
  }

  private void merge() throws IOException, InterruptedException {
    while (true) {
      if (!store.tryToMerge(() -> measured(this::spaceForMerging))) {
        store.awaitChange();
      }
    }
  }

  private Space spaceForMerging() throws IOException {
    return measureSpace().forMerging(reserve.bytes(), totalBytes(), verdict.isFull());
  }

  /** While a measurement fails, the last verdict stands. */
  private static <T> T measured(PassingErrors.Call<T> measurement) throws IOException {
    return PassingErrors.outlast("measure the disk", measurement);
  }

  private Space measureSpace() throws IOException {
    long historyBytes = history.bytes();
    long reserveFileBytes = reserve.bytes();
    long unstoredBytes = log.totals().bytes() - storedLogBytes;
    // The store and the history have thousands of files, so they are asked for their size.
    long used =
        Space.sizeOf(folder.path(), Set.of(folder.store(), folder.history()))
            + store.finishedBytes()
            + historyBytes;
    return Space.of(
        used,
        trash.bytes() + device.usableBytes(),
        device.totalBytes(),
        settings.limitBytes(),
        store.largestTableBytes(),
        reserveFileBytes,
        unstoredBytes);
  }

  /** Measures the folder, and judges what that means for new writes and for the history. */
  private synchronized Space review() throws IOException {
    // Before and after, so that no file which comes or goes meanwhile is taken for data.
    Space.Clearable before = clearable();
    long historyWritten = history.writtenBytes();
    long ownBytes = ownBytes();
    long trashBytes = trash.bytes();
    Space now = measureSpace();
    trashBytes = Math.max(trashBytes, trash.bytes());
    trash.setHasRoom(now.roomBytes() >= trashBytes);
    long takenBytes = measureCapacity(now, ownBytes, trashBytes);
    Space.Clearable clearable = before.max(clearable());
    long totalBytes = totalBytes();
    long marginBytes = Space.marginBytes(totalBytes);
    verdict =
        lostCapacity
            .adjust(now.judge(verdict, clearable, totalBytes), marginBytes)
            .withReserve(now.freeBytes() + reserve.bytes(), marginBytes);
    history.adjust(now, totalBytes, historyWritten, takenBytes);
    if (now.isShort() && !clearable.onlyHistory()) {
      store.wakeMerging();
    }
    return now;
  }

  /** What the node's files take of the device. */
  private long ownBytes() throws IOException {
    return store.finishedBytes()
        + store.unfinishedBytes()
        + history.unsharedBytes()
        + Space.sizeOf(folder.log(), Set.of())
        + reserve.bytes();
  }

  /**
   * Notes what others leave to the node, on the device and below the folder's limit, unless its own
   * files have changed that figure while the space was measured, or are on their way out. Returns
   * about what they have taken.
   */
  private long measureCapacity(Space now, long ownBytesBefore, long trashBytes) throws IOException {
    long strayBytes =
        Space.sizeOf(folder.path(), Set.of(folder.store(), folder.history(), folder.log()))
            - reserve.bytes();
    long inFolder = totalBytes() - strayBytes;
    long freeBytes = now.freeBytes() - Space.leastReserve(device.totalBytes());
    long capacityBytes = Math.min(inFolder, freeBytes + ownBytesBefore);
    if (trashBytes == 0 && capacityBytes == Math.min(inFolder, freeBytes + ownBytes())) {
      lostCapacity.onMeasured(capacityBytes, store.liveBytes());
    }
    return lostCapacity.lostAt(capacityBytes, store.liveBytes());
  }

  private synchronized LostCapacity.Peaks peaks() {
    return lostCapacity.peaks();
  }

  private long totalBytes() throws IOException {
    return Math.min(settings.limitBytes(), device.totalBytes());
  }

  /** In turn with {@link #review}, which must not see the file at two sizes. */
  private synchronized void adjustReserveFile(Space now) throws IOException {
    long awaited = store.awaitedBytes();
    if (FullDisk.waitingWrites() > 0
        || (awaited > 0 && awaited <= now.freeBytes() + reserve.bytes())) {
      reserve.giveWay(measured(() -> Space.leftByOthers(folder.path(), device)));
      store.wakeMerging();
    } else {
      long totalBytes = measured(this::totalBytes);
      long belowLimit = settings.limitBytes() - (now.usedBytes() - reserve.bytes());
      long largest = store.largestTableBytes();
      reserve.keep(
          Space.reserveFileFor(largest, totalBytes, belowLimit),
          now.idleBytes(largest, totalBytes));
    }
  }

  private Space.Clearable clearable() {
    Space.Clearable all = store.clearable().plus(history.clearable());
    return all.onlyHistory() && !history.isClearable() ? new Space.Clearable(0, true) : all;
  }

  private void watch() throws IOException, InterruptedException {
    for (boolean wasFull = false; ; Thread.sleep(WATCH_PERIOD)) {
      history.sweep();
      Space now = measured(this::review);
      space = now;
      adjustReserveFile(now);
      capacityFile.save(peaks(), measured(this::totalBytes));
      boolean full = space().isFull();
      if (full && !wasFull) {
        LOG.warn(
            "Node {} is out of disk space: its data takes {} MiB, and its disk has {} MiB free",
            settings.node(),
            now.usedBytes() >> 20,
            now.freeBytes() >> 20);
      } else if (wasFull && !full) {
        LOG.info("Node {} has room for new writes again", settings.node());
      }
      wasFull = full;
      storeGauges = store.gauges();
      keepsDamagedFiles = measured(new DamagedFiles(settings)::areKept);
      if (joinedDatabase != 0) {
        FullDisk.outlast("the folder's marker", () -> folder.belongTo(joinedDatabase));
        if (!peers.isEmpty()) {
          peersFile.save(new PeersFile.Peers(joinedDatabase, peers));
        }
      }
      FullDisk.outlast("the folder's marker", () -> folder.raiseTo(clusterVersion));
    }
  }
}
