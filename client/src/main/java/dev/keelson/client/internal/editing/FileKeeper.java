package dev.keelson.client.internal.editing;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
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
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.work.SparePages;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.WorkFile;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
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
  private final SealChoice seals;

  /** Why the edits could not be carried over to the present history, or empty. */
  private volatile String obstacle = "";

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
    seals = new SealChoice(state, sparePages, () -> steps.write(Change.NONE));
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
      seals.page = last.sparePage();
      seals.end = last.spareEnd();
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
        | DatabaseReplacedException
        | AccessDeniedException e) {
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
                  + " can only be listed and discarded here.%s")
              .formatted(file.path(), obstacle));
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
    checkSeals(view, log, log.seals);
    state.takenIds.checkIn(view, log);
  }

  /** Like an offline view, it finds a taken id only if that is cached. */
  @Override
  public void checkUnsavedInOutage(View view, EditLog log) {
    long number = view.commitNumber();
    checkSeals(
        view,
        log,
        log.edits().stream()
            .filter(edit -> edit.madeAfter < number)
            .map(edit -> edit.evidence.seal())
            .filter(log.seals::contains)
            .distinct()
            .toList());
    try {
      state.takenIds.checkIn(OfflineView.at(shared.session, log.cache, number), log);
    } catch (UnavailableException notCached) {
      // The first call online finds it.
    }
  }

  private static void checkSeals(View view, EditLog log, Collection<Long> seals) {
    Seals.findSaved(view, log, seals)
        .forEach(
            (serial, version) -> {
              long id = Objects.requireNonNull(log.find(serial)).evidence.seal();
              throw new ConflictException(id, 0, version, SessionState.SAVED_FROM_A_COPY);
            });
  }

  @Override
  public void prepareEdit(boolean isOnline) {
    moveIfEmpty(isOnline);
    if (isOnline) {
      binding.learnOrigin();
    }
    seals.prepare(isOnline);
  }

  @Override
  public long takeSparePage(String area) {
    return sparePages.take(state.log.cache, area);
  }

  @Override
  public void onSpareId(long id) {
    state.takenIds.watch(id);
  }

  @Override
  public long seal(LongStream changed) {
    return seals.sealFor(changed);
  }

  @Override
  public Step.Evidence evidence(Footprint objects, EditLog log, long editSeal) {
    return new Step.Evidence(
        editSeal,
        seals.runOf(editSeal),
        Evidences.bases(shared.session, objects, log),
        Evidences.digests(shared.session, log.cache, objects),
        Evidences.areas(log.cache, objects));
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
  public void prepareSave() {
    seals.replaceForbidden();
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
      LongStream changed =
          LongStream.concat(
              state.log.seals.stream().mapToLong(seal -> seal),
              LongStream.of(tx.writtenIds().toArray()));
      long page = shared.takeEmptyPage(tx.cache, seals.areaBeside(changed));
      noted = new Step.Saving(page, tx.snapshot());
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
    if (asked == null || !save.isUndecided() || binding.isForeign(true)) {
      return new Outcome.Unknown();
    }
    EditLog log = state.log;
    if (!log.cache.rights().mayWrite(asked.page())) {
      state.readIndex();
    }
    return log.cache.rights().mayWrite(asked.page())
        ? IdempotencyKeys.decide(shared, log.cache, asked)
        : shared.runner.read(log.cache, view -> IdempotencyKeys.lookUp(view, log, asked));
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
      if (isSaved) {
        seals.forget();
      }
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
    EditLog next;
    try {
      next = rebase.ofFile(binding.identity() != lineage.database().identity());
    } catch (DatabaseReplacedException | AccessDeniedException e) {
      obstacle = " " + e.getMessage();
      throw e;
    }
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
    seals.page = seals.end;
    seals.forget();
    obstacle = "";
    saving = null;
    state.spareIds.clear();
  }

  private Step toStep(Change change) {
    Step.Shown shown =
        new Step.Shown(
            state.shownVersions.takeChanges(change.isWhole()),
            state.shownEntries.takeChanges(change.isWhole()));
    return change.toStep(binding.basis(), binding.origin(), seals.page, seals.end, saving, shown);
  }
}
