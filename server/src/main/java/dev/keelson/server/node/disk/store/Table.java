package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.PageCache;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file that one checkpoint or merge wrote, and that never changes. It is a series of {@link
 * Run}s, each made of sections that end in a checksum. Numbers are little-endian.
 *
 * <p>It is read with system calls, since a thread that waits for a mapped page holds up the
 * collector, and so the whole node. Only {@link MappedReader} uses the mapping, for what it has
 * found to be in the page cache.
 *
 * <p>Only so many tables are open at once. A read opens its table again if it has to.
 *
 * <p>A read fails as {@link DiskReads} says. Once the table is closed, it throws a {@link
 * ReadFailedException} whose cause is a {@link ClosedChannelException}.
 */
public final class Table implements Closeable {
  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  static final int READ_BYTES = DiskReads.READ_BYTES;

  private final long number;
  private final Path path;
  private final long bytes;
  private final ClockCache.Slot<OpenTable> handle;
  private final DiskReads reads;

  /** Where the blocks begin that are known to be damaged. */
  private final Set<Long> damagedBlocks = ConcurrentHashMap.newKeySet();

  /** How many of its {@link OpenTable}s have a user. */
  private final AtomicInteger openings = new AtomicInteger();

  private volatile boolean closed;

  /** A read that checks its bytes. */
  interface CheckedRead<T> {
    T run() throws UnusableFolderException;
  }

  public Table(Path path, long number, ClockCache openTables, DiskReads reads) throws IOException {
    this.reads = reads;
    this.number = number;
    this.path = path;
    bytes = FileFacts.sizeOrZero(path);
    handle = openTables.slot(OpenTable::release);
  }

  /** A section's checksum covers its place too, so bytes that belong elsewhere do not pass. */
  static int checksum(CRC32C contents, long table, long offset) {
    return (int) contents.getValue() + 31 * Long.hashCode(table) + Long.hashCode(offset);
  }

  long number() {
    return number;
  }

  public long bytes() {
    return bytes;
  }

  /** Fills the start of an array. */
  public void read(long offset, byte[] into, int length) throws UnusableFolderException {
    for (int done = 0; done < length; ) {
      ByteBuffer part = ByteBuffer.wrap(into, done, Math.min(READ_BYTES, length - done));
      int read = read(part, offset + done);
      if (read < 0) {
        throw UnusableFolderException.damaged(path, "it is cut short");
      }
      done += read;
    }
  }

  /** Has the disk begin a read that will follow, if the table is open. */
  void prefetch(long offset, long length) {
    if (offset + length <= bytes && retainIfOpen() instanceof OpenTable open) {
      try {
        PageCache.prefetch(open.mapped(), offset, length);
      } catch (IOException leftToTheRead) {
        // It reports the error, if that lasts.
      } finally {
        open.release();
      }
    }
  }

  /** Reads and checks a section. The length includes its checksum. */
  byte[] readSection(long offset, int length) throws UnusableFolderException {
    byte[] section = new byte[length];
    return confirmingDamage(
        () -> {
          read(offset, section, length);
          verify(offset, section, 0, length);
          return section;
        });
  }

  /** Reads and checks a block of objects, and remembers if it is damaged. */
  byte[] readBlock(long page, long offset, int length) {
    try {
      return readSection(offset, length);
    } catch (UnusableFolderException damage) {
      damagedBlocks.add(offset);
      throw new DamagedBlockException(page, damage);
    }
  }

  boolean isBlockDamaged(long offset) {
    return damagedBlocks.contains(offset);
  }

  /** Bytes may also go wrong on their way from the disk, so only a second failure is damage. */
  static <T> T confirmingDamage(CheckedRead<T> read) throws UnusableFolderException {
    try {
      return read.run();
    } catch (UnusableFolderException unconfirmed) {
      return read.run();
    }
  }

  /** Checks that the file reaches this far. */
  void verifyLength(long least) throws IOException {
    if (!FileFacts.exists(path)) {
      throw UnusableFolderException.damaged(path, "it is missing");
    } else if (bytes < least) {
      throw UnusableFolderException.damaged(path, "it is cut short");
    }
  }

  /** Checks a section that was read from this offset. The length includes its checksum. */
  void verify(long offset, byte[] bytes, int start, int length) throws UnusableFolderException {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length - CHECKSUM_BYTES);
    int stored = ByteBuffer.wrap(bytes).order(ORDER).getInt(start + length - CHECKSUM_BYTES);
    if (stored != checksum(crc, number, offset)) {
      throw wrongChecksum(offset);
    }
  }

  UnusableFolderException wrongChecksum(long offset) {
    return UnusableFolderException.damaged(path, "the checksum is wrong at byte " + offset);
  }

  /** Makes every read fail from now on, so that the file may be reused. */
  @Override
  public synchronized void close() {
    closed = true;
    handle.clear();
  }

  /** Waits until a closed table is mapped no more. A read past the end of a mapped file faults. */
  void awaitLastRead() throws InterruptedException {
    while (openings.get() > 0) {
      Thread.sleep(1);
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Never waits. The caller must release it. */
  @Nullable OpenTable retainIfOpen() {
    return handle.get() instanceof OpenTable open && open.tryRetain() ? open : null;
  }

  private int read(ByteBuffer into, long offset) throws UnusableFolderException {
    for (int position = into.position(); ; into.position(position)) {
      OpenTable open = retainIfOpen() instanceof OpenTable kept ? kept : open();
      try {
        int read = reads.read(path, open.file(), into, offset);
        checkNotClosed(); // Or else the bytes may be those of the file's next use.
        return read;
      } catch (ClosedChannelException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new ReadFailedException(e);
        }
      } catch (ReadFailedException | UnusableFolderException e) {
        handle.clear(); // A stale descriptor would go on failing after the device is back.
        throw e;
      } finally {
        open.release();
      }
    }
  }

  /** The caller must release it. */
  private synchronized OpenTable open() throws UnusableFolderException {
    checkNotClosed();
    if (retainIfOpen() instanceof OpenTable kept) {
      return kept;
    }
    OpenTable open = new OpenTable(reads.open(path), bytes, openings::decrementAndGet);
    openings.incrementAndGet();
    var _ = open.tryRetain();
    handle.put(open, 1);
    return open;
  }

  private void checkNotClosed() {
    if (closed) {
      throw new ReadFailedException(new ClosedChannelException());
    }
  }
}
