package dev.keelson.client.internal;

import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the cache between runs. Changed pages are appended every few seconds, and the file is
 * written afresh when it is mostly garbage or its history is void. Each page carries its own
 * verified number, so any subset of the records is a valid cache and damage only costs a refetch
 * (I6). The last record names the history, which the next session checks (I10).
 */
final class CacheFile {
  static final Codec<SavedPages> CODEC = Codec.of(SavedPages.class);

  private static final System.Logger LOG = System.getLogger(CacheFile.class.getName());
  private static final long PERIOD_NANOS = 2_000_000_000;
  private static final int ROUNDS_AN_INDEX = 15;
  private static final long SLACK_BYTES = 16 << 20;
  private static final long RECORD_BYTES = 2L * Limits.OBJECT_BYTES;

  /** Closing a second channel on a lock file would release this process's lock on it. */
  private static final Set<Path> IN_USE = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final Session session;
  private final FileChannel lock;
  private RecordFile file;

  /** The cache whose history the file holds. */
  private Cache saving;

  private int rounds;
  private boolean closed;

  private CacheFile(Path path, Session session, FileChannel lock) throws IOException {
    this.path = path;
    this.session = session;
    this.lock = lock;
    this.file = new RecordFile(path);
    this.saving = session.cache();
  }

  /** Fills the cache of a session that has not started, and goes on saving it. */
  static CacheFile open(Path given, Session session) {
    try {
      Path absolute = given.toAbsolutePath();
      Path folder = Files.createDirectories(Objects.requireNonNull(absolute.getParent()));
      Path path = folder.toRealPath().resolve(absolute.getFileName());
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

  /** Saves what has changed and lets go of the file. */
  synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (lock) {
      save(true);
      file.close();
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
      opened.scheduleRound();
      return opened;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static KeelsonException inUse(Path path) {
    return new KeelsonException(
        "Another client is using the cache file " + path + ". Give each client its own.");
  }

  private static Path sibling(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }

  /** Where a page's last record lies, and what is known of it. */
  private record Located(long position, long newest, long verified) {}

  private void load() throws IOException {
    LinkedHashMap<Long, Located> byRecency = new LinkedHashMap<>();
    file.replay((record, position) -> replay(CODEC.decode(record), position, byRecency));
    for (Located located : byRecency.values()) {
      byte[] record = file.read(located.position);
      if (record != null && CODEC.decode(record) instanceof SavedPages.One one) {
        if (saving.bytes() + record.length > saving.budgetBytes()) {
          break;
        }
        saving.restore(one.page(), located.verified, one.versions());
      }
    }
    saving.trim();
  }

  private void replay(SavedPages record, long position, SequencedMap<Long, Located> byRecency) {
    saving.moveTo(record.identity(), record.epoch(), record.through());
    switch (record) {
      case SavedPages.One one -> {
        long newest = one.versions().stream().mapToLong(Version::number).max().orElse(0);
        byRecency.putFirst(one.page(), new Located(position, newest, one.verified()));
      }
      case SavedPages.Index index -> {
        for (int i = index.pages().length - 1; i >= 0; i--) {
          Located old = byRecency.get(index.pages()[i]);
          if (old != null && old.newest == index.newest()[i]) {
            long verified = Math.max(old.verified, index.verified()[i]);
            byRecency.putFirst(index.pages()[i], new Located(old.position, old.newest, verified));
          }
        }
      }
    }
  }

  private void scheduleRound() {
    session.platform.schedule(
        PERIOD_NANOS, () -> session.platform.start("keelson-cache-file", this::round));
  }

  private synchronized void round() {
    if (!closed) {
      save(++rounds % ROUNDS_AN_INDEX == 0);
      scheduleRound();
    }
  }

  /** A cache that cannot be saved is no reason to stop working. */
  private void save(boolean withIndex) {
    Cache cache;
    List<Page> pages;
    boolean afresh;
    try (var _ = session.lock()) {
      cache = session.cache();
      afresh = cache != saving || file.size() > 2 * cache.bytes() + SLACK_BYTES;
      pages = cache.pages();
      pages.removeIf(page -> page.saved && !afresh);
    }
    try {
      if (afresh) {
        rewrite(cache, pages);
      } else {
        append(file, cache, pages);
      }
      if ((withIndex || afresh) && cache.through() > 0) {
        file.append(CODEC.encode(index(cache)));
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot save the cache file " + path, e);
    }
  }

  private void rewrite(Cache cache, List<Page> pages) throws IOException {
    Path draft = sibling(path, ".new");
    Files.deleteIfExists(draft);
    RecordFile fresh = new RecordFile(draft);
    try {
      append(fresh, cache, pages);
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      fresh.close();
      Files.deleteIfExists(draft);
      throw e;
    }
    RecordFile old = file;
    file = fresh;
    saving = cache;
    old.close();
  }

  private void append(RecordFile to, Cache cache, List<Page> pages) throws IOException {
    for (Page page : pages) {
      SavedPages record;
      try (var _ = session.lock()) {
        page.saved = true;
        record = capture(cache, page);
      }
      to.append(CODEC.encode(record));
    }
  }

  private static SavedPages capture(Cache cache, Page page) {
    List<Version> versions = new ArrayList<>();
    long bytes = 0;
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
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
    return new SavedPages.One(
        cache.identity(), cache.epoch(), cache.through(), page.id, verified, versions);
  }

  private SavedPages index(Cache cache) {
    try (var _ = session.lock()) {
      List<Page> pages = cache.byRecency();
      return new SavedPages.Index(
          cache.identity(),
          cache.epoch(),
          cache.through(),
          pages.stream().mapToLong(page -> page.id).toArray(),
          pages.stream().mapToLong(Page::newest).toArray(),
          pages.stream().mapToLong(page -> Math.min(page.verified(), cache.through())).toArray());
    }
  }
}
