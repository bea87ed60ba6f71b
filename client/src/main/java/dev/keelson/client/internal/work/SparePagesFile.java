package dev.keelson.client.internal.work;

import dev.keelson.client.internal.cachefile.FileClaim;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * Keeps a client's {@link SparePages} beside its cache file. It records its own inode and creation
 * time, so a copy of it has no pages. It is overwritten in place, which keeps both.
 *
 * <p>It holds seven big-endian numbers of eight bytes: the magic, the inode, the creation time in
 * microseconds, the three of the range, and a CRC-32C of those six.
 */
final class SparePagesFile {
  /** "KEELIDS1". */
  private static final long MAGIC = 0x4B45454C49445331L;

  private static final int CHECKED_BYTES = 6 * Long.BYTES;
  private static final int BYTES = CHECKED_BYTES + Long.BYTES;

  final Path path;

  SparePagesFile(Path cacheFile, String area) {
    String suffix = area.isEmpty() ? ".ids" : ".keelson-ids-" + area;
    path = cacheFile.toAbsolutePath().resolveSibling(cacheFile.getFileName() + suffix);
  }

  /** None if the file is missing, damaged or a copy. */
  SparePages.Range read() throws IOException {
    if (!FileFacts.isRegularFile(path) || Files.size(path) != BYTES) {
      return SparePages.Range.NONE;
    }
    ByteBuffer content = ByteBuffer.allocate(BYTES);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.readFully(content.array());
    }
    content.position(3 * Long.BYTES);
    var range = new SparePages.Range(content.getLong(), content.getLong(), content.getLong());
    return content.rewind().equals(encode(range)) ? range : SparePages.Range.NONE;
  }

  /** The disk has it when this returns. Another program's file stays as it is. */
  void write(SparePages.Range range) throws IOException {
    boolean isNew = !FileFacts.exists(path);
    FileClaim.createPrivate(path);
    if (!FileFacts.isRegularFile(path)) {
      throw new IOException("it is not a regular file");
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      if (file.length() > 0 && (file.length() != BYTES || file.readLong() != MAGIC)) {
        throw new IOException("another file is in the way");
      }
      // Where Java knows no creation time it gives this one, which must then never change.
      FileTime modified = Files.getLastModifiedTime(path);
      file.seek(0);
      file.write(encode(range).array());
      Files.setLastModifiedTime(path, modified);
      file.getFD().sync();
    }
    if (isNew) {
      Folders.sync(Objects.requireNonNull(path.getParent()));
    }
  }

  private ByteBuffer encode(SparePages.Range range) throws IOException {
    FileTime created = Files.readAttributes(path, BasicFileAttributes.class).creationTime();
    ByteBuffer content = ByteBuffer.allocate(BYTES);
    content.putLong(MAGIC).putLong(inode()).putLong(created.to(TimeUnit.MICROSECONDS));
    content.putLong(range.database()).putLong(range.next()).putLong(range.end());
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), 0, CHECKED_BYTES);
    return content.putLong(checksum.getValue()).rewind();
  }

  /** Not the file's key, whose device number can change at a reboot. Windows has neither. */
  private long inode() throws IOException {
    return path.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? (Long) Files.getAttribute(path, "unix:ino")
        : 0;
  }
}
