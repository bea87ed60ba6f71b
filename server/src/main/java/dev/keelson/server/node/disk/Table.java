package dev.keelson.server.node.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A file that one checkpoint or merge wrote, and that never changes. It is a series of {@link
 * Run}s, each made of sections that end in a checksum. Numbers are little-endian.
 *
 * <p>It is read with system calls, since a thread that waits for a mapped page holds up the
 * collector, and so the whole node. The mapping serves only to ask what the page cache holds.
 */
final class Table implements Closeable {
  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** The JDK keeps, for each thread, a native buffer as large as its largest read. */
  static final int READ_BYTES = 256 << 10;

  private final long number;
  private final Path path;
  private final FileChannel file;
  private final long bytes;
  private final Arena mapping = Arena.ofShared();
  private final MemorySegment mapped;

  Table(Path path, long number) throws IOException {
    this.number = number;
    this.path = path;
    if (!Files.exists(path)) {
      throw UnusableFolderException.damaged(path, "it is missing");
    }
    file = FileChannel.open(path);
    bytes = file.size();
    mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, bytes, mapping);
  }

  /** A section's checksum covers its place too, so bytes that belong elsewhere do not pass. */
  static int checksum(CRC32C contents, long table, long offset) {
    return (int) contents.getValue() + 31 * Long.hashCode(table) + Long.hashCode(offset);
  }

  long number() {
    return number;
  }

  long bytes() {
    return bytes;
  }

  /** Whether these bytes are in the page cache, as of now. */
  boolean isCached(long offset, long length) {
    try {
      return mapped.asSlice(offset, length).isLoaded();
    } catch (IllegalStateException closedMeanwhile) {
      return false;
    }
  }

  /** Fills the start of an array. */
  void read(long offset, byte[] into, int length) throws IOException {
    for (int done = 0; done < length; ) {
      ByteBuffer part = ByteBuffer.wrap(into, done, Math.min(READ_BYTES, length - done));
      int read = file.read(part, offset + done);
      if (read < 0) {
        throw UnusableFolderException.damaged(path, "it is cut short");
      }
      done += read;
    }
  }

  /** Checks a section that was read from this offset. The length includes its checksum. */
  void verify(long offset, byte[] bytes, int start, int length) throws IOException {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length - CHECKSUM_BYTES);
    int stored = ByteBuffer.wrap(bytes).order(ORDER).getInt(start + length - CHECKSUM_BYTES);
    if (stored != checksum(crc, number, offset)) {
      throw UnusableFolderException.damaged(path, "the checksum is wrong at byte " + offset);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (mapping.scope().isAlive()) {
      mapping.close();
    }
  }
}
