package dev.keelson.client.internal.editing;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.editing.log.ShownVersions;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Doubt;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.view.OfflineView;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a session's displays, without its lock. Edits must never be shown over a snapshot that has
 * their own save: an addition would then count twice.
 */
final class Displays {
  private static final long POLL_NANOS = 1_000_000;

  /** How long an offline view that can show nothing without a save's outcome waits for it. */
  private static final long OUTCOME_PATIENCE_NANOS = 1_000_000_000;

  private static final int ENTRIES_A_NOTE = 256;

  /**
   * The edits that a display shows.
   *
   * @param save the last attempt to save that had been made when they were taken
   */
  private record Unsaved(EditLog.Prefix edits, SaveAttempt save) {}

  /** A run of a display's body. Only the one that stands has shown anything. */
  private record Run<T extends @Nullable Object>(
      T result, RunNotes shown, long snapshot, SaveAttempt save) {}

  private record RunNotes(ShownVersions versions, ShownVersions given, ShownEntries entries)
      implements Display.Notes {
    @Override
    public void onUnsaved(long id, UnsavedObjects.Sources sources) {
      versions.put(id, sources.oldest(), sources.oldest()); // It may no longer be current.
      given.put(id, sources.newest(), Long.MAX_VALUE);
    }

    @Override
    public void onObject(long id, long version) {
      versions.put(id, version, Long.MAX_VALUE); // It is dated by the run's last snapshot.
    }

    @Override
    public void onEntries(IndexId index, EntryRead read, LongSupplier asOf) {
      entries.put(index, read, 0); // They are dated by the run's last snapshot.
    }

    @Override
    public int entriesANote() {
      return ENTRIES_A_NOTE;
    }
  }

  /** Notes everything at once, as for an offline view, which has no end. */
  private record DirectNotes(SessionState state, SaveAttempt since) implements Display.Notes {
    @Override
    public void onUnsaved(long id, UnsavedObjects.Sources sources) {
      onObject(id, sources.oldest());
      state.shownVersions.putGiven(id, since.countsAsShown(id, sources.newest()), sources.newest());
    }

    @Override
    public void onObject(long id, long version) {
      state.shownVersions.put(id, version, version, since);
    }

    @Override
    public void onEntries(IndexId index, EntryRead read, LongSupplier asOf) {
      state.shownEntries.put(index, read, asOf.getAsLong(), since);
    }

    @Override
    public int entriesANote() {
      return 1;
    }
  }

  private final SessionState state;
  private final Transactions shared;
  private final SaveOutcomes outcomes;
  private final SessionLock lock;

  Displays(SessionState state, SaveOutcomes outcomes, SessionLock lock) {
    this.lock = lock;
    this.state = state;
    this.shared = state.shared;
    this.outcomes = outcomes;
  }

  <T extends @Nullable Object> T read(long maxAgeNanos, Function<View, T> body) {
    state.keeper.checkOpen();
    state.keeper.verify(true);
    while (true) {
      lock.rebaseIfFree();
      Cache cache = cacheOf(state.log);
      boolean wasVoid = cache.isVoid();
      AtomicReference<@Nullable Run<Boolean>> failed = new AtomicReference<>();
      try {
        Function<View, Run<T>> display =
            view -> display((Attempt) view, maxAgeNanos != Editor.PRESENT, body, failed);
        Run<T> run =
            maxAgeNanos == Editor.PRESENT
                ? shared.runner.read(cache, display)
                : shared.runner.readRecent(cache, maxAgeNanos, display);
        // A rebase begins under this monitor, so no number of the old history is noted after it.
        synchronized (state.shownVersions) {
          if (cache.isVoid()) {
            throw new DatabaseReplacedException();
          }
          state.shownVersions.putAll(run.shown.versions, run.snapshot, run.save);
          state.shownVersions.putAllGiven(run.shown.given, run.snapshot, run.save);
          state.shownEntries.putAll(run.shown.entries, run.snapshot, run.save);
        }
        return run.result;
      } catch (DatabaseReplacedException e) {
        if (!cache.isVoid() || (wasVoid && !state.log.isEmpty() && state.log.cache.isVoid())) {
          throw e;
        }
      } finally {
        if (maxAgeNanos == Editor.PRESENT) {
          shared.recent.stayFromNow(cache);
        }
        // A body that throws may have drawn what it read until then.
        synchronized (state.shownVersions) {
          if (failed.get() instanceof Run<Boolean> run && !cache.isVoid()) {
            state.shownVersions.putAllGiven(run.shown.versions, run.snapshot, run.save);
            state.shownVersions.putAllGiven(run.shown.given, run.snapshot, run.save);
          }
        }
      }
    }
  }

  /**
   * @param failed is given this run if its body throws
   */
  private <T extends @Nullable Object> Run<T> display(
      Attempt attempt,
      boolean isRecent,
      Function<View, T> body,
      AtomicReference<@Nullable Run<Boolean>> failed) {
    failed.set(null);
    Unsaved unsaved = unsavedAt(attempt);
    if (unsaved.edits.size() > 0) {
      EditLog log = unsaved.edits.log();
      if (!isRecent) {
        state.keeper.checkUnsavedIn(attempt, log);
      } else if (!state.presence.tryOnline(() -> state.keeper.checkUnsavedIn(attempt, log))) {
        state.keeper.checkUnsavedInOutage(attempt, log);
      }
    }
    RunNotes notes = new RunNotes(new ShownVersions(), new ShownVersions(), new ShownEntries());
    Display display = new Display(attempt, unsaved.edits, state, notes);
    try {
      T result = body.apply(display);
      display.end();
      return new Run<T>(result, notes, attempt.snapshot(), unsaved.save);
    } catch (RuntimeException | Error e) {
      failed.set(new Run<>(false, notes, attempt.snapshot(), unsaved.save));
      if (e instanceof NoSuchObjectException missing) {
        throw state.explained(missing, ClashFinder.find(unsaved.edits.log(), attempt));
      }
      throw e;
    }
  }

  /**
   * Takes the edits for an attempt that has not begun to read, and keeps its snapshot before any
   * save of them. An earlier attempt to save is kept out by reading what it writes, and a later one
   * by standing still.
   */
  private Unsaved unsavedAt(Attempt attempt) {
    long outer = attempt.viewLock.acquire();
    try {
      while (true) {
        SaveAttempt save = state.lastSave;
        boolean undecided = save.mayHaveWritten();
        EditLog shown = state.log;
        EditLog.Prefix edits = shown.confirmed();
        if (!cacheOf(shown).equals(attempt.cache)) {
          throw new DatabaseReplacedException();
        }
        // Before any read, since a free attempt may go back to a page that it has cached.
        attempt.moveOnlyWhile(() -> shown.isEmpty() || save.equals(state.lastSave));
        attempt.startAfresh();
        if (undecided && !shown.isEmpty() && !save.isKeptOutOf(attempt)) {
          awaitOutcome(save);
        } else if (save.equals(state.lastSave)) {

          return new Unsaved(edits, save);
        }
      }
    } finally {
      attempt.viewLock.holder = outer;
    }
  }

  /**
   * For a save that has committed, or whose objects others have all changed. Its answer is on the
   * way.
   */
  private void awaitOutcome(SaveAttempt save) {
    Platform platform = shared.session.platform;
    Caller caller = new Caller(shared.session, shared.fetcher.newDeadline());
    while (save.state instanceof SaveAttempt.Sent) {
      caller.checkTime();
      platform.newSignal().await(platform.nanoTime() + POLL_NANOS);
    }
    outcomes.ask(save);
  }

  /** Notes the objects that the last edit read or wrote. The caller holds the session's lock. */
  void countAsShown(RecordedEdit edit) {
    Map<Long, Long> versions = new HashMap<>();
    long[] read = edit.objects.versions();
    for (int i = 0; i < read.length; i += 2) {
      versions.merge(read[i], read[i + 1], Math::min);
    }
    for (long id :
        LongStream.concat(
                LongStream.of(edit.written()), LongStream.of(edit.objects.readUnsaved().toArray()))
            .toArray()) {
      if (state.log.objects.latest(id) instanceof UnsavedObjects.State unsaved) {
        long currentAt = unsaved.created() ? edit.objects.snapshot() : unsaved.sources().oldest();
        state.shownVersions.putGiven(id, unsaved.sources().newest(), currentAt);
        versions.put(id, unsaved.sources().oldest());
      }
    }
    versions.forEach(
        (id, version) -> state.shownVersions.putGiven(id, version, edit.objects.snapshot()));
  }

  /** Notes the value that an edit gave an object. */
  void countAsShown(RecordedEdit edit, long id) {
    SaveAttempt since = state.lastSave;
    EditLog log = state.log;
    UnsavedObjects.State each = edit.equals(log.find(edit.serial)) ? log.objects.latest(id) : null;
    while (each != null && each.edit() > edit.serial) {
      each = each.previous();
    }
    synchronized (state.shownVersions) { // So that no rebase comes between.
      var sources = each == null ? state.shownVersions.sourcesOfFormer(edit, id) : each.sources();
      new DirectNotes(state, since).onUnsaved(id, sources);
    }
  }

  View offline() {
    state.keeper.checkOpen();
    state.keeper.verify(false);
    Platform platform = shared.session.platform;
    long giveUpNanos = platform.nanoTime() + OUTCOME_PATIENCE_NANOS;
    while (true) {
      SaveAttempt save = state.lastSave;
      boolean undecided = save.mayHaveWritten();
      EditLog shown = state.log;
      EditLog.Prefix edits = shown.confirmed();
      OfflineView cached =
          new OfflineView(
              shared.session, cacheOf(shown), shown.newestRead(), shared.bodies::checkOfflineRead);
      if (undecided && !shown.isEmpty()) {
        cached.stayBeforeChangeOf(save.witness, save.after);
        // A later own commit, most often this very save, rules out a view from before the save.
        if (cached.showsNothing() && isDecidedSoon(save, giveUpNanos)) {
          continue;
        }
      }
      KeelsonException savedElsewhere = undecided ? null : savedElsewhere(shown);
      if (save.equals(state.lastSave)) {
        if (savedElsewhere != null) {
          throw savedElsewhere;
        }
        shared.recent.stayFrom(cached.cache, cached.latest());
        return new Display(cached, edits, state, new DirectNotes(state, save));
      }
    }
  }

  /** What to throw if the cache knows that somebody else has saved these edits. */
  private @Nullable KeelsonException savedElsewhere(EditLog shown) {
    try {
      if (!shown.isEmpty() && !(state.keeper instanceof MemoryKeeper)) {
        state.keeper.checkUnsavedIn(
            new OfflineView(shared.session, shown.cache, 0, () -> {}), shown);
      }
      return null;
    } catch (UnavailableException notCached) {
      return null;
    } catch (KeelsonException e) {
      return e;
    }
  }

  /** Asks no server: the save's answer may be on its way, or the application have resolved it. */
  private boolean isDecidedSoon(SaveAttempt save, long giveUpNanos) {
    Platform platform = shared.session.platform;
    while (save.state instanceof SaveAttempt.Sent
        && shared.session.isOpen()
        && platform.nanoTime() - giveUpNanos < 0
        && !Thread.currentThread().isInterrupted()) {
      platform.newSignal().await(platform.nanoTime() + POLL_NANOS);
    }
    if (save.state instanceof SaveAttempt.InDoubt(String id)) {
      shared
          .committer
          .resolvedNumber(Doubt.parse(id))
          .ifPresent(number -> outcomes.onSaved(save, number));
    }
    return !save.isUndecided();
  }

  /** A session without edits belongs to no history, so it follows a restore. */
  private Cache cacheOf(EditLog shown) {
    return shown.isEmpty() ? shared.session.cache() : shown.cache;
  }
}
