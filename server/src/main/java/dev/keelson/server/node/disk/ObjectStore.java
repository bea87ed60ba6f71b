package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.StoredObjects;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/**
 * The newest checkpointed version of each object, in RocksDB. One thread stores checkpoints.
 *
 * <p>A checkpoint's objects are written to a table file, the {@link CheckpointRecord} is replaced,
 * and RocksDB takes the file in. The second step commits: if the file that the record names is
 * still there after a crash, it is taken in then. Doing so twice changes nothing.
 */
final class ObjectStore implements AutoCloseable {
  /** Checkpoints wait for compaction at this many sorted runs. */
  private static final int MAX_RUNS = 3 * StoreOptions.COMPACT_AT_RUNS;

  /** A checkpoint that comes this soon after the last has more behind it. */
  private static final long SOON_NANOS = 500_000_000;

  private static final String INCOMING = "incoming-";

  private final Path folder;
  private final StoreOptions options;
  private final RocksDB db;
  private final Set<Picture> pictures = ConcurrentHashMap.newKeySet();
  private final Queue<Picture> released = new ConcurrentLinkedQueue<>();
  private CheckpointRecord last;
  private Leisure leisure = new Leisure(false);
  private long storedNanos = System.nanoTime() - SOON_NANOS;

  private ObjectStore(Path folder, StoreOptions options, RocksDB db, CheckpointRecord last) {
    this.folder = folder;
    this.options = options;
    this.db = db;
    this.last = last;
  }

  /** Makes a store without objects in an empty folder. */
  static void create(Path folder) throws IOException {
    try (StoreOptions options = new StoreOptions(0)) {
      RocksDB.open(options.options().setCreateIfMissing(true), folder.toString()).closeE();
    } catch (RocksDBException e) {
      throw failure(folder, e);
    }
    CheckpointRecord.NONE.write(recordIn(folder));
  }

  static ObjectStore open(Path folder, long cacheBytes) throws IOException {
    CheckpointRecord last = CheckpointRecord.read(recordIn(folder));
    StoreOptions options = new StoreOptions(cacheBytes);
    ObjectStore store;
    try {
      RocksDB db = RocksDB.open(options.options(), folder.toString());
      store = new ObjectStore(folder, options, db, last);
    } catch (RocksDBException e) {
      options.close();
      throw failure(folder, e);
    }
    try {
      store.recover();
      return store;
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  CheckpointRecord last() {
    return last;
  }

  StoredObjects picture() {
    Picture picture = new Picture(db, released::add);
    pictures.add(picture);
    return picture;
  }

  /** Stores a checkpoint durably, however long the disk is full or compaction is behind. */
  void store(Checkpoint checkpoint, LogPosition cut) throws IOException, InterruptedException {
    leisure = new Leisure(System.nanoTime() - storedNanos < SOON_NANOS);
    FullDisk.outlast("a checkpoint", () -> drop(checkpoint.droppedShards()));
    while (sortedRuns() >= MAX_RUNS && property("rocksdb.num-running-compactions") > 0) {
      Thread.sleep(50);
    }
    commit(checkpoint, cut);
    preload(tableOf(last.number()));
    FullDisk.outlast("a checkpoint", this::takeIn);
    options.paceCompaction(sortedRuns());
    storedNanos = System.nanoTime();
  }

  /** The steps of {@link #store} after which a crash no longer undoes the checkpoint. */
  void commit(Checkpoint checkpoint, LogPosition cut) throws IOException, InterruptedException {
    long number = last.number() + 1;
    byte[] state = checkpoint.state().get();
    FullDisk.outlast("a checkpoint", () -> writeTable(checkpoint.contents(), tableOf(number)));
    long sequence = db.getLatestSequenceNumber() + (Files.exists(tableOf(number)) ? 1 : 0);
    CheckpointRecord record = new CheckpointRecord(number, sequence, cut, state);
    FullDisk.outlast("a checkpoint", () -> record.write(recordIn(folder)));
    last = record;
  }

  /** Lets compaction drop what only released pictures could see. */
  void freeReleased() {
    for (Picture picture; (picture = released.poll()) != null; ) {
      if (pictures.remove(picture)) {
        picture.free();
      }
    }
  }

  long estimateBytes(int shard) {
    try (Slice from = new Slice(Rows.key(Ids.firstOf(shard)));
        Slice to = new Slice(Rows.key(Ids.firstOf(shard + 1)))) {
      List<Range> range = List.of(new Range(from, to));
      return db.getApproximateSizes(range, SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  List<Measure> gauges() throws IOException {
    return List.of(
        new Measure("store_bytes", property("rocksdb.live-sst-files-size")),
        new Measure("store_sorted_runs", sortedRuns()),
        new Measure("store_compactions", property("rocksdb.num-running-compactions")),
        new Measure("store_cache_bytes", property("rocksdb.block-cache-usage")));
  }

  /** No read may be running. */
  @Override
  public void close() {
    pictures.forEach(Picture::free);
    pictures.clear();
    db.close();
    options.close();
  }

  static IOException failure(Path folder, RocksDBException cause) {
    Status status = cause.getStatus();
    String message = String.valueOf(cause.getMessage());
    boolean damaged =
        (status != null && status.getCode() == Status.Code.Corruption)
            || message.contains("No such file")
            || message.contains("does not exist");
    return damaged
        ? UnusableFolderException.damaged(folder, message)
        : new IOException(folder + ": " + message, cause);
  }

  private void recover() throws IOException {
    DurableFiles.sync(folder); // The record's new name, if only the process crashed.
    takeIn();
    for (Path file : DurableFiles.list(folder)) {
      if (String.valueOf(file.getFileName()).startsWith(INCOMING)) {
        Files.delete(file);
      }
    }
    if (db.getLatestSequenceNumber() < last.storeSequence()) {
      throw UnusableFolderException.damaged(folder, "checkpoint " + last.number() + " is lost");
    }
  }

  private void drop(List<Integer> shards) throws IOException {
    if (shards.isEmpty()) {
      return;
    }
    try (WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
        FlushOptions wait = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      for (int shard : shards) {
        db.deleteRange(unlogged, Rows.key(Ids.firstOf(shard)), Rows.key(Ids.firstOf(shard + 1)));
      }
      db.flush(wait);
    } catch (RocksDBException e) {
      throw failure(folder, e);
    }
  }

  /** Leaves a whole and durable file, or none if there are no objects or it fails. */
  private void writeTable(Checkpoint.Contents contents, Path file) throws IOException {
    boolean written = false;
    try (EnvOptions smooth = new EnvOptions().setBytesPerSync(StoreOptions.SYNC_BYTES);
        SstFileWriter table = new SstFileWriter(smooth, options.options())) {
      table.open(file.toString());
      Rows.Writer rows = new Rows.Writer(table, leisure);
      contents.forEach(rows);
      written = rows.finish();
    } catch (RocksDBException e) {
      throw failure(folder, e);
    } finally {
      if (!written) {
        Files.deleteIfExists(file);
      }
    }
    DurableFiles.sync(folder);
  }

  /** RocksDB drops a table from the page cache as it writes it, but scans will soon want it. */
  private void preload(Path table) throws IOException {
    if (Files.exists(table)) {
      try (FileChannel file = FileChannel.open(table);
          Arena mapping = Arena.ofConfined()) {
        MemorySegment whole = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), mapping);
        for (long at = 0; at < whole.byteSize(); at += Leisure.STEP_BYTES) {
          whole.asSlice(at, Math.min(Leisure.STEP_BYTES, whole.byteSize() - at)).load();
          leisure.after(Leisure.STEP_BYTES / 4); // Reading is easier on the device than writing.
        }
      }
    }
  }

  private void takeIn() throws IOException {
    Path table = tableOf(last.number());
    if (!Files.exists(table)) {
      return;
    }
    // While there is a snapshot, RocksDB gives every file a new sequence number.
    Picture held = new Picture(db, Picture::free);
    try (IngestExternalFileOptions move = new IngestExternalFileOptions()) {
      move.setMoveFiles(true).setSnapshotConsistency(true).setWriteGlobalSeqno(false);
      db.ingestExternalFile(List.of(table.toString()), move);
    } catch (RocksDBException e) {
      throw failure(folder, e);
    } finally {
      held.release();
    }
  }

  private int sortedRuns() {
    int runs = 0;
    for (LevelMetaData level : db.getColumnFamilyMetaData().levels()) {
      runs += level.level() == 0 ? level.files().size() : Math.min(1, level.files().size());
    }
    return runs;
  }

  private long property(String name) throws IOException {
    try {
      return db.getLongProperty(name);
    } catch (RocksDBException e) {
      throw failure(folder, e);
    }
  }

  private Path tableOf(long checkpoint) {
    return folder.resolve(INCOMING + checkpoint);
  }

  private static Path recordIn(Path folder) {
    return folder.resolve("checkpoint");
  }
}
