package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The number of a commit of the client's that the cache file could not take in time, in a small
 * file beside it. After a crash only this tells that the cache file lacks that commit.
 *
 * <p>It is overwritten in place, so a disk that fills up does not stop it. Not thread-safe.
 */
final class OwnCommitNote {
  private static final System.Logger LOG = System.getLogger(OwnCommitNote.class.getName());

  /** In place of a number: the commit is in another history than the one in the cache file. */
  static final long OTHER_HISTORY = Long.MAX_VALUE;

  /** "KEELOWN1". The database's identity and the number follow. */
  private static final long MAGIC = 0x4B45454C4F574E31L;

  private final Path path;
  private final ByteBuffer content = ByteBuffer.allocate(3 * Long.BYTES);
  private @Nullable RandomAccessFile file;
  private long identity;
  private long number;

  /** The client does without a note that it cannot open. Another program's file stays as it is. */
  OwnCommitNote(Path cacheFile) {
    path = cacheFile.resolveSibling(cacheFile.getFileName() + ".commit");
    try {
      RecordFile.createPrivate(path);
      read();
      file = new RandomAccessFile(path.toFile(), "rw");
      overwrite(file, identity, number);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot note this client's commits in " + path, e);
    }
  }

  /** The last commit that was noted for this database, or 0. */
  long numberIn(long database) {
    return database == identity ? number : 0;
  }

  boolean isOfOtherHistory() {
    return number == OTHER_HISTORY;
  }

  /** Tells whether the disk has it. */
  boolean write(long database, long commit) {
    identity = database;
    number = commit;
    try {
      if (file != null) {
        overwrite(file, database, commit);
        file.getFD().sync();
        Folders.sync(path.toAbsolutePath().resolveSibling("."));
        return true;
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot write " + path, e);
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

  private void overwrite(RandomAccessFile open, long database, long commit) throws IOException {
    open.seek(0);
    open.write(content.clear().putLong(MAGIC).putLong(database).putLong(commit).array());
  }

  private void read() throws IOException {
    if (Files.isRegularFile(path) && Files.size(path) == 0) {
      return;
    }
    boolean fits = Files.size(path) == content.capacity();
    if (!fits || content.put(Files.readAllBytes(path)).flip().getLong() != MAGIC) {
      throw new IOException("another file is in the way");
    }
    identity = content.getLong();
    number = content.getLong();
  }
}
