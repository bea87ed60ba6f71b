package dev.keelson.client.internal.cachefile;

import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/**
 * One client's exclusive use of a file's name. It locks a file beside it, since compaction replaces
 * the file itself. That lock file holds a {@link LockNote}, and is never deleted.
 */
public final class FileClaim implements AutoCloseable {
  /**
   * Closing any channel of a file releases all of the process's locks on it. So a process must know
   * its own claims without opening the file, also those of another class loader's copy of this
   * class. System properties are the one table that those share.
   */
  private static final String PROPERTY_PREFIX = "dev.keelson.claimed:";

  /** Refuses a file before anything is put beside it. */
  public interface Check {
    void accept(Path path) throws IOException;
  }

  /** The file, with symbolic links resolved. */
  public final Path path;

  private final RandomAccessFile lock;
  private final LockNote note;

  private FileClaim(Path path, RandomAccessFile lock, LockNote note) {
    this.path = path;
    this.lock = lock;
    this.note = note;
  }

  /** Refuses a file that is in use, or is not a cache file. */
  static FileClaim take(Path given) throws IOException {
    return take(given, "cache file", RecordFile::checkOurs);
  }

  /** Refuses a file that is in use. Its kind is for the message. */
  public static FileClaim take(Path given, String kind, Check check) throws IOException {
    Path path = realPath(given);
    if (System.getProperties().putIfAbsent(PROPERTY_PREFIX + path, "true") != null) {
      throw inUse(path, kind);
    }
    try {
      check.accept(path);
      return lock(path, kind);
    } catch (IOException | RuntimeException | Error e) {
      System.clearProperty(PROPERTY_PREFIX + path);
      throw e;
    }
  }

  /** Makes a file that only its owner can read, unless the name is taken. */
  public static void createPrivate(Path path) throws IOException {
    RecordFile.createPrivate(path);
  }

  /** Whether a client has ever had its cache file here. */
  static boolean wasEverTaken(Path path) throws IOException {
    return FileFacts.exists(lockFileOf(path));
  }

  @Override
  public void close() throws IOException {
    try {
      note.erase();
      lock.close();
    } finally {
      System.clearProperty(PROPERTY_PREFIX + path);
    }
  }

  private static FileClaim lock(Path path, String kind) throws IOException {
    Path lockFile = lockFileOf(path);
    RecordFile.createPrivate(lockFile);
    if (!FileFacts.isRegularFile(lockFile)) {
      throw new IOException(lockFile + " is in the way of its lock file. Choose another path.");
    }
    RandomAccessFile lock = new RandomAccessFile(lockFile.toFile(), "rw");
    try {
      LockNote note = lock.getChannel().tryLock() == null ? null : new LockNote(lock, path);
      if (note == null || note.namesAnotherLiveProcess()) {
        throw inUse(path, kind);
      }
      note.sign();
      return new FileClaim(path, lock, note);
    } catch (OverlappingFileLockException e) {
      lock.close();
      throw inUse(path, kind);
    } catch (IOException | RuntimeException | Error e) {
      lock.close();
      throw e;
    }
  }

  /** Where symbolic links lead, so that a file has one lock. Its last link may lead to nothing. */
  private static Path realPath(Path given) throws IOException {
    Path absolute = given.toAbsolutePath();
    Path folder = Files.createDirectories(Objects.requireNonNull(absolute.getParent()));
    Path path = folder.toRealPath().resolve(absolute.getFileName());
    if (FileFacts.isSymbolicLink(path) && !FileFacts.exists(path)) {
      Files.newByteChannel(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    }
    return FileFacts.exists(path) ? path.toRealPath() : path;
  }

  private static Path lockFileOf(Path path) {
    return path.resolveSibling(path.getFileName() + ".lock");
  }

  private static KeelsonException inUse(Path path, String kind) {
    return new KeelsonException(
        "Another client is using the " + kind + " " + path + ". Give each client its own.");
  }
}
