package dev.keelson.client.internal.cachefile;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cache between runs. Changed pages are appended every few seconds, and the file is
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
  private static final int ROUNDS_AN_INDEX = 15;

  /** Up to this many pages, an index is cheap enough to follow every change. */
  private static final int SMALL_INDEX_PAGES = 4096;

  /** Loading this much takes about as long as connecting. */
  private static final long AT_ONCE_BYTES = 32 << 20;

  private static final long RECORD_BYTES = 2L * Limits.OBJECT_BYTES;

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
  private int rounds;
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
      } catch (IOException | RuntimeException e) {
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
      opened.load();
      return opened;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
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

  private void load() throws IOException {
    saving.followAllPages();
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
    try (var held = fileLock.acquire()) {
      if (closed) {
        return false;
      }
      saved = log.read(id);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot read the cache file " + path, e);
    }
    SavedPages.Heads read = saved;
    return session.callInOrder(() -> restore(cache, id, read));
  }

  private static boolean restore(Cache cache, long id, SavedPages.@Nullable Heads saved) {
    if (!cache.unloaded.take(id) || saved == null) {
      return true;
    }
    long bytes = saved.versions().stream().mapToLong(version -> version.bytes().length).sum();
    if (!cache.hasRoomForSaved(bytes)) {
      return false;
    }
    cache.restore(id, saved.verified(), saved.known(), saved.lost(), saved.versions());
    cache.trim();
    return true;
  }

  private void schedule(Runnable task) {
    session.platform.schedule(
        PERIOD_NANOS, () -> session.platform.startPreemptible("keelson-cache-file", task));
  }

  private void round() {
    try (var held = fileLock.acquire()) {
      if (!closed) {
        try {
          save(++rounds % ROUNDS_AN_INDEX == 0);
        } finally {
          schedule(this::round);
        }
      }
    }
  }

  /** A cache that cannot be saved is no reason to stop working. */
  private void save(boolean indexDue) {
    Cache cache = session.cache();
    List<Page> pages = session.callInOrder(cache::pages);
    boolean small = pages.size() <= SMALL_INDEX_PAGES;
    session.runInOrder(() -> pages.removeIf(page -> page.saved));
    boolean withIndex = indexDue || (small && !pages.isEmpty());
    try {
      if (cache != saving) {
        log.clear();
        saving = cache;
      }
      for (Page page : pages) {
        append(cache, page);
      }
      if (cache.through() > 0 && (withIndex || log.isMostlyGarbage())) {
        log.appendIndex(index(cache));
        if (log.isMostlyGarbage()) {
          log.compact();
        }
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot save the cache file " + path, e);
    }
  }

  private void append(Cache cache, Page page) throws IOException {
    SavedPages.Heads record =
        session.callInOrder(
            () -> {
              page.saved = true;
              return capture(cache, page);
            });
    try {
      if (record.known() != 0) { // Or else it has been evicted meanwhile.
        log.append(record);
      }
    } catch (IOException e) {
      session.runInOrder(() -> page.saved = false);
      throw e;
    }
  }

  private static SavedPages.Heads capture(Cache cache, Page page) {
    List<Version> versions = new ArrayList<>();
    long bytes = 0;
    for (long rest = page.known(); rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      Copy head = page.head(slot);
      long id = Ids.of(page.id, slot);
      if (head.isLarge() && bytes + head.weight() > RECORD_BYTES) {
        versions.add(Version.withheld(id, head.number()));
      } else if (head.number() != 0) {
        versions.add(head.toVersion(id));
        bytes += head.weight();
      }
    }
    long verified = Math.min(page.verified(), cache.through());
    var stamp = new PageLog.Stamp(cache.identity(), cache.epoch(), cache.through());
    return SavedPages.of(stamp, page.id, verified, page.known(), page.lostSlots(), versions);
  }

  private static long fingerprint(Page page) {
    long newest = page.known() == Ids.ALL_SLOTS ? page.newest() : 0;
    for (long rest = newest == 0 ? page.known() : 0; rest != 0; rest &= rest - 1) {
      newest = Math.max(newest, page.number(Long.numberOfTrailingZeros(rest)));
    }
    return SavedPages.fingerprint(page.known(), newest);
  }

  private SavedPages.Index index(Cache cache) {
    return session.callInOrder(
        () -> {
          List<Page> pages = cache.byRecency();
          return new SavedPages.Index(
              cache.identity(),
              cache.epoch(),
              cache.through(),
              pages.stream().mapToLong(page -> page.id).toArray(),
              pages.stream().mapToLong(CacheFile::fingerprint).toArray(),
              pages.stream()
                  .mapToLong(page -> Math.min(page.verified(), cache.through()))
                  .toArray());
        });
  }
}
