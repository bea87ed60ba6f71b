package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ChangedIndexes;
import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.ObjectSet;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the cache from its file. A large file, or the rest of one on a slow disk, is loaded in the
 * background, and a page that is needed sooner by whoever needs it.
 */
final class CacheLoader {
  private static final System.Logger LOG = System.getLogger(CacheFile.class.getName());

  /** Loading this much takes about as long as connecting. */
  private static final long AT_ONCE_BYTES = 32 << 20;

  private final Session session;
  private final Path path;
  private final PageLog log;
  private final ClientLock fileLock;
  private final BooleanSupplier isClosed;
  private final Consumer<Runnable> watched;
  private final Consumer<Boolean> onLoaded;

  private boolean hadPages;
  private boolean loadedAtOnce;

  /**
   * Reads nothing yet.
   *
   * @param isClosed is asked under the file's lock
   * @param watched runs a caller's reads, and throws if the disk hangs
   * @param onLoaded is told whether the cache has come to hold a whole picture
   */
  CacheLoader(
      Session session,
      Path path,
      PageLog log,
      ClientLock fileLock,
      BooleanSupplier isClosed,
      Consumer<Runnable> watched,
      Consumer<Boolean> onLoaded) {
    this.session = session;
    this.path = path;
    this.log = log;
    this.fileLock = fileLock;
    this.isClosed = isClosed;
    this.watched = watched;
    this.onLoaded = onLoaded;
  }

  /** Tells the cache where the last run stood. This comes before any page. */
  void restorePicture(Cache cache, OwnCommitNote ownCommit) {
    cache.picture.keepFrom(log.picture());
    cache.picture.onOwnCommit(log.earliestView());
    cache.picture.unsaved.onSaved(log.earliestView());
    long noted = ownCommit.numberIn(log.stamp().identity());
    if (noted > log.picture()
        && ownCommit.writtenAfter(log.earliestView()) instanceof ObjectSet written) {
      cache.picture.onLostCommits(noted, written);
    } else {
      cache.picture.onOwnCommit(noted);
    }
    for (SavedPages.Branch branch : log.branches()) {
      List<Long> children = Arrays.stream(branch.children()).boxed().toList();
      if (branch.id() == SavedPages.Branch.SURPLUS) {
        cache.picture.indexes.restoreSurplus(children);
      } else if (branch.id() == SavedPages.Branch.CANDIDATES) {
        children.forEach(cache.picture.indexes.candidates::add);
      } else {
        cache.picture.indexes.compareLater(
            new ChangedIndexes.Before(branch.id(), children, branch.until()));
      }
    }
    PageLog.Stamp stamp = log.stamp();
    cache.moveTo(stamp.identity(), stamp.epoch(), stamp.through());
  }

  /** Loads a small file until the deadline, and leaves the rest to {@link #loadRest}. */
  void begin(Cache cache, Deadline atOnce) {
    long[] ids = log.pageIds();
    cache.unloaded.begin(ids, some -> loadNow(session.cache(), some));
    hadPages = ids.length > 0;
    boolean isSmall = Math.min(log.pageBytes(), cache.budgetBytes()) <= AT_ONCE_BYTES;
    long[] rest = isSmall ? loadUntil(atOnce, cache, ids) : ids;
    loadedAtOnce = rest.length == 0;
    if (loadedAtOnce) {
      loadWhileFitting(cache, rest);
    }
  }

  boolean hadPages() {
    return hadPages;
  }

  boolean wasLoadedAtOnce() {
    return loadedAtOnce;
  }

  private void loadNow(Cache cache, long[] ids) {
    if (session.callInOrder(() -> Arrays.stream(ids).anyMatch(cache.unloaded::contains))) {
      watched.accept(() -> Arrays.stream(ids).forEach(id -> loadPage(cache, id)));
    }
  }

  void loadRest() {
    Cache cache = session.cache();
    if (cache.unloaded.isLoading()) {
      long[] ids;
      try (var held = fileLock.acquire()) {
        ids = log.pageIds();
      }
      loadWhileFitting(cache, ids);
    }
  }

  /** Returns the pages for which there was no time. */
  private long[] loadUntil(Deadline deadline, Cache cache, long[] ids) {
    for (int i = 0; i < ids.length; i++) {
      if (deadline.remainingNanos() <= 0) {
        return Arrays.copyOfRange(ids, i, ids.length);
      } else if (!loadPage(cache, ids[i])) {
        break;
      }
    }
    return new long[0];
  }

  private void loadWhileFitting(Cache cache, long[] ids) {
    try {
      for (int i = 0; i < ids.length && loadPage(cache, ids[i]); i++) {}
    } finally {
      onLoaded.accept(session.callInOrder(() -> cache.picture.reaches(0)));
      session.runInOrder(cache.unloaded::end);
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
      if (isClosed.getAsBoolean()) {
        return false;
      }
      long bytes = log.bytesOf(id);
      fits = session.callInOrder(() -> cache.store.savedPageFits(bytes));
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
      cache.store.trim();
    }
  }
}
