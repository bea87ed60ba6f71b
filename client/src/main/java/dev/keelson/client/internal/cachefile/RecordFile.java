package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.FileFacts;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed records that only grows. After the magic and the format's number, each
 * record is its length, that length's complement, its checksum and its bytes. Appending does not
 * sync: a record that did not reach the disk whole is skipped.
 */
public final class RecordFile implements AutoCloseable {
  private static final byte[] MAGIC = "KEELSON CACHE".getBytes(StandardCharsets.US_ASCII);
  private static final int FORMAT = 5;

  /** Its records, and those of the formats between, are all valid in this format too. */
  private static final int OLDEST_FORMAT = 1;

  static final int TRAILER_BYTES = Integer.BYTES;

  private static final int START = MAGIC.length + 1;
  private static final int HEAD_BYTES = 12;

  /** Reading or writing an array takes as much native memory again, so large ones go in pieces. */
  private static final int PIECE_BYTES = 1 << 20;

  private static final byte[] NO_BYTES = {};
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");

  /** A record whose first bytes have been read, and not checked. */
  public record Skimmed(long position, int length, int checksum, byte[] start) {}

  private final RandomAccessFile file;
  private long size;
  private boolean isSynced;

  /** Opens or makes a file. One with our magic and an unknown format is emptied. */
  public RecordFile(Path path) throws IOException {
    checkOurs(path);
    createPrivate(path);
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      if (!tryLock()) {
        throw new IOException("another client is using it under another name, or it is locked");
      }
      makePrivate(path);
      writeStart();
      size = file.length();
    } catch (IOException | RuntimeException | Error e) {
      file.close();
      throw e;
    }
  }

  private void writeStart() throws IOException {
    boolean isNew = file.length() <= START;
    file.seek(MAGIC.length);
    int format = file.read();
    if (!isNew && (format < OLDEST_FORMAT || format > FORMAT)) {
      file.setLength(MAGIC.length);
    }
    byte[] start = Arrays.copyOf(MAGIC, START);
    start[MAGIC.length] = FORMAT;
    file.seek(0);
    file.write(start);
    if (isNew) {
      sync(); // Or a power cut could leave many zeros, which would be taken for another program's.
    }
  }

  /**
   * Whether there is nothing to lose here but a cache: no file, one of ours, or what a crash leaves
   * of a new one. That is part of the magic, if anything, or the header's length in zeros.
   */
  public static boolean isOurs(Path path) throws IOException {
    if (!FileFacts.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      return !FileFacts.isTaken(path);
    }
    // Unlike a channel, this stream also works on an interrupted thread.
    try (var in = new FileInputStream(path.toFile())) {
      byte[] found = in.readNBytes(START + 1);
      int length = Math.min(found.length, MAGIC.length);
      return Arrays.equals(found, 0, length, MAGIC, 0, length)
          || Arrays.equals(found, new byte[START]);
    }
  }

  static void checkOurs(Path path) throws IOException {
    if (!isOurs(path)) {
      throw new IOException(path + " is not a cache file. Move it away, or choose another path.");
    }
  }

  /** Makes a file that only its owner can read, unless the name is taken. */
  static void createPrivate(Path path) throws IOException {
    try {
      if (hasModes(path)) {
        Files.createFile(path, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      } else {
        Files.createFile(path);
      }
    } catch (FileAlreadyExistsException e) {
      // The caller decides whether it may be used.
    }
  }

  private static void makePrivate(Path path) {
    try {
      if (hasModes(path)) {
        Files.setPosixFilePermissions(path, OWNER_ONLY);
      }
    } catch (IOException e) {
      // Some mounts set their files' modes themselves.
    }
  }

  private static boolean hasModes(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  public long size() {
    return size;
  }

  /** Finds the records without reading them whole, and cuts off what cannot be followed. */
  public void skim(int startBytes, Consumer<Skimmed> found) throws IOException {
    long position = START;
    for (Skimmed next; (next = skimAt(position, startBytes)) != null; ) {
      found.accept(next);
      position += HEAD_BYTES + next.length;
    }
    size = position;
    file.setLength(size);
  }

  /** The record at a position, or null if it is damaged. */
  public byte @Nullable [] read(long position) throws IOException {
    return read(position, NO_BYTES);
  }

  /** The rest of the record at a position, or null if it is damaged or does not start so. */
  byte @Nullable [] read(long position, byte[] start) throws IOException {
    Skimmed head = skimAt(position, start.length);
    if (head == null || head.length < start.length || !Arrays.equals(head.start, start)) {
      return null;
    }
    byte[] rest = new byte[head.length - start.length];
    for (int at = 0; at < rest.length; at += PIECE_BYTES) {
      file.readFully(rest, at, Math.min(PIECE_BYTES, rest.length - at));
    }
    return head.checksum == checksum(start, rest) ? rest : null;
  }

  public void append(byte[] record) throws IOException {
    append(NO_BYTES, record);
  }

  /** Appends one record that is given in two parts. It copies at most a piece of the second. */
  void append(byte[] start, byte[] rest) throws IOException {
    int length = start.length + rest.length;
    int first = Math.min(PIECE_BYTES, rest.length);
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES + start.length + first);
    head.putInt(length).putInt(~length).putInt(checksum(start, rest));
    isSynced = false;
    file.seek(size);
    file.write(head.put(start).put(rest, 0, first).array());
    for (int at = first; at < rest.length; at += PIECE_BYTES) {
      file.write(rest, at, Math.min(PIECE_BYTES, rest.length - at));
    }
    size += HEAD_BYTES + length;
  }

  /** Appends a record whose last bytes are spare, and puts its length there. */
  void appendFindable(byte[] record) throws IOException {
    ByteBuffer.wrap(record).putInt(record.length - TRAILER_BYTES, record.length);
    append(record);
  }

  /** The last record, if it is intact and was {@linkplain #appendFindable findable}. */
  byte @Nullable [] readLast() throws IOException {
    file.seek(size - TRAILER_BYTES);
    int length = file.readInt();
    long position = size - HEAD_BYTES - length;
    return length > 0
            && position >= START
            && read(position) instanceof byte[] record
            && record.length == length
        ? record
        : null;
  }

  /** Removes the records that follow the one at a position. */
  void cutAfter(long position) throws IOException {
    if (skimAt(position, 0) instanceof Skimmed last) {
      size = position + HEAD_BYTES + last.length;
      file.setLength(size);
    }
  }

  void sync() throws IOException {
    if (!isSynced) {
      file.getFD().sync();
      isSynced = true;
    }
  }

  /** Removes every record. */
  void clear() throws IOException {
    isSynced = false;
    file.setLength(START);
    size = START;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Finds a user of the file through a hard link. The byte that is locked is never read. */
  private boolean tryLock() throws IOException {
    try {
      return file.getChannel().tryLock(Long.MAX_VALUE - 1, 1, false) != null;
    } catch (OverlappingFileLockException inThisProcess) {
      return false;
    }
  }

  /** The record that starts here, or null. Leaves the file after what it has read. */
  private @Nullable Skimmed skimAt(long position, int startBytes) throws IOException {
    long room = size - position - HEAD_BYTES;
    if (room < 0) {
      return null;
    }
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES + (int) Math.min(startBytes, room));
    file.seek(position);
    file.readFully(head.array());
    int length = head.getInt();
    if (length != ~head.getInt() || length < 0 || length > room) {
      return null;
    }
    byte[] start = Arrays.copyOfRange(head.array(), HEAD_BYTES, head.capacity());
    return new Skimmed(position, length, head.getInt(), start);
  }

  private static int checksum(byte[] start, byte[] rest) {
    CRC32C crc = new CRC32C();
    crc.update(start);
    crc.update(rest);
    return (int) crc.getValue();
  }
}
