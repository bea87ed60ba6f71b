package dev.keelson.server.history.files;

import dev.keelson.server.host.HistoryStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Versions sorted by id, and each object's newest first. It never changes.
 *
 * <p>It is a tree of two index levels over blocks of about 16 KiB, of which only the root stays in
 * memory. Each is a section that ends in a checksum. Numbers are little-endian.
 *
 * <pre>
 * block  for each version: id (8 bytes), number (8), length or -1 if deleted (4), value
 * index  for each child: its last id (8) and number (8), its offset (8) and length (4)
 * </pre>
 */
public final class HistoryFile {
  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int NUMBER = 8;
  static final int VALUE_LENGTH = 16;
  static final int VALUE = 20;
  static final int CHILD_OFFSET = 16;
  static final int CHILD_LENGTH = 24;
  static final int CHILD_BYTES = 28;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** A block ends before a value that would take it past this. */
  static final int BLOCK_BYTES = 16 << 10;

  /** So a longer block than this holds one version. */
  static final int SHARED_BLOCK_BYTES = BLOCK_BYTES + VALUE + CHECKSUM_BYTES;

  /**
   * What a checkpoint records of a file.
   *
   * @param rootBytes the length of the root, which ends the file
   * @param lowest with {@code highest}, the range of its commit numbers
   */
  public record Image(
      long name, long bytes, int rootBytes, long firstId, long lastId, long lowest, long highest) {}

  private final HistoryStore store;
  private final Image image;
  private final RefCount references;
  private volatile @Nullable ByteBuffer root;
  private volatile boolean damaged;

  public HistoryFile(HistoryStore store, Image image) {
    this.store = store;
    this.image = image;
    references = new RefCount(() -> store.delete(image.name));
  }

  public static long bytesOf(List<HistoryFile> files) {
    return files.stream().mapToLong(file -> file.image.bytes).sum();
  }

  /** Whether a read of it has failed. */
  public boolean isDamaged() {
    return damaged;
  }

  public Image image() {
    return image;
  }

  public RefCount references() {
    return references;
  }

  /** Whether it may have versions of these ids after one number and up to another. */
  public boolean mayHold(long fromId, long toId, long after, long through) {
    return image.firstId < toId
        && image.lastId >= fromId
        && image.highest > after
        && image.lowest <= through;
  }

  ByteBuffer root() {
    ByteBuffer known = root;
    if (known == null) {
      known = section(image.bytes - image.rootBytes, image.rootBytes, image.lastId);
      root = known;
    }
    return known;
  }

  /** Reads and checks a section that ends with an object, and returns it without its checksum. */
  ByteBuffer section(long offset, int length, long lastId) {
    ByteBuffer section = ByteBuffer.allocate(length).order(ORDER);
    int end = length - CHECKSUM_BYTES;
    if (!store.read(image.name, offset, section.array())
        || section.getInt(end) != checksum(image.name, offset, section.array(), end)) {
      damaged = true;
      throw new DamagedHistoryException(image.name, offset, lastId);
    }
    return section.limit(end);
  }

  /** It covers the section's place too, so bytes that belong elsewhere do not pass. */
  static int checksum(long name, long offset, byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue() + 31 * Long.hashCode(name) + Long.hashCode(offset);
  }

  /** The order of versions in a file. */
  static int compare(long id, long number, long otherId, long otherNumber) {
    return id != otherId ? Long.compare(id, otherId) : Long.compare(otherNumber, number);
  }
}
