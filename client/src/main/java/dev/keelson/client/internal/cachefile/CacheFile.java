package dev.keelson.client.internal.cachefile;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.UnsavedWrites;
import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the cache between runs. Every few seconds a {@link Save} is appended, and the file is
 * compacted when it is mostly garbage, and emptied when its history is void. Each page carries its
 * own verified number, so any subset of the records is a valid cache and damage only costs a
 * refetch (I6). The last record names the history, which the next session checks (I10).
 *
 * <p>A commit or an edit {@linkplain #awaitSaved waits} for a save of its own, which is incremental
 * and synced. If that is late or fails, the {@link OwnCommitNote} keeps the next run from hiding
 * the commit. If the note fails too, the file is erased. The first calls in another history wait in
 * the same way.
 *
 * <p>{@link CacheLoader} reads it. A client that is told of its revocation erases the file, and
 * saves no more.
 */
public final class CacheFile implements Session.Participant {
  private static final System.Logger LOG = System.getLogger(CacheFile.class.getName());
  private static final String THREAD = "keelson-cache-file";
  private static final long PERIOD_NANOS = 2_000_000_000;
  private static final long LONGEST_PERIOD_NANOS = 30_000_000_000L;
  private static final int ROUNDS_A_FORCED_SAVE = 15;

  /** A periodic save lists every page, so a cache of very many is saved less often. */
  private static final long NANOS_A_PAGE = 50_000;

  private static final long SAVE_PATIENCE_NANOS = 1_000_000_000;
  private static final long NOTE_PATIENCE_NANOS = 4_500_000_000L;
  private static final long UNSYNCED_PATIENCE_NANOS = 500_000_000;

  /** A commit that is confirmed at its deadline still gives each of those writes this long. */
  private static final long LEAST_WAIT_NANOS = 100_000_000;

  private enum Occasion {
    PERIODIC,
    FORCED,
    OWN_WORK
  }

  private final Path path;
  private final Session session;
  private final FileClaim claim;
  private final PageLog log;
  private final OwnCommitNote ownCommit;
  private final AreasFile areas;
  private final DiskTask ownWorkSaver;
  private final DiskTask noteWriter;

  /** While syncs hang, what is only written still outlasts the program. */
  private final DiskTask unsyncedNoteWriter;

  private final ErasureMark erasure;
  private final DiskTask marker;

  /** Whether the disk refused the last of those writes, and for a synced note the erasure too. */
  private volatile boolean wasNoteRefused;

  private volatile boolean wasUnsyncedNoteRefused;

  private final CacheLoader loader;
  private final DiskTask loading;
  private final RecurringTask upkeep;
  private final DiskWatchdog watchdog;

  /** Guards the note. It is taken inside the file's lock, and the client's lock inside it. */
  private final ClientLock noteLock = new ClientLock();

  /** Guards the file and all below. The client's lock is taken inside it. */
  private final ClientLock fileLock = new ClientLock();

  /** The cache whose history the file holds. */
  private volatile Cache saving;

  private volatile boolean holdsWholePicture;
  private volatile long periodNanos = PERIOD_NANOS;

  /** A save may be as old as this commit, at which the cache stood in the last round. */
  private long oldestToSave;

  private int rounds;
  private int roundsSinceSave;
  private int clearingsSeen;

  /** Those that the file has last been held against. */
  private Rights rightsSeen = Rights.FULL;

  /** Whether it has the bytes of pages that may no longer be read. */
  private boolean mustCompact;

  /** The last of the client's own commits that a synced save covers. */
  private volatile long savedEarliestView;

  private boolean wasLastSaveComplete;
  private boolean isFailing;
  private volatile boolean revoked;
  private boolean closed;

  private CacheFile(FileClaim claim, Session session, long timeoutNanos) throws IOException {
    this.path = claim.path;
    this.watchdog = new DiskWatchdog(session.platform, THREAD, path);
    this.session = session;
    this.claim = claim;
    this.saving = session.cache();
    this.log = new PageLog(path, saving.budget);
    this.savedEarliestView = log.earliestView();
    this.ownCommit = new OwnCommitNote(path);
    this.areas = new AreasFile(path);
    this.ownWorkSaver =
        new DiskTask(session.platform, THREAD, SAVE_PATIENCE_NANOS, this::saveOwnWork);
    this.noteWriter =
        new DiskTask(session.platform, THREAD, NOTE_PATIENCE_NANOS, this::noteOrErase);
    this.unsyncedNoteWriter =
        new DiskTask(
            session.platform,
            THREAD,
            UNSYNCED_PATIENCE_NANOS,
            () -> wasUnsyncedNoteRefused = !writeNote());
    this.erasure = new ErasureMark(path, this::lacksLastCommit);
    this.marker =
        new DiskTask(session.platform, THREAD, UNSYNCED_PATIENCE_NANOS, erasure::setIfNeeded);
    this.loader =
        new CacheLoader(
            session,
            path,
            log,
            fileLock,
            () -> closed,
            work -> watchdog.run(timeoutNanos, work),
            isWhole -> holdsWholePicture = isWhole);
    this.loading = new DiskTask(session.platform, THREAD, timeoutNanos, loader::loadRest);
    this.upkeep = new RecurringTask(session.platform, THREAD, () -> periodNanos, this::loadOrSave);
  }

  /**
   * Fills the cache of a session that has not started, and goes on saving it. A file that opens too
   * late is saved and closed, so that the next try need not recover it from a crash again.
   */
  public static CacheFile open(Path given, Session session, long timeoutNanos) {
    Deadline atOnce = new Deadline(session.platform, timeoutNanos / 2);
    return new DiskWatchdog(session.platform, THREAD, given)
        .call(
            timeoutNanos,
            () -> claimAndLoad(given, session, timeoutNanos, atOnce),
            CacheFile::closeUnattended);
  }

  private static CacheFile claimAndLoad(
      Path given, Session session, long timeoutNanos, Deadline atOnce) {
    try {
      FileClaim claim = FileClaim.take(given);
      try {
        return load(claim, session, timeoutNanos, atOnce);
      } catch (IOException | RuntimeException | Error e) {
        claim.close();
        throw e;
      }
    } catch (IOException e) {
      throw new KeelsonException("Cannot use the cache file " + given + ": " + e, e);
    }
  }

  public boolean hadPages() {
    return loader.hadPages();
  }

  public boolean wasLoadedAtOnce() {
    return loader.wasLoadedAtOnce();
  }

  /** Follows a commit or an edit. Waits until the disk has it, unless the disk hangs. */
  public void awaitSaved(Deadline deadline) {
    awaitSaved(session.cache(), deadline);
  }

  private void awaitSaved(Cache cache, Deadline deadline) {
    long commit = Math.min(lastCommitIn(cache), session.callInOrder(cache.picture::required));
    ownWorkSaver.runAndAwait(Math.max(LEAST_WAIT_NANOS, deadline.remainingNanos() / 2));
    if (lacks(cache, commit) && !isNotedOrErased(deadline)) {
      marker.runAndAwait(waitUntil(deadline));
    }
  }

  private boolean isNotedOrErased(Deadline deadline) {
    return noteWriter.runAndAwait(waitUntil(deadline))
        ? !wasNoteRefused
        : unsyncedNoteWriter.runAndAwait(waitUntil(deadline)) && !wasUnsyncedNoteRefused;
  }

  private static long waitUntil(Deadline deadline) {
    return Math.max(LEAST_WAIT_NANOS, deadline.remainingNanos());
  }

  /** Hurries what is still to be loaded in the background, and waits until the deadline. */
  public void awaitLoaded(Deadline deadline) {
    if (session.cache().unloaded.isLoading()) {
      loading.runAndAwait(deadline.remainingNanos());
    }
  }

  @Override
  public void onOpened() {
    Cache cache = session.cache();
    if (cache != saving) {
      cache.picture.setFileSwitch(
          nanos -> awaitSaved(cache, new Deadline(session.platform, Math.max(0, nanos))));
    }
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.Revoked notice
        && session.concernsCache(notice)
        && !revoked) {
      revoked = true;
      session.platform.schedule(
          0, () -> session.platform.startPreemptible(THREAD, this::closeUnattended));
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }

  /**
   * Saves what has changed, lets go of the file, and then runs a last step in any case. Throws if
   * that save fails, or takes longer than this. The work then goes on in the background.
   */
  public void close(long mostNanos, Runnable lastStep) {
    watchdog.run(
        mostNanos,
        () -> {
          try {
            saveAndClose();
          } finally {
            lastStep.run();
          }
        });
  }

  private void saveAndClose() {
    try (var held = fileLock.acquire()) {
      if (!closed) {
        closed = true;
        upkeep.stop();
        try (claim;
            log;
            Closeable note = this::closeNote) {
          if (revoked) {
            log.erase();
          } else {
            saveLast();
          }
        }
      }
    } catch (IOException e) {
      String verb = revoked ? "erase" : "close";
      throw new KeelsonException("Cannot " + verb + " the cache file " + path + ": " + e, e);
    }
  }

  private void closeNote() {
    try (var held = noteLock.acquire()) {
      boolean isAhead = ownCommit.numberIn(log.stamp().identity()) > savedEarliestView;
      ownCommit.close(!revoked && (isAhead || ownCommit.isOfOtherHistory()));
    }
  }

  private long lastCommitIn(Cache cache) {
    return session.callInOrder(cache.picture::earliestView);
  }

  private boolean lacks(Cache cache, long commit) {
    return cache != saving || commit > savedEarliestView;
  }

  private boolean lacksLastCommit() {
    Cache cache = session.cache();
    return lacks(cache, lastCommitIn(cache));
  }

  /** Tells whether the disk has the note. */
  private boolean noteLastCommit() {
    return writeNote() && ownCommit.sync();
  }

  private boolean writeNote() {
    try (var held = noteLock.acquire()) {
      Cache cache = session.cache();
      UnsavedWrites unsaved = cache.picture.unsaved;
      return ownCommit.write(
          session.callInOrder(
              () ->
                  new OwnCommitNote.Commits(
                      cache.identity(),
                      cache == saving ? cache.picture.lastOwnCommit() : OwnCommitNote.OTHER_HISTORY,
                      unsaved.lastSaved(),
                      unsaved.objects())));
    }
  }

  private void noteOrErase() {
    if (lacksLastCommit() && !noteLastCommit()) {
      try (var held = fileLock.acquire()) {
        if (!closed && lacksLastCommit()) {
          log.erase();
        }
      } catch (IOException e) {
        LOG.log(
            Level.WARNING,
            "The cache file " + path + " lacks this client's commits, and cannot be erased: " + e);
        wasNoteRefused = true;
        return;
      }
    }
    wasNoteRefused = false;
  }

  private void closeUnattended() {
    try {
      saveAndClose();
    } catch (KeelsonException e) {
      LOG.log(Level.WARNING, e.getMessage(), e);
    }
  }

  /** A file that lacks a commit of this client's must go, or the next run would hide that. */
  private void saveLast() {
    oldestToSave = Long.MAX_VALUE;
    try {
      save(Occasion.FORCED);
    } catch (IOException | MalformedException e) {
      session.counters.onFailedCacheSave();
      String message = "Cannot save the cache file " + path + ": " + e + ". No commit is lost.";
      if (lacksLastCommit()) {
        try {
          log.erase();
          message += " The file lacked this client's commits, so it was erased.";
        } catch (IOException stuck) {
          e.addSuppressed(stuck);
          erasure.setIfNeeded();
          message += " The file lacks this client's commits. Delete it before working offline.";
        }
      }
      throw new KeelsonException(message, e);
    }
  }

  private static CacheFile load(
      FileClaim claim, Session session, long timeoutNanos, Deadline atOnce) throws IOException {
    CacheFile opened = new CacheFile(claim, session, timeoutNanos);
    try {
      opened.load(atOnce);
    } catch (IOException | RuntimeException | Error e) {
      opened.abandon();
      throw e;
    }
    session.addParticipant(opened);
    return opened;
  }

  private void abandon() throws IOException {
    try (var held = fileLock.acquire()) {
      closed = true;
      upkeep.stop();
      closeNote();
      log.close();
    }
  }

  private void load(Deadline atOnce) throws IOException {
    if (erasure.wasLeft() || ownCommit.isOfOtherHistory()) {
      startAfresh(saving);
      erasure.removeUnlessNeeded();
    }
    saving.remember(areas.read(session.platform::mayBeIn));
    loader.restorePicture(saving, ownCommit);
    loader.begin(saving, atOnce);
    upkeep.start();
  }

  /** Periodic saves begin once the file is loaded. */
  private void loadOrSave() {
    if (session.cache().unloaded.isLoading()) {
      loader.loadRest();
    } else {
      round();
    }
  }

  private void round() {
    try (var held = fileLock.acquire()) {
      if (closed) {
        return;
      }
      try {
        roundsSinceSave++;
        boolean isForced = ++rounds % ROUNDS_A_FORCED_SAVE == 0 || isFailing || forgetForbidden();
        tryToSave(isForced ? Occasion.FORCED : Occasion.PERIODIC);
      } finally {
        oldestToSave = session.cache().through();
      }
    }
  }

  private void saveOwnWork() {
    try (var held = fileLock.acquire()) {
      if (!closed && !revoked) {
        tryToSave(Occasion.OWN_WORK);
      }
    }
  }

  /** A cache that cannot be saved is no reason to stop working. */
  private void tryToSave(Occasion occasion) {
    try {
      save(occasion);
      isFailing = false;
    } catch (IOException | MalformedException e) {
      session.counters.onFailedCacheSave();
      LOG.log(isFailing ? Level.DEBUG : Level.WARNING, "Cannot save the cache file " + path, e);
      isFailing = true;
    } catch (RuntimeException | Error e) {
      session.counters.onFailedCacheSave();
      isFailing = true;
      throw e;
    }
  }

  /** Gives the file to another history. The note changes only once the old pages are gone. */
  private void startAfresh(Cache cache) throws IOException {
    log.clear();
    log.sync();
    savedEarliestView = 0;
    saving = cache;
    noteLastCommit();
  }

  private void save(Occasion occasion) throws IOException {
    Cache cache = session.cache();
    log.reopen();
    forgetForbidden();
    if (cache != saving) {
      startAfresh(cache);
    }
    if (clearingsSeen != log.clearings()) {
      session.runInOrder(() -> cache.pages().forEach(page -> page.saved = false));
      clearingsSeen = log.clearings();
      holdsWholePicture = false;
      savedEarliestView = 0;
    }
    if (session.<@Nullable Save>callInOrder(() -> beginSave(cache, occasion))
        instanceof Save save) {
      try {
        areas.update(cache.toldRights());
        write(save);
      } finally {
        session.runInOrder(save::end);
      }
    }
    erasure.removeUnlessNeeded();
    areas.update(cache.toldRights());
    if (occasion == Occasion.OWN_WORK) {
      log.sync();
    } else if (wasLastSaveComplete && mustCompact) {
      log.compact();
      mustCompact = false;
    } else if (wasLastSaveComplete) {
      compactIfDue();
    }
  }

  /** Tells whether the next save must erase any pages. */
  private boolean forgetForbidden() {
    Rights rights = session.cache().rights();
    if (rights.isRestricted() && !rights.equals(rightsSeen)) {
      rightsSeen = rights;
      for (long page : log.pageIds()) {
        if (!rights.mayRead(page)) {
          log.forget(page);
          mustCompact = true;
        }
      }
    }
    return mustCompact;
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

  private @Nullable Save beginSave(Cache cache, Occasion occasion) {
    boolean mayBeIncremental =
        occasion == Occasion.OWN_WORK && wasLastSaveComplete && log.takesIncrement();
    long picture =
        cache.picture.numberForSave(
            Math.max(log.picture(), occasion == Occasion.OWN_WORK ? 0 : oldestToSave));
    Save save = new Save(cache, picture, log.picture(), mayBeIncremental);
    // A whole picture stays in the file for a while, if all that could replace it has gaps.
    boolean mayWait = (roundsSinceSave + 1) * periodNanos <= LONGEST_PERIOD_NANOS;
    boolean isDue =
        switch (occasion) {
          case FORCED -> true;
          case PERIODIC ->
              save.isWhole == holdsWholePicture
                  ? !save.changed.isEmpty()
                  : save.isWhole || !mayWait;
          case OWN_WORK ->
              !save.isIncremental
                  || !save.touched.isEmpty()
                  || save.earliestView > savedEarliestView
                  || cache.picture.ownWork() > log.picture();
        };
    if (cache.through() == 0 || !isDue) {
      return null;
    }
    wasLastSaveComplete = false;
    save.begin();
    return save;
  }

  private void write(Save save) throws IOException {
    holdsWholePicture = false;
    save.dropped.forEach(log::forget);
    for (Page page : save.changed) {
      append(save, page);
    }
    if (save.isIncremental) {
      log.appendIncrement(save);
    } else {
      SavedPages.Index index = save.index();
      log.appendCheckpoint(index, save.picture, save.earliestView, save.branches);
      periodNanos =
          Math.clamp(index.pages().length * NANOS_A_PAGE, PERIOD_NANOS, LONGEST_PERIOD_NANOS);
    }
    if (save.earliestView > savedEarliestView) {
      log.sync();
    }
    wasLastSaveComplete = true;
    holdsWholePicture = save.isWhole;
    savedEarliestView = save.earliestView;
    session.runInOrder(() -> saving.picture.unsaved.onSaved(save.earliestView));
    roundsSinceSave = 0;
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
