package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.SavedWork;
import dev.keelson.protocol.ObjectSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the work in a session's file when a copy of the file has been saved first. */
final class Copies {
  private Copies() {}

  /**
   * Takes out an edit that the copy has saved, and those saved ones that rest on it. Their objects
   * exist, and the other edits go on from there.
   */
  static List<Edit> discardSaved(SessionState state, RecordedEdit first) {
    EditLog log = state.log;
    Set<RecordedEdit> dropped = new LinkedHashSet<>();
    Withdrawn withdrawn = new Withdrawn();
    for (RecordedEdit edit : log.edits()) {
      if (edit.equals(first) || (edit.isSavedByCopy() && withdrawn.support(edit))) {
        dropped.add(edit);
        withdrawn.add(edit);
      }
    }
    EditLog next =
        state.shared.runner.read(
            log.cache,
            view -> {
              EditLog kept = new EditLog(log.cache);
              SavedWork saved = new SavedWork();
              Withdrawn affected = new Withdrawn();
              for (RecordedEdit edit : log.edits()) {
                if (dropped.contains(edit)) {
                  saved.addSaved(edit);
                  SavedWork.countAsShown(edit, view, state.shownVersions, state.shownEntries);
                  affected.add(edit);
                } else if (affected.support(edit)) {
                  kept.add(saved.revise(edit, view));
                  saved.addKept(edit);
                  affected.add(edit);
                } else {
                  kept.add(edit);
                  saved.addKept(edit);
                }
              }
              return kept;
            });
    state.replace(next, state.abandoned);
    return List.copyOf(dropped);
  }

  /** Gives other ids to the new objects whose ids the copy has used. Both had them offline. */
  static void moveTakenIds(SessionState state) {
    List<Clash> clashes = state.findClashes();
    if (clashes.stream().anyMatch(clash -> clash.isSavedCopy() || showsUnrecordedSave(clash))) {
      throw new KeelsonException(SessionState.SAVED_FROM_A_COPY);
    }
    List<Clash> taken =
        clashes.stream().filter(clash -> clash.type().equals(Clash.TAKEN_ID)).toList();
    if (taken.isEmpty()) {
      return;
    }
    List<RecordedEdit> edits = state.log.edits();
    ObjectSet moved = ObjectSet.of(taken.stream().mapToLong(Clash::id).toArray());
    List<RecordedEdit> unsealed = edits.stream().filter(edit -> edit.evidence.seal() == 0).toList();
    if (!Renumbering.canMove(unsealed, moved) || TakenIds.mayMeanTheCopys(state, moved)) {
      throw new KeelsonException(
          "Nothing was resolved. The objects of \"%s\" need other ids, and the references to them cannot be told for certain. Discard it."
              .formatted(taken.getFirst().edit().label()));
    }
    Renumbering moves =
        Renumbering.ofUncommitted(moved, SpareIds.fromCluster(state.shared, state.log.cache));
    EditLog next = new EditLog(state.log.cache);
    Set<Long> doubtful = Renumbering.mayHideIds(edits, moved);
    Set<Long> unverified = new HashSet<>();
    for (RecordedEdit each : edits) {
      EditRevision edit = new EditRevision(each);
      moves.apply(edit);
      edit.dropBody();
      edit.forgetVerdictsOn(unverified);
      if (doubtful.contains(each.serial) || each.isUnverified()) {
        edit.markUnverified();
        unverified.add(each.evidence.seal());
      }
      next.add(edit.toEdit());
    }
    state.replace(next, state.abandoned);
    state.givenUp.addAll(moved);
    state.spareIds.clear();
  }

  /**
   * A backup has no record of the saves of release 0.5.0, but it has the objects that they created.
   */
  private static boolean showsUnrecordedSave(Clash clash) {
    RecordedEdit edit = (RecordedEdit) clash.edit();
    return clash.type().equals(Clash.TAKEN_ID) && edit.isUnverified() && edit.evidence.run() == 0;
  }
}
