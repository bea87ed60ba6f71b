package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import dev.keelson.protocol.ObjectSet;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The client's commits that the cache file could not take in time, in a small file beside it. After
 * a crash only this tells that the cache file lacks them.
 *
 * <p>It is overwritten in place, so a disk that fills up does not stop it. It grows for a long list
 * of objects, and does without that list if it cannot. Only {@link #sync} is thread-safe.
 */
final class OwnCommitNote {
  private static final System.Logger LOG = System.getLogger(OwnCommitNote.class.getName());

  /** In place of a number: the commit is in another history than the one in the cache file. */
  static final long OTHER_HISTORY = Long.MAX_VALUE;

  /**
   * Own commits in a database, up to the one with this number.
   *
   * @param written what those after the commit {@code after} wrote, or null if that is unknown
   */
  record Commits(long identity, long number, long after, @Nullable ObjectSet written) {}

  private static final Commits NONE = new Commits(0, 0, 0, null);

  /** The note always has room for this many pages. */
  private static final int RESERVED_PAGES = 1000;

  /** The magic, those three numbers, and a count of pages or -1. */
  private static final int HEAD_BYTES = 5 * Long.BYTES;

  /** "KEELOWN1". */
  private static final long MAGIC = 0x4B45454C4F574E31L;

  private final Path path;
  private volatile @Nullable RandomAccessFile file;
  private Commits noted;

  /**
   * The client does without a note that it cannot open. One that it cannot read may name any
   * commit. Another program's file stays as it is.
   */
  OwnCommitNote(Path cacheFile) {
    path = cacheFile.resolveSibling(cacheFile.getFileName() + ".commit");
    noted = new Commits(0, OTHER_HISTORY, 0, null);
    try {
      if (!read()) {
        throw new IOException("another file is in the way");
      }
      RecordFile.createPrivate(path);
      file = new RandomAccessFile(path.toFile(), "rw");
      overwrite(file);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot note this client's commits in " + path, e);
    }
  }

  /** The last commit that was noted for this database, or 0. */
  long numberIn(long database) {
    return database == noted.identity ? noted.number : 0;
  }

  /** All that the noted commits after this one wrote, or null if that is unknown. */
  @Nullable ObjectSet writtenAfter(long commit) {
    return noted.after <= commit ? noted.written : null;
  }

  boolean isOfOtherHistory() {
    return noted.number == OTHER_HISTORY;
  }

  /** Tells whether the operating system has it. */
  boolean write(Commits commits) {
    return tryToWrite(commits)
        || tryToWrite(new Commits(commits.identity, commits.number, commits.after, null));
  }

  private boolean tryToWrite(Commits commits) {
    noted = commits;
    try {
      if (file instanceof RandomAccessFile open) {
        overwrite(open);
        return true;
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot write " + path, e);
    }
    return false;
  }

  /** Tells whether the disk has what was written. */
  boolean sync() {
    try {
      if (file instanceof RandomAccessFile open) {
        open.getFD().sync();
        Folders.sync(path.toAbsolutePath().resolveSibling("."));
        return true;
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot sync " + path, e);
    }
    return false;
  }

  /** Deletes the note, unless the cache file still lacks its commit. */
  void close(boolean isNeeded) {
    try {
      if (file instanceof RandomAccessFile open) {
        file = null;
        open.close();
        if (!isNeeded) {
          Files.deleteIfExists(path);
        }
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot close " + path, e);
    }
  }

  private void overwrite(RandomAccessFile open) throws IOException {
    ObjectSet written = noted.written;
    int count = written == null ? -1 : written.pageCount();
    ByteBuffer content = ByteBuffer.allocate(checksumAt(count) + Long.BYTES).putLong(MAGIC);
    content.putLong(noted.identity).putLong(noted.number).putLong(noted.after).putLong(count);
    for (int i = 0; written != null && i < written.pageCount(); i++) {
      content.putLong(written.page(i)).putLong(written.mask(i));
    }
    open.seek(0);
    open.write(content.putLong(checksumAt(count), checksum(content, count)).array());
  }

  /** Each page and its mask follow the head, and then the checksum. */
  private static int checksumAt(int pages) {
    return HEAD_BYTES + 2 * Long.BYTES * Math.max(pages, RESERVED_PAGES);
  }

  private static long checksum(ByteBuffer content, int pages) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(0, checksumAt(pages)));
    return checksum.getValue();
  }

  /** A write that was torn or cut short leaves the numbers, which lie in the first sector. */
  private static @Nullable ObjectSet readWritten(ByteBuffer content) {
    long count = content.getLong();
    if (count < 0
        || count > content.capacity() / (2 * Long.BYTES)
        || content.capacity() < checksumAt((int) count) + Long.BYTES
        || content.getLong(checksumAt((int) count)) != checksum(content, (int) count)) {
      return null;
    }
    PageMasks written = new PageMasks();
    for (long left = count; left > 0; left--) {
      written.addAt(written.indexOf(content.getLong()), content.getLong());
    }
    return written.toSet();
  }

  /** Tells whether the name is free or the note's. */
  private boolean read() throws IOException {
    boolean isFree =
        !FileFacts.isTaken(path) || (FileFacts.isRegularFile(path) && Files.size(path) == 0);
    if (isFree
        || !FileFacts.isRegularFile(path)
        || Files.size(path) < HEAD_BYTES
        || !startsWithMagic()) {
      noted = NONE;
      return isFree;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path)).position(Long.BYTES);
    noted =
        new Commits(content.getLong(), content.getLong(), content.getLong(), readWritten(content));
    return true;
  }

  private boolean startsWithMagic() throws IOException {
    try (RandomAccessFile found = new RandomAccessFile(path.toFile(), "r")) {
      return found.readLong() == MAGIC;
    }
  }
}
