package dev.keelson.client.internal.editing;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.Rebase;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.editing.log.SaveSize;
import dev.keelson.client.internal.editing.log.StoredEdits;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.StoredAlternative;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps a session in the database. The save deletes the alternative in the same transaction, so it
 * is merged exactly once, and no backup has it half merged.
 */
final class AlternativeKeeper implements Keeper {
  private final SessionState state;
  private final StoredAlternative stored;
  private final StoredSteps steps;
  private volatile boolean isClosed;
  private boolean isMerged;

  AlternativeKeeper(SessionState state, Function<Replay, StoredAlternative> open) {
    this.state = state;
    Replay replay = new Replay(state);
    stored = open.apply(replay);
    steps =
        new StoredSteps(
            state,
            stored,
            change -> change.toStep(List.of(state.position()), 0, 0, 0, null, Step.Shown.NOTHING));
    long identity = state.position().identity();
    Map<Long, RecordedEdit> edits = new LinkedHashMap<>();
    List<RecordedEdit> foreign = new ArrayList<>();
    for (Replay.Found found : replay.edits()) {
      RecordedEdit edit = StoredEdits.load(found.edit());
      edits.put(edit.serial, edit);
      if (found.identity() != identity) {
        foreign.add(edit);
      }
    }
    if (!foreign.isEmpty()) {
      state.shared.runner.read(state.log.cache, view -> Rebase.onto(view, foreign)).stream()
          .map(EditRevision::toEdit)
          .forEach(edit -> edits.put(edit.serial, edit));
    }
    edits.values().forEach(state.log::add);
    state.shared.recent.stayFromNow(state.log.cache);
  }

  @Override
  public void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException(
          "This session of the alternative \"" + stored.name() + "\" is closed");
    }
  }

  @Override
  public void checkWritable() {
    checkOpen();
    if (!stored.isWriter()) {
      throw new IllegalStateException(
          "This is only a view of the alternative \"" + stored.name() + "\"");
    } else if (isMerged) {
      throw new IllegalStateException("The alternative \"" + stored.name() + "\" has been merged");
    }
  }

  @Override
  public void checkUnsavedIn(View view, EditLog log) {
    stored.checkExists(view);
  }

  @Override
  public boolean takesEditsOffline() {
    return false;
  }

  @Override
  public Step.Evidence evidence(Footprint objects, EditLog log, long seal) {
    Session session = state.shared.session;
    return new Step.Evidence(
        0,
        0,
        Evidences.bases(session, objects, log),
        Evidences.digests(session, log.cache, objects));
  }

  @Override
  public void onAdded(RecordedEdit edit) {
    if (!fitsOneMerge(state.log)) {
      throw SaveSize.tooLarge();
    }
    steps.write(StoredSteps.Change.adding(List.of(edit)));
  }

  @Override
  public void onReplacing(EditLog next, PageMasks abandoned) {
    // One of release 0.5.0 may be too large already, and its edits can still be discarded.
    if (!fitsOneMerge(next) && fitsOneMerge(state.log)) {
      throw SaveSize.tooLarge();
    }
    steps.replace(next, abandoned);
  }

  /** A merge also deletes the alternative's objects, of which a rewrite leaves the fewest. */
  private static boolean fitsOneMerge(EditLog log) {
    return log.size.hasRoomToDelete(StoredAlternative.mostObjectsFor(log.heapBytes()));
  }

  @Override
  public void prepareSave() {
    if (!state.log.size.hasRoomToDelete(stored.objects())) {
      try {
        steps.rewrite();
      } catch (InDoubtException e) { // It leaves the same edits either way.
        KeelsonException failed =
            new UnavailableException(
                "Nothing was saved: the cluster did not confirm a commit that prepares the merge");
        failed.initCause(e);
        throw failed;
      }
    }
  }

  @Override
  public void beginSave(Tx tx) {
    stored.checkOwn(tx);
    Set<Long> earlier = new HashSet<>();
    for (RecordedEdit edit : state.log.edits()) {
      if (!earlier.containsAll(edit.objects.restsOn())) { // Release 0.5.0 allows such an undo.
        throw new KeelsonException(
            "Nothing was saved, because \"%s\" rests on an edit that an undo has taken out of the alternative. Discard it."
                .formatted(edit.label()));
      }
      earlier.add(edit.serial);
    }
  }

  @Override
  public void completeSave(Tx tx) {
    stored.deleteIn(tx);
  }

  @Override
  public void noteOutcome() {
    if (!isMerged && state.lastSave.state instanceof SaveAttempt.Committed) {
      isMerged = true;
      stored.release();
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      stored.release();
    }
    isClosed = true;
  }
}
