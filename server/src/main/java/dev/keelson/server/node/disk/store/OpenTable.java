package dev.keelson.server.node.disk.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A {@link Table}'s file descriptor and mapping. They are closed when their last user leaves. */
final class OpenTable {
  /**
   * Residency is asked for this much of the file at a time, since one call costs about the same.
   */
  private static final int STRETCH_BYTES = 256 << 10;

  /** A stretch that was seen in the page cache is taken to be there for this long. */
  private static final long RESIDENT_NANOS = 3_000_000_000L;

  private final FileChannel file;
  private final long bytes;
  private final Runnable onClosed;

  /** By stretch, when it was last seen in the page cache. A race costs only another look. */
  private final long[] seenNanos;

  private final AtomicInteger users = new AtomicInteger(1);

  /** Made on demand, since unmapping briefly stops every thread. */
  private @Nullable Arena mapping;

  private volatile MemorySegment mapped = MemorySegment.NULL;

  /** The caller is the first user. */
  OpenTable(FileChannel file, long bytes, Runnable onClosed) {
    this.file = file;
    this.bytes = bytes;
    this.onClosed = onClosed;
    seenNanos = new long[(int) (bytes / STRETCH_BYTES) + 1];
    Arrays.fill(seenNanos, System.nanoTime() - 2 * RESIDENT_NANOS);
  }

  FileChannel file() {
    return file;
  }

  /** Adds a user, unless the file is closed. An interrupted read closes it for all. */
  boolean tryRetain() {
    return file.isOpen() && users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      close();
    }
  }

  /** Whether this range of the mapping can be read without waiting for the disk. */
  boolean isResident(long from, long to, long nowNanos) throws IOException {
    for (long start = from & -STRETCH_BYTES; start < to; start += STRETCH_BYTES) {
      int stretch = (int) (start / STRETCH_BYTES);
      if (nowNanos - seenNanos[stretch] > RESIDENT_NANOS) {
        if (!mapped().asSlice(start, Math.min(STRETCH_BYTES, bytes - start)).isLoaded()) {
          return mapped().asSlice(from, to - from).isLoaded();
        }
        seenNanos[stretch] = nowNanos;
      }
    }
    return true;
  }

  MemorySegment mapped() throws IOException {
    MemorySegment segment = mapped;
    return segment.byteSize() > 0 ? segment : map();
  }

  @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
  private synchronized MemorySegment map() throws IOException {
    if (mapped.byteSize() == 0) {
      mapping = Arena.ofShared();
      mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, bytes, mapping);
    }
    return mapped;
  }

  private synchronized void close() {
    try (var _ = mapping) {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      onClosed.run();
    }
  }
}
