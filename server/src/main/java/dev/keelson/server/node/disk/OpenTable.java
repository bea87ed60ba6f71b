package dev.keelson.server.node.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A {@link Table}'s file descriptor and mapping. They are closed when their last user leaves. */
final class OpenTable {
  private final FileChannel file;
  private final AtomicInteger users = new AtomicInteger(1);

  /** Made on demand, since unmapping briefly stops every thread. */
  private @Nullable Arena mapping;

  private volatile MemorySegment mapped = MemorySegment.NULL;

  /** The caller is the first user. */
  OpenTable(FileChannel file) {
    this.file = file;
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

  MemorySegment mapped(long bytes) throws IOException {
    MemorySegment segment = mapped;
    return segment.byteSize() > 0 ? segment : map(bytes);
  }

  @SuppressWarnings("MustBeClosedChecker") // It is closed with the file.
  private synchronized MemorySegment map(long bytes) throws IOException {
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
    }
  }
}
