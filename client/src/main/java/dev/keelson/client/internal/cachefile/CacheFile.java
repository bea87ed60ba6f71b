package dev.keelson.client.internal.cachefile;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ChangedIndexes;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.client.internal.session.Session;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cache between runs. Every few seconds a {@link Save} is appended, and the file is
 * compacted when it is mostly garbage, and emptied when its history is void. Each page carries its
 * own verified number, so any subset of the records is a valid cache and damage only costs a
 * refetch (I6). The last record names the history, which the next session checks (I10).
 *
 * <p>A large file is loaded in the background, and a page that is needed sooner by whoever needs
 * it.
 */
public final class CacheFile {
  private static final System.Logger LOG = System.getLogger(CacheFile.class.getName());
  private static final long PERIOD_NANOS = 2_000_000_000;
  private static final long LONGEST_PERIOD_NANOS = 30_000_000_000L;
  private static final int ROUNDS_A_FORCED_SAVE = 15;

  /** Each save lists every page, so a cache of very many is saved less often. */
  private static final long NANOS_A_PAGE = 50_000;

  /** Loading this much takes about as long as connecting. */
  private static final long AT_ONCE_BYTES = 32 << 20;

  /** Closing a second channel on a lock file would release this process's lock on it. */
  private static final Set<Path> IN_USE = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final Session session;
  private final FileChannel lock;
  private final PageLog log;

  /** Guards the file and all below. The client's lock is taken inside it. */
  private final ClientLock fileLock = new ClientLock();

  /** The cache whose history the file holds. */
  private Cache saving;

  private boolean hadPages;
  private boolean loadedAtOnce;
  private volatile boolean holdsWholePicture;
  private volatile long periodNanos = PERIOD_NANOS;
  private int rounds;
  private int roundsSinceSave;
  private boolean closed;

  private CacheFile(Path path, Session session, FileChannel lock) throws IOException {
    this.path = path;
    this.session = session;
    this.lock = lock;
    this.saving = session.cache();
    this.log = new PageLog(path, saving.budget);
  }

  /** Fills the cache of a session that has not started, and goes on saving it. */
  public static CacheFile open(Path given, Session session) {
    try {
      Path absolute = given.toAbsolutePath();
      Path folder = Files.createDirectories(Objects.requireNonNull(absolute.getParent()));
      Path path = realPath(folder.toRealPath().resolve(absolute.getFileName()));
      // A lock file shows that this was a cache file, however damaged it is now.
      if (Files.isDirectory(path)
          || (!Files.exists(sibling(path, ".lock")) && RecordFile.isForeign(path))) {
        throw new KeelsonException(given + " is not a cache file. Choose another path.");
      }
      if (!IN_USE.add(path)) {
        throw inUse(path);
      }
      try {
        return lockAndLoad(path, session);
      } catch (IOException | RuntimeException | Error e) {
        IN_USE.remove(path);
        throw e;
      }
    } catch (IOException e) {
      throw new KeelsonException("Cannot use the cache file " + given + ": " + e, e);
    }
  }

  public boolean hadPages() {
    return hadPages;
  }

  public boolean wasLoadedAtOnce() {
    return loadedAtOnce;
  }

  /** Saves what has changed and lets go of the file. */
  public void close() {
    try (var held = fileLock.acquire()) {
      if (!closed) {
        closed = true;
        saveAndRelease();
      }
    }
  }

  private void saveAndRelease() {
    try (lock;
        log) {
      save(true);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot close the cache file " + path, e);
    } finally {
      IN_USE.remove(path);
    }
  }

  private static CacheFile lockAndLoad(Path path, Session session) throws IOException {
    Path lockPath = sibling(path, ".lock");
    RecordFile.createPrivate(lockPath);
    FileChannel lock = FileChannel.open(lockPath, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw inUse(path);
      }
      CacheFile opened = new CacheFile(path, session, lock);
      try {
        opened.load();
      } catch (RuntimeException | Error e) {
        opened.abandon();
        throw e;
      }
      return opened;
    } catch (IOException | RuntimeException | Error e) {
      lock.close();
      throw e;
    }
  }

  private void abandon() throws IOException {
    try (var held = fileLock.acquire()) {
      closed = true;
      log.close();
    }
  }

  /** Where symbolic links lead, so that a file has one lock. Its last link may lead to nothing. */
  private static Path realPath(Path path) throws IOException {
    if (Files.isSymbolicLink(path)) {
      Files.newByteChannel(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    }
    return Files.exists(path) ? path.toRealPath() : path;
  }

  private static KeelsonException inUse(Path path) {
    return new KeelsonException(
        "Another client is using the cache file " + path + ". Give each client its own.");
  }

  private static Path sibling(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  private void load() {
    saving.picture.keepFrom(log.picture());
    saving.picture.onOwnCommit(log.floor());
    for (SavedPages.Branch branch : log.branches()) {
      List<Long> children = Arrays.stream(branch.children()).boxed().toList();
      saving.picture.indexes.compareLater(
          new ChangedIndexes.Before(branch.id(), children, branch.until()));
    }
    PageLog.Stamp stamp = log.stamp();
    saving.moveTo(stamp.identity(), stamp.epoch(), stamp.through());
    long[] ids = log.pageIds();
    Cache cache = saving;
    cache.unloaded.begin(ids, id -> loadPage(cache, id));
    hadPages = ids.length > 0;
    loadedAtOnce = Math.min(log.pageBytes(), cache.budgetBytes()) <= AT_ONCE_BYTES;
    if (loadedAtOnce) {
      loadAll(cache, ids);
    } else {
      schedule(() -> loadAll(cache, ids));
    }
  }

  /** Loads pages while they fit, and then begins to save. */
  private void loadAll(Cache cache, long[] ids) {
    try {
      for (int i = 0; i < ids.length && loadPage(cache, ids[i]); i++) {}
    } finally {
      holdsWholePicture = session.callInOrder(() -> cache.picture.reaches(0));
      session.runInOrder(cache.unloaded::end);
      schedule(this::round);
    }
  }

  /** Tells whether to go on with others. A page that cannot be read only costs a refetch. */
  private boolean loadPage(Cache cache, long id) {
    if (!session.callInOrder(() -> cache.unloaded.contains(id))) {
      return !cache.isVoid();
    }
    SavedPages.Heads saved = null;
    boolean fits = true;
    try (var held = fileLock.acquire()) {
      if (closed) {
        return false;
      }
      long bytes = log.bytesOf(id);
      fits = session.callInOrder(() -> cache.hasRoomForSaved(bytes));
      saved = fits ? log.read(id) : null;
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot read the cache file " + path, e);
    }
    SavedPages.Heads read = saved;
    session.runInOrder(() -> restore(cache, id, read));
    return fits;
  }

  private static void restore(Cache cache, long id, SavedPages.@Nullable Heads saved) {
    if (cache.unloaded.take(id) && saved != null) {
      cache.restore(id, saved.verified(), saved.known(), saved.lost(), saved.versions());
      cache.trim();
    }
  }

  private void schedule(Runnable task) {
    session.platform.schedule(
        periodNanos, () -> session.platform.startPreemptible("keelson-cache-file", task));
  }

  private void round() {
    try (var held = fileLock.acquire()) {
      if (!closed) {
        try {
          roundsSinceSave++;
          save(++rounds % ROUNDS_A_FORCED_SAVE == 0);
        } finally {
          schedule(this::round);
        }
      }
    }
  }

  /** A cache that cannot be saved is no reason to stop working. */
  private void save(boolean forced) {
    Cache cache = session.cache();
    try {
      if (cache != saving) {
        log.clear();
        saving = cache;
        holdsWholePicture = false;
      }
      if (session.<@Nullable Save>callInOrder(() -> beginSave(cache, forced))
          instanceof Save save) {
        try {
          write(save);
        } finally {
          session.runInOrder(save::end);
        }
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot save the cache file " + path, e);
    }
  }

  private @Nullable Save beginSave(Cache cache, boolean forced) {
    Save save = new Save(cache, log.picture());
    // A whole picture stays in the file for a while, if all that could replace it has gaps.
    boolean mayWait = (roundsSinceSave + 1) * periodNanos <= LONGEST_PERIOD_NANOS;
    boolean isDue =
        forced
            || (save.isWhole == holdsWholePicture
                ? !save.changed.isEmpty()
                : save.isWhole || !mayWait);
    if (cache.through() == 0 || !isDue) {
      return null;
    }
    save.begin();
    return save;
  }

  private void write(Save save) throws IOException {
    holdsWholePicture = false;
    save.dropped.forEach(log::forget);
    for (Page page : save.changed) {
      append(save, page);
    }
    SavedPages.Index index = save.index();
    log.appendCheckpoint(index, save.picture, save.floor, save.branches);
    holdsWholePicture = save.isWhole;
    roundsSinceSave = 0;
    periodNanos =
        Math.clamp(index.pages().length * NANOS_A_PAGE, PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    if (log.isMostlyGarbage()) {
      log.compact();
    }
  }

  private void append(Save save, Page page) throws IOException {
    SavedPages.Heads record =
        session.callInOrder(
            () -> {
              page.saved = true;
              return save.capture(page);
            });
    try {
      if (record.known() != 0) {
        log.append(record);
      }
    } catch (IOException | RuntimeException | Error e) {
      session.runInOrder(() -> page.saved = false);
      throw e;
    }
  }
}
