package dev.keelson.client.internal.cachefile;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.ChangedIndexes;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cache between runs. Every few seconds a {@link Save} is appended, and the file is
 * compacted when it is mostly garbage, and emptied when its history is void. Each page carries its
 * own verified number, so any subset of the records is a valid cache and damage only costs a
 * refetch (I6). The last record names the history, which the next session checks (I10).
 *
 * <p>A large file is loaded in the background, and a page that is needed sooner by whoever needs
 * it. A client that is told of its revocation erases the file, and saves no more.
 */
public final class CacheFile implements Session.Participant {
  private static final System.Logger LOG = System.getLogger(CacheFile.class.getName());
  private static final String THREAD = "keelson-cache-file";
  private static final long PERIOD_NANOS = 2_000_000_000;
  private static final long LONGEST_PERIOD_NANOS = 30_000_000_000L;
  private static final int ROUNDS_A_FORCED_SAVE = 15;

  /** Each save lists every page, so a cache of very many is saved less often. */
  private static final long NANOS_A_PAGE = 50_000;

  /** Loading this much takes about as long as connecting. */
  private static final long AT_ONCE_BYTES = 32 << 20;

  private final Path path;
  private final Session session;
  private final FileClaim claim;
  private final PageLog log;
  private final OwnCommitNote ownCommit;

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
  private int clearingsSeen;

  /** The last of the client's own commits that the file's last checkpoint covers. */
  private long savedEarliestView;

  private boolean isFailing;
  private volatile boolean revoked;
  private boolean closed;

  private CacheFile(FileClaim claim, Session session) throws IOException {
    this.path = claim.path;
    this.session = session;
    this.claim = claim;
    this.saving = session.cache();
    this.log = new PageLog(path, saving.budget);
    this.savedEarliestView = log.earliestView();
    this.ownCommit = new OwnCommitNote(path);
  }

  /** Fills the cache of a session that has not started, and goes on saving it. */
  public static CacheFile open(Path given, Session session) {
    try {
      FileClaim claim = FileClaim.take(given);
      try {
        return load(claim, session);
      } catch (IOException | RuntimeException | Error e) {
        claim.close();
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

  /** The session may have replaced its cache. */
  @Override
  public void onOpened() {
    Cache cache = session.cache();
    cache.picture.reportOwnCommitsTo(number -> ownCommit.write(cache.identity(), number));
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.Revoked notice
        && notice.concerns(session.cache().identity())
        && !revoked) {
      revoked = true;
      session.platform.schedule(0, () -> session.platform.startPreemptible(THREAD, this::erase));
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }

  /** Saves what has changed and lets go of the file. Throws if that save fails. */
  public void close() {
    try (var held = fileLock.acquire()) {
      if (!closed) {
        closed = true;
        try (claim;
            log) {
          if (revoked) {
            log.erase();
          } else {
            saveLast();
          }
        } finally {
          closeNote();
        }
      }
    } catch (IOException e) {
      String verb = revoked ? "erase" : "close";
      throw new KeelsonException("Cannot " + verb + " the cache file " + path + ": " + e, e);
    }
  }

  private void closeNote() {
    long database = log.stamp().identity();
    session.runInOrder(
        () -> ownCommit.close(!revoked && ownCommit.numberIn(database) > savedEarliestView));
  }

  private void erase() {
    try {
      close();
    } catch (KeelsonException e) {
      LOG.log(Level.WARNING, e.getMessage(), e);
    }
  }

  /** A file that lacks a commit of this client's must go, or the next run would hide that. */
  private void saveLast() {
    try {
      save(true);
    } catch (IOException | MalformedException e) {
      session.counters.onFailedCacheSave();
      String message = "Cannot save the cache file " + path + ": " + e + ". No commit is lost.";
      if (session.callInOrder(() -> session.cache().picture.earliestView()) > savedEarliestView) {
        try {
          log.erase();
          message += " The file lacked this client's commits, so it was erased.";
        } catch (IOException stuck) {
          e.addSuppressed(stuck);
          message += " The file lacks this client's commits. Delete it before working offline.";
        }
      }
      throw new KeelsonException(message, e);
    }
  }

  private static CacheFile load(FileClaim claim, Session session) throws IOException {
    CacheFile opened = new CacheFile(claim, session);
    try {
      opened.load();
    } catch (RuntimeException | Error e) {
      opened.abandon();
      throw e;
    }
    session.addParticipant(opened);
    return opened;
  }

  private void abandon() throws IOException {
    try (var held = fileLock.acquire()) {
      closed = true;
      closeNote();
      log.close();
    }
  }

  private void load() {
    saving.picture.keepFrom(log.picture());
    saving.picture.onOwnCommit(
        Math.max(log.earliestView(), ownCommit.numberIn(log.stamp().identity())));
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
      fits = session.callInOrder(() -> cache.savedPageFits(bytes));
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
    session.platform.schedule(periodNanos, () -> session.platform.startPreemptible(THREAD, task));
  }

  /** A cache that cannot be saved is no reason to stop working. */
  private void round() {
    try (var held = fileLock.acquire()) {
      if (closed) {
        return;
      }
      try {
        roundsSinceSave++;
        save(++rounds % ROUNDS_A_FORCED_SAVE == 0 || isFailing);
        isFailing = false;
      } catch (IOException | MalformedException e) {
        session.counters.onFailedCacheSave();
        LOG.log(isFailing ? Level.DEBUG : Level.WARNING, "Cannot save the cache file " + path, e);
        isFailing = true;
      } finally {
        schedule(this::round);
      }
    }
  }

  private void save(boolean forced) throws IOException {
    Cache cache = session.cache();
    log.reopen();
    if (cache != saving) {
      log.clear();
      saving = cache;
      session.runInOrder(() -> ownCommit.write(cache.identity(), cache.picture.earliestView()));
    }
    if (clearingsSeen != log.clearings()) {
      session.runInOrder(() -> cache.pages().forEach(page -> page.saved = false));
      clearingsSeen = log.clearings();
      holdsWholePicture = false;
      savedEarliestView = 0;
    }
    if (session.<@Nullable Save>callInOrder(() -> beginSave(cache, forced)) instanceof Save save) {
      try {
        write(save);
      } finally {
        session.runInOrder(save::end);
      }
      compactIfDue();
    }
  }

  /** The save is complete without it. */
  private void compactIfDue() {
    try {
      if (log.isMostlyGarbage()) {
        log.compact();
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot compact the cache file " + path, e);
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
    log.appendCheckpoint(index, save.picture, save.earliestView, save.branches);
    holdsWholePicture = save.isWhole;
    savedEarliestView = save.earliestView;
    roundsSinceSave = 0;
    periodNanos =
        Math.clamp(index.pages().length * NANOS_A_PAGE, PERIOD_NANOS, LONGEST_PERIOD_NANOS);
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
