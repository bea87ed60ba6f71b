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

/**
 * A growing array of longs in a mapped file, which the operating system pages in and out.
 *
 * <p>A process may have only so many mappings, so each chunk is as large as all before it, from 4
 * MiB up to 1 GiB. A chunk begins as a hole in the file, and takes disk 4 MiB at a time.
 */
final class DiskLongs {
  private static final int STEP_BITS = 19;
  private static final int STEP_LONGS = 1 << STEP_BITS;
  private static final int LARGEST_BITS = 27;
  private static final int LARGEST_LONGS = 1 << LARGEST_BITS;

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
    return chunk(index).getAtIndex(JAVA_LONG, index & (chunkLongs(index) - 1));
  }

  void set(long index, long value) {
    chunk(index).setAtIndex(JAVA_LONG, index & (chunkLongs(index) - 1), value);
  }

  void add(long value) {
    if (size % STEP_LONGS == 0) {
      grow();
    }
    set(size++, value);
  }

  /** The number of the chunk that holds this index. */
  static int chunkNumber(long index) {
    return index < LARGEST_LONGS
        ? Long.SIZE - Long.numberOfLeadingZeros(index >>> STEP_BITS)
        : LARGEST_BITS - STEP_BITS + (int) (index >>> LARGEST_BITS);
  }

  /** The length of the chunk that holds this index. The chunk begins at a multiple of it. */
  static long chunkLongs(long index) {
    return Math.min(Long.highestOneBit(index | STEP_LONGS), LARGEST_LONGS);
  }

  private MemorySegment chunk(long index) {
    return chunks.get(chunkNumber(Objects.checkIndex(index, size)));
  }

  private void grow() {
    try {
      // Written out first, so that a full disk is an exception here and not a fault on access.
      long start = size * Long.BYTES;
      Scratch.write(file, ByteBuffer.allocate(STEP_LONGS * Long.BYTES), start);
      if (chunkNumber(size) == chunks.size()) {
        chunks.add(
            file.map(FileChannel.MapMode.READ_WRITE, start, chunkLongs(size) * Long.BYTES, arena));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
