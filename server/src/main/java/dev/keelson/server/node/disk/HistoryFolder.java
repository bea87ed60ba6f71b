package dev.keelson.server.node.disk;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DirectIo;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.io.Trash;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.ObjectStore;
import dev.keelson.server.node.disk.store.StoreSnapshot;
import dev.keelson.server.node.disk.store.Table;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history's files, for any thread. They are written past the page cache: most are never read,
 * and filling fresh cache pages is the larger part of what a write costs.
 */
final class HistoryFolder implements HistoryStore, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFolder.class);
  private static final int BUFFER_BYTES = 1 << 20;

  /** About 500 MB a second. The checkpoint waits for it, and the log's syncs slip in between. */
  private static final int HASTE = 4;

  /** History gives way once less than this share of the disk is left for writes. */
  private static final int MARGIN_SHARE = 20;

  private static final int OVERDRAFT_SHARE = 200;
  private static final long MAX_OVERDRAFT_BYTES = 64 << 20;

  /** While a disk that shows room refuses writes, the oldest history gives way this often. */
  private static final long REFUSAL_NANOS = 15_000_000_000L;

  /** By then all of it has, and a checkpoint goes on without its file. */
  private static final long INSISTING_NANOS = 8 * REFUSAL_NANOS;

  private final Path folder;
  private final ObjectStore store;
  private final HistoryLimits limits;
  private final ClockCache handles;
  private final Map<Long, Table> files = new ConcurrentHashMap<>();
  private final Queue<Long> unwanted = new ConcurrentLinkedQueue<>();
  private final Set<Long> unfinished = ConcurrentHashMap.newKeySet();
  private final Queue<ByteBuffer> buffers = new ConcurrentLinkedQueue<>();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** The files that are links to tables which the store still has. */
  private final Set<Long> shared = ConcurrentHashMap.newKeySet();

  /** The store's size when {@link #shared} was last checked. Deleting a table changes it. */
  private long checkedStoreBytes = -1;

  /** As last measured. Its spare bytes include all of {@link #writtenBytes} until then. */
  private volatile Budget budget = new Budget(Long.MAX_VALUE, Long.MAX_VALUE, 0, 0);

  /** On a disk that is short of room, no file is begun once the history has this size. */
  private volatile long mostBytes = Long.MAX_VALUE;

  private final Set<Long> favoured = ConcurrentHashMap.newKeySet();
  private volatile boolean isClearable = true;

  /** Why the file system last had no room for a file. */
  private volatile @Nullable IOException refusal;

  /** When no write last waited for room, or the history last gave way. */
  private volatile long unrefusedNanos = System.nanoTime();

  HistoryFolder(Path folder, ObjectStore store, HistoryLimits limits, int mostOpen)
      throws IOException {
    this.folder = folder;
    this.store = store;
    this.limits = limits;
    handles = new ClockCache(mostOpen);
    if (!store.isStopped()) {
      DurableFiles.syncFolderOf(Files.createDirectories(folder));
    }
    for (Path file : FileFacts.exists(folder) ? DurableFiles.list(folder) : List.<Path>of()) {
      String name = String.valueOf(file.getFileName());
      if (name.matches("[0-9a-f]{16}")) {
        long number = HexFormat.fromHexDigitsToLong(name);
        if (Trash.isShared(file)) {
          shared.add(number);
        }
        open(number);
      }
    }
  }

  @Override
  public Found recover() {
    return new Found(Set.copyOf(files.keySet()), store.keptSnapshots());
  }

  @Override
  public Budget budget() {
    Budget last = budget;
    return new Budget(
        last.keepMillis(),
        last.shareBytes(),
        store.chargedSnapshotBytes(),
        last.spareBytes() - writtenBytes(),
        last.takenBytes());
  }

  @Override
  public void chargeFrom(long name) {
    store.chargeFrom(name);
  }

  @Override
  public void keep(long name, StoredObjects snapshot) {
    ((StoreSnapshot) snapshot).keepAs(name);
  }

  @Override
  public Optional<StoredObjects> combine(
      long name, StoredObjects older, IntPredicate fromOlder, StoredObjects newer) {
    return store.combine((StoreSnapshot) older, fromOlder, (StoreSnapshot) newer);
  }

  @Override
  public void favour(long file) {
    favoured.add(file);
  }

  @Override
  public void setClearable(boolean clearable) {
    isClearable = clearable;
  }

  boolean isClearable() {
    return isClearable;
  }

  @Override
  public boolean write(long file, Consumer<Sink> contents) {
    if (!favoured.remove(file) && mostBytes != Long.MAX_VALUE && bytes() >= mostBytes) {
      return false;
    }
    try {
      try {
        unfinished.add(file);
        fill(pathOf(file), contents);
        writtenBytes.addAndGet(open(file).bytes());
        return true;
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } finally {
        unfinished.remove(file);
        if (!files.containsKey(file)) {
          Files.deleteIfExists(pathOf(file));
        }
      }
    } catch (IOException e) {
      if (FullDisk.isCauseOf(e)) {
        refusal = e;
        return false;
      }
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void insistOn(BooleanSupplier write) {
    long start = System.nanoTime();
    try {
      FullDisk.outlast(
          "the history",
          () -> {
            if (!write.getAsBoolean()
                && mostBytes == Long.MAX_VALUE
                && System.nanoTime() - start < INSISTING_NANOS
                && refusal instanceof IOException noRoom) {
              throw noRoom;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException());
    }
  }

  /**
   * With a hard link. The store overwrites an old table only if it sees none, so that is checked.
   */
  @Override
  public long share(long file, long table) {
    try {
      try {
        Path link = Files.createLink(pathOf(file), store.pathOf(table));
        if (Trash.isShared(store.pathOf(table))) {
          DurableFiles.syncFolderOf(link);
          long bytes = Files.size(link);
          shared.add(file);
          open(file);
          return bytes;
        }
      } catch (FileSystemException | UnsupportedOperationException e) {
        LOG.debug("The history cannot share a table, and copies its values", e);
      }
      Files.deleteIfExists(pathOf(file));
      return 0;
    } catch (IOException e) {
      if (FullDisk.isCauseOf(e)) {
        return 0;
      }
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean read(long file, long offset, byte[] into) {
    try {
      Objects.requireNonNull(files.get(file)).read(offset, into, into.length);
      return true;
    } catch (UnusableFolderException damage) {
      if (!store.isStopped()) {
        LOG.warn("Part of the history is fetched again. {}", damage.damage());
      }
      return false;
    }
  }

  @Override
  public void delete(long file) {
    unwanted.add(file);
  }

  long bytes() {
    return files.values().stream().mapToLong(Table::bytes).sum();
  }

  /** What the files take of the device beside the store's, with those being written. */
  synchronized long unsharedBytes() throws IOException {
    long storeBytes = store.bytes();
    if (storeBytes != checkedStoreBytes) {
      for (long file : List.copyOf(shared)) {
        if (!Trash.isShared(pathOf(file))) {
          shared.remove(file);
        }
      }
      checkedStoreBytes = storeBytes;
    }
    return files.entrySet().stream()
            .filter(file -> !shared.contains(file.getKey()))
            .mapToLong(file -> file.getValue().bytes())
            .sum()
        + unfinishedBytes();
  }

  private long unfinishedBytes() throws IOException {
    long bytes = 0;
    for (long file : unfinished) {
      bytes += files.containsKey(file) ? 0 : FileFacts.sizeOrZero(pathOf(file));
    }
    return bytes;
  }

  Space.Clearable clearable() {
    return new Space.Clearable(bytes(), unwanted.isEmpty());
  }

  /** Deletes what the logic has let go of. */
  void sweep() throws IOException {
    while (unwanted.peek() instanceof Long file) {
      if (files.get(file) instanceof Table table) {
        table.close();
        if (!store.trash().tryToDelete(pathOf(file))) {
          return;
        }
      }
      files.remove(unwanted.remove());
      unrefusedNanos = System.nanoTime();
    }
  }

  /** The size of all files written since the start. */
  long writtenBytes() {
    return writtenBytes.get();
  }

  /**
   * Sets the budget, given what the folder may take in all.
   *
   * @param writtenBefore {@link #writtenBytes} just before the space was measured
   * @param takenBytes how much of its room other programs have taken
   */
  void adjust(Space space, long totalBytes, long writtenBefore, long takenBytes) {
    // The commits that were made while there was room are still saved, from the reserve.
    mostBytes =
        space.isShort()
            ? Math.min(
                mostBytes, bytes() + Math.min(MAX_OVERDRAFT_BYTES, totalBytes / OVERDRAFT_SHARE))
            : Long.MAX_VALUE;
    long spareBytes =
        space.roomBytes()
            - Math.min(totalBytes, space.usedBytes() + space.freeBytes()) / MARGIN_SHARE;
    if (FullDisk.waitingWrites() == 0) {
      unrefusedNanos = System.nanoTime();
    } else if (System.nanoTime() - unrefusedNanos > REFUSAL_NANOS) {
      spareBytes = Math.min(spareBytes, -1);
    }
    long shareBytes = totalBytes / 100 * limits.diskPercent();
    // Snapshots hold no more than the store has, so below this a wrong guess cannot matter.
    store.measureSnapshots(bytes() + store.bytes() > shareBytes);
    budget = new Budget(limits.keepMillis(), shareBytes, 0, writtenBefore + spareBytes, takenBytes);
  }

  @Override
  public void close() {
    files.values().forEach(Table::close);
  }

  private void fill(Path path, Consumer<Sink> contents) throws IOException {
    ByteBuffer buffer =
        buffers.poll() instanceof ByteBuffer spare ? spare : DirectIo.buffer(BUFFER_BYTES);
    IoRateLimiter rateLimiter = new IoRateLimiter(HASTE);
    try (FileChannel channel = DirectIo.open(DurableFiles.create(path))) {
      contents.accept(
          (bytes, offset, length) -> {
            for (int done = 0, part; done < length; done += part) {
              part = Math.min(length - done, buffer.remaining());
              if (!buffer.put(bytes, offset + done, part).hasRemaining()) {
                drain(buffer, channel);
                rateLimiter.after(BUFFER_BYTES, 0);
              }
            }
          });
      drain(buffer.put(new byte[-buffer.position() & (DirectIo.BLOCK_BYTES - 1)]), channel);
      channel.force(true);
    } finally {
      buffers.add(buffer.clear());
    }
    DurableFiles.syncFolderOf(path);
  }

  private static void drain(ByteBuffer buffer, FileChannel channel) {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        channel.write(buffer);
      }
      buffer.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Table open(long file) throws IOException {
    Table table = new Table(pathOf(file), file, handles, store.reads());
    files.put(file, table);
    return table;
  }

  private Path pathOf(long file) {
    return folder.resolve(HexFormat.of().toHexDigits(file));
  }
}
