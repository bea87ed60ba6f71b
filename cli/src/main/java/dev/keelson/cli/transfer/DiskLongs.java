package dev.keelson.cli.transfer;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A growing array of longs in a mapped file, which the operating system pages in and out. */
final class DiskLongs {
  private static final int CHUNK_BITS = 19;
  private static final int CHUNK_LONGS = 1 << CHUNK_BITS;
  private static final int CHUNK_BYTES = CHUNK_LONGS * Long.BYTES;

  private final FileChannel file;
  private final Arena arena;
  private final List<MemorySegment> chunks = new ArrayList<>();
  private long size;

  DiskLongs(FileChannel file, Arena arena) {
    this.file = file;
    this.arena = arena;
  }

  long size() {
    return size;
  }

  long get(long index) {
    return chunk(index).getAtIndex(JAVA_LONG, index & (CHUNK_LONGS - 1));
  }

  void set(long index, long value) {
    chunk(index).setAtIndex(JAVA_LONG, index & (CHUNK_LONGS - 1), value);
  }

  void add(long value) {
    if (size == (long) chunks.size() * CHUNK_LONGS) {
      grow();
    }
    set(size++, value);
  }

  /** Whether an array in ascending order holds this value. */
  boolean sortedContains(long value) {
    long low = 0;
    long high = size;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (get(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < size && get(low) == value;
  }

  private MemorySegment chunk(long index) {
    return chunks.get((int) (Objects.checkIndex(index, size) >>> CHUNK_BITS));
  }

  private void grow() {
    try {
      // Written out first, so that a full disk is an exception here and not a fault on access.
      ByteBuffer zeros = ByteBuffer.allocate(CHUNK_BYTES);
      while (zeros.hasRemaining()) {
        file.write(zeros);
      }
      chunks.add(file.map(FileChannel.MapMode.READ_WRITE, size * Long.BYTES, CHUNK_BYTES, arena));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
