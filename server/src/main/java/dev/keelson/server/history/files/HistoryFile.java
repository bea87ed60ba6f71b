package dev.keelson.server.history.files;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Since;
import dev.keelson.server.host.HistoryStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Versions sorted by id, and each object's newest first. It never changes.
 *
 * <p>It is a tree of two index levels over blocks of about 4 KiB, of which only the root stays in
 * memory. Each is a section that ends in a checksum, and so is each large value.
 *
 * <pre>
 * index  for each child: its last id (8) and number (8), its offset (8) and length (4), little-endian
 * block  for each version, as varints: the id less the last one, the number less the last one
 *        (zigzag), and 8 times a length plus a {@link Form}, which says what follows
 * </pre>
 *
 * <p>Releases up to 0.4.0 wrote plain blocks of 16 KiB. They have for each version its id (8),
 * number (8), length or -1 if deleted (4) and value. A longer block holds one version.
 */
public final class HistoryFile {
  static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
  static final int NUMBER = 8;
  static final int CHILD_OFFSET = 16;
  static final int CHILD_LENGTH = 24;
  static final int CHILD_BYTES = 28;
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int FORM_BITS = 3;

  /** How a block gives a version's value. The order is part of the format. */
  enum Form {
    /** The value follows. */
    WHOLE,
    /** Nothing follows. */
    DELETED,
    /** A {@link dev.keelson.protocol.Delta} follows, from the block's entry before this one. */
    DIFFERENCE,
    /** The offset of the value's own section follows. */
    APART,
    /**
     * The value is in the table. Its offset less the last such (varint) and its checksum (4,
     * big-endian) follow.
     */
    SHARED
  }

  /**
   * What a checkpoint records of a file.
   *
   * @param rootBytes the length of the root, which ends the file
   * @param lowest with {@code highest}, the range of its commit numbers
   * @param packed false if its blocks are plain
   * @param tableBytes the length of the checkpoint's table that has most of its values, or 0
   */
  public record Image(
      long name,
      long bytes,
      int rootBytes,
      long firstId,
      long lastId,
      long lowest,
      long highest,
      @Since(FormatVersion.V0_5) boolean packed,
      @Since(FormatVersion.V0_5) long tableBytes) {
    /** Its own, and that of its table if it has one. */
    public List<Long> names() {
      return tableBytes == 0 ? List.of(name) : List.of(name, tableNameOf(name));
    }
  }

  private final HistoryStore store;
  private final Image image;
  private final RefCount references;
  private volatile @Nullable ByteBuffer root;
  private volatile boolean damaged;

  public HistoryFile(HistoryStore store, Image image) {
    this.store = store;
    this.image = image;
    references = new RefCount(() -> image.names().forEach(store::delete));
  }

  public static long bytesOf(List<HistoryFile> files) {
    return files.stream().mapToLong(HistoryFile::bytes).sum();
  }

  /** What it takes on the disk. */
  public long bytes() {
    return image.bytes + image.tableBytes;
  }

  public static long tableNameOf(long name) {
    return ~name;
  }

  /** Whether a read has found damage in it. */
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
      known = readRoot();
      root = known;
    }
    return known;
  }

  ByteBuffer readRoot() {
    return section(image.bytes - image.rootBytes, image.rootBytes, image.lastId);
  }

  /** Reads and checks a section that ends with an object, and returns it without its checksum. */
  ByteBuffer section(long offset, int length, long lastId) {
    ByteBuffer section = ByteBuffer.allocate(length).order(ORDER);
    int end = length - CHECKSUM_BYTES;
    check(
        offset,
        lastId,
        () ->
            store.read(image.name, offset, section.array())
                && section.getInt(end) == checksum(image.name, offset, section.array(), 0, end));
    return section.limit(end);
  }

  /** Fills an array from the table, or returns false if those bytes are lost. */
  boolean readTable(long offset, byte[] into) {
    return store.read(tableNameOf(image.name), offset, into);
  }

  /** Runs a read that tells whether its bytes are right. If twice they are not, that is damage. */
  void check(long offset, long lastId, BooleanSupplier read) {
    for (int tries = 0; tries < 2; tries++) {
      if (read.getAsBoolean()) {
        return;
      }
    }
    damaged = true;
    throw new DamagedHistoryException(image.name, offset, lastId);
  }

  /** It covers the section's place too, so bytes that belong elsewhere do not pass. */
  static int checksum(long name, long offset, byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue() + 31 * Long.hashCode(name) + Long.hashCode(offset);
  }

  /** The order of versions in a file. */
  static int compare(long id, long number, long otherId, long otherNumber) {
    return id != otherId ? Long.compare(id, otherId) : Long.compare(otherNumber, number);
  }
}
