package dev.keelson.client.internal.editing;

import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.StoredSteps.Change;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.IdempotencyKeys;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.editing.log.SaveSize;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.editing.log.StoredEdits;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.SparePages;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.WorkFile;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session in a file. {@link IdempotencyKeys} and {@link Seals} see to it that no edit is
 * saved twice.
 */
final class FileKeeper implements Keeper {
  private static final System.Logger LOG = System.getLogger(FileKeeper.class.getName());

  private final SessionState state;
  private final Transactions shared;
  private final WorkFile file;
  private final StoredSteps steps;
  private final FileBinding binding;
  private final SparePages sparePages;

  /** The file's own pages. It takes only seals from them, which its copies may share. */
  private long sealPage;

  private long sealEnd;

  /** Whether this run has fetched those pages. */
  private boolean ownsSeals;

  /** See {@link Step.Evidence#run}. It is above all ids, and leaves room for serial numbers. */
  private long run;

  /** That of all new edits until the next save, or 0 if none has been chosen. */
  private long seal;

  private boolean hasStoredEdits;
  private volatile Step.@Nullable Saving saving;
  private volatile boolean isClosed;

  FileKeeper(SessionState state, Path path, SparePages sparePages) {
    this.sparePages = sparePages;
    this.state = state;
    shared = state.shared;
    Replay replay = new Replay(state);
    file = WorkFile.open(path, replay);
    steps = new StoredSteps(state, file, this::toStep);
    Step last = replay.last();
    binding = new FileBinding(state, last);

    try {
      for (Replay.Found found : replay.edits()) {
        RecordedEdit edit = StoredEdits.load(found.edit());
        edit.newestShown = edit.evidence.run() == 0 ? Long.MAX_VALUE : found.newestShown();
        state.log.add(edit);
      }
    } catch (RuntimeException | Error e) {
      file.close();
      throw e;
    }
    hasStoredEdits = !state.log.isEmpty();
    state.shownVersions.trackChanges();
    state.shownEntries.trackChanges();
    if (last != null) {
      sealPage = last.sparePage();
      sealEnd = last.spareEnd();
      if (last.saving() instanceof Step.Saving interrupted) {
        saving = interrupted;
        state.lastSave = SaveAttempt.interrupted(state.log, interrupted);
      }
    }
  }

  /** Makes a new file, and gets what working offline will need if the cluster can be reached. */
  void start(SaveOutcomes outcomes) {
    try {
      if (shared.session.isOpen()) {
        if (!state.log.isEmpty() && binding.isForeign(true)) {
          rebaseOnOpening(outcomes);
        }
        outcomes.settle();
        prepareEdit(true);
        Copies.moveTakenIdsIfCertain(state);
      }
    } catch (UnavailableException
        | OverloadedException
        | InDoubtException
        | DatabaseReplacedException e) {
      LOG.log(System.Logger.Level.DEBUG, "The next call that needs the cluster will try again", e);
    }
    state.log.edits().forEach(edit -> edit.objects.created().forEach(state.takenIds::watch));
    if (file.isUncertain()) {
      steps.rewrite();
    }
  }

  @Override
  public void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("The session in " + file.path() + " is closed");
    }
  }

  @Override
  public void verify(boolean mayAsk) {
    if (!state.log.isEmpty() && binding.isForeign(mayAsk)) {
      throw new DatabaseReplacedException(
          ("The edits in %s were made in another database, or before this one was restored. After a"
                  + " restore and its promotion, close the session and open it again online. Otherwise they"
                  + " can only be listed and discarded here.")
              .formatted(file.path()));
    }
  }

  @Override
  public boolean needsRebase() {
    return state.log.isEmpty() && state.log.cache.isVoid();
  }

  @Override
  public void rebase() {
    state.log = new EditLog(shared.session.cache());
    moveIfEmpty(false);
  }

  @Override
  public void checkUnsavedIn(View view, EditLog log) {
    Seals.findSaved(view, log)
        .forEach(
            (serial, version) -> {
              long id = Objects.requireNonNull(log.find(serial)).evidence.seal();
              throw new ConflictException(id, 0, version, SessionState.SAVED_FROM_A_COPY);
            });
    state.takenIds.checkIn(view, log);
  }

  @Override
  public void prepareEdit(boolean isOnline) {
    moveIfEmpty(isOnline);
    Cache cache = state.log.cache;
    boolean needsSeals = !ownsSeals || sealEnd - sealPage < SparePages.PAGES / 2;
    if (isOnline && (needsSeals || sparePages.needsRefill(cache))) {
      binding.learnOrigin();
      Reply.Allocated pages = shared.allocate(cache, 2 * SparePages.PAGES);
      sealPage = pages.firstPage();
      sealEnd = sealPage + pages.pages() / 2;
      sparePages.refill(cache, sealEnd, sealPage + pages.pages());
      if (!ownsSeals) {
        state.spareIds.clear(); // Its page is an earlier run's.
      }
      ownsSeals = true;
      steps.write(Change.NONE);
    }
  }

  @Override
  public long takeSparePage() {
    return sparePages.take(state.log.cache);
  }

  @Override
  public void onSpareId(long id) {
    state.takenIds.watch(id);
  }

  /** The file says first that the page is used, so that no later run takes its seal again. */
  private long takeSeal() {
    long page = 0;
    if (sealPage != sealEnd) {
      page = sealPage++;
      steps.write(Change.NONE);
    }
    return Ids.of(state.spareIds.orAnyPage(page), 0);
  }

  @Override
  public long seal() {
    if (seal == 0) {
      run = (shared.session.platform.randomLong() >>> 2) | (1L << 61);
      // A copy that release 0.5.0 saves would take all edits with its seal for saved.
      boolean hasRoom = state.log.size.hasRoomForSeals(state.log.seals.size() + 1);
      seal =
          state.log.edits().reversed().stream()
              .filter(edit -> edit.evidence.run() != 0 || !hasRoom)
              .map(edit -> edit.evidence.seal())
              .findFirst()
              .orElseGet(this::takeSeal);
    }
    return seal;
  }

  @Override
  public Step.Evidence evidence(Footprint objects, EditLog log, long editSeal) {
    return new Step.Evidence(
        editSeal,
        run,
        Evidences.bases(shared.session, objects, log),
        Evidences.digests(shared.session, log.cache, objects));
  }

  @Override
  public void onAdded(RecordedEdit edit) {
    if (!fitsOneSave(state.log)) {
      throw SaveSize.tooLarge();
    }
    steps.write(Change.adding(List.of(edit)));
    hasStoredEdits = true;
  }

  @Override
  public void onReplacing(EditLog next, PageMasks abandoned) {
    // A file of release 0.5.0 may be too large already, and its edits can still be discarded.
    if (!fitsOneSave(next) && fitsOneSave(state.log)) {
      throw SaveSize.tooLarge();
    }
    steps.replace(next, abandoned);
    hasStoredEdits = !next.isEmpty();
  }

  @Override
  public void onShown() {
    if (!isClosed && state.hasUnstoredSights() && !binding.isForeign(false)) {
      tryTo(steps::writeShown);
    }
  }

  @Override
  public void beginSave(Tx tx) {
    moveIfEmpty(true);
  }

  @Override
  public void completeSave(Tx tx) {
    // Edits that change nothing now are sealed too: from a copy they could change something later.
    if (state.log.isEmpty() && tx.writtenIds().pageCount() == 0) {
      return;
    }
    Step.Saving noted = saving;
    if (noted == null) {
      noted = new Step.Saving(shared.takeEmptyPage(tx.cache), tx.snapshot());
      saving = noted;
      steps.write(Change.NONE);
    } else if (file.isUncertain()) {
      steps.rewrite();
    }
    IdempotencyKeys.sign(tx, noted);
    Seals.record(tx, state.log, noted);
  }

  /** A save in another history is nothing to this one. */
  @Override
  public Outcome decide(SaveAttempt save) {
    Step.Saving asked = saving;
    // Once another thread has decided it, the page may be that of a later save.
    return asked == null || !save.isUndecided() || binding.isForeign(true)
        ? new Outcome.Unknown()
        : IdempotencyKeys.decide(shared, state.log.cache, asked);
  }

  @Override
  public void noteOutcome() {
    if (isClosed || state.lastSave.isUndecided()) {
      return;
    }
    boolean isSaved = hasStoredEdits && state.log.isEmpty();
    if (isSaved) {
      state.takenIds.onSaved();
    }
    if (saving != null || isSaved) {
      saving = null;
      hasStoredEdits &= !isSaved;
      seal = isSaved ? 0 : seal;
      tryTo(() -> steps.write(isSaved ? Change.CLEARING : Change.NONE));
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      try (file) {
        noteOutcome();
        onShown();
        if (hasStoredEdits && file.isReplaced()) {
          Path kept = file.writeBeside(steps.whole(state.log, state.abandoned));
          throw new KeelsonException(
              "Another program has replaced %s. The session is closed, and its edits are in %s."
                  .formatted(file.path(), kept));
        } else if ((hasStoredEdits && file.isUncertain()) || file.mayHoldFailedStep()) {
          tryTo(steps::rewrite);
        }
      } finally {
        isClosed = true;
      }
    }
  }

  private static boolean fitsOneSave(EditLog log) {
    return log.size.hasRoomForSeals(log.seals.size());
  }

  /** For a step without which the file is still right. */
  private void tryTo(Runnable write) {
    try {
      write.run();
    } catch (KeelsonException e) {
      LOG.log(System.Logger.Level.WARNING, "Cannot bring " + file.path() + " up to date", e);
    }
  }

  /** A file without edits follows its client. What it showed elsewhere counts as changed. */
  private void moveIfEmpty(boolean mayAsk) {
    verify(mayAsk);
    if (state.log.isEmpty() && binding.isForeign(mayAsk)) {
      leaveOtherHistory();
      state.lastSave = new SaveAttempt();
      state.abandoned.clear();
      new SessionRebase(state, state.log.cache).rebaseDisplay(state.log);
      steps.rewrite();
    }
  }

  /** A rehearsal is refused, since a save there would take the edits from the live database. */
  private void rebaseOnOpening(SaveOutcomes outcomes) {
    Lineage lineage = Lineage.ask(shared, state.log.cache);
    if (lineage.database().rehearsal() || !binding.isRelatedTo(lineage)) {
      return;
    }
    SessionRebase rebase = new SessionRebase(state, state.log.cache);
    EditLog next = rebase.ofFile(binding.identity() != lineage.database().identity());
    long saved =
        saving instanceof Step.Saving interrupted
            ? shared.runner.read(next.cache, view -> Seals.versionOfSave(view, next, interrupted))
            : 0;
    rebase.rebaseDisplay(next);
    state.log = next;
    leaveOtherHistory();
    if (saved != 0) {
      outcomes.onSaved(state.lastSave, saved);
    } else if (next.edits().stream().anyMatch(RecordedEdit::isUnverified)) {
      state.lastSave.state = new SaveAttempt.Forgotten();
    } else {
      state.lastSave.state = new SaveAttempt.Lost();
    }
    steps.rewrite();
  }

  private void leaveOtherHistory() {
    binding.moveToPresent();
    sealPage = sealEnd;
    seal = 0;
    saving = null;
    state.spareIds.clear();
  }

  private Step toStep(Change change) {
    Step.Shown shown =
        new Step.Shown(
            state.shownVersions.takeChanges(change.isWhole()),
            state.shownEntries.takeChanges(change.isWhole()));
    return change.toStep(binding.basis(), binding.origin(), sealPage, sealEnd, saving, shown);
  }
}
