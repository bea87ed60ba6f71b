package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EditRevision;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.SavedWork;
import dev.keelson.protocol.ObjectSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** Keeps the work in a session's file when a copy of the file has been saved first. */
final class Copies {
  private static final System.Logger LOG = System.getLogger(Copies.class.getName());

  private Copies() {}

  /**
   * Takes out an edit that the copy has saved, and those saved ones that rest on it. Their objects
   * exist, and the other edits go on from there.
   */
  static List<Edit> discardSaved(SessionState state, RecordedEdit first) {
    // Afterwards the other edits rest on the copy's save, and seem to have seen it.
    moveTakenIdsIfCertain(state);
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
                  SavedWork.countAsShown(
                      edit, state.log, view, state.shownVersions, state.shownEntries);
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
    dropped.forEach(edit -> state.takenIds.forget(edit.objects.created()));
    return List.copyOf(dropped);
  }

  /**
   * If the program may hold such an id, the session runs no more of its code: see {@link TakenIds}.
   */
  static void moveTakenIdsIfCertain(SessionState state) {
    EditLog log = state.log;
    long[] created = log.objects.ids().filter(log.objects::isCreated).toArray();
    if (state.takenIds.findAmong(created).isPresent()) {
      tryToMove(state).ifPresent(reason -> LOG.log(System.Logger.Level.DEBUG, reason));
    }
  }

  /** Gives other ids to the new objects whose ids the copy has used. Both had them offline. */
  static void moveTakenIds(SessionState state) {
    Optional<String> refusal = tryToMove(state);
    if (refusal.isPresent()) {
      throw new KeelsonException(refusal.get());
    }
  }

  /** Returns why it cannot. The clashes then stay. */
  private static Optional<String> tryToMove(SessionState state) {
    List<Clash> clashes = state.findClashes();
    if (clashes.stream().anyMatch(Copies::showsUnrecordedSave)) {
      return Optional.of(SessionState.SAVED_FROM_A_COPY);
    }
    List<Clash> taken =
        clashes.stream().filter(clash -> clash.type().equals(Clash.TAKEN_ID)).toList();
    if (taken.isEmpty()) {
      return Optional.empty();
    }
    List<RecordedEdit> edits = state.log.edits();
    ObjectSet moved = ObjectSet.of(taken.stream().mapToLong(Clash::id).toArray());
    List<RecordedEdit> unsealed = edits.stream().filter(edit -> edit.evidence.seal() == 0).toList();
    if (!Renumbering.canMove(unsealed, moved) || mayMeanTheCopys(state, moved)) {
      return Optional.of(
          "Nothing was resolved. The objects of \"%s\" need other ids, and the references to them cannot be told for certain. Discard it."
              .formatted(taken.getFirst().edit().label()));
    }
    Renumbering moves =
        Renumbering.ofUncommitted(moved, SpareIds.inSameArea(state.shared, state.log.cache));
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
    state.spareIds.clear();
    return Optional.empty();
  }

  /**
   * True unless all edits that mention the ids, and all displays before them, are certain to
   * precede the copy's save. What an edit read does not tell, since it may have taken a reference
   * from a display.
   */
  private static boolean mayMeanTheCopys(SessionState state, ObjectSet ids) {
    PageMasks created = new PageMasks();
    long seen = 0;
    long seenAtLastMention = 0;
    for (RecordedEdit edit : state.log.edits()) {
      Footprint objects = edit.objects;
      created.addAll(objects.created());
      // An offline edit's snapshot may be older than an earlier display's.
      seen = Math.max(seen, Math.min(edit.newestShown, state.newestShown()));
      seen = Math.max(seen, Math.max(objects.snapshot(), objects.newestRead()));
      if (UsedIds.foundBy(edit).anyMatch(ids::contains)
          || UsedIds.writtenBy(edit).anyMatch(id -> ids.contains(id) && !created.contains(id))) {
        return true;
      } else if (objects.created().intersects(ids)
          || objects.readUnsaved().intersects(ids)
          || UsedIds.writtenBy(edit).anyMatch(ids::contains)) {
        seenAtLastMention = seen;
      }
    }
    return mayBeUsedAt(state, ids, Math.min(seenAtLastMention, state.readIndex()));
  }

  private static boolean mayBeUsedAt(SessionState state, ObjectSet ids, long commit) {
    try (Snapshot then = state.history.asOf(commit)) {
      then.prefetch(ids.toArray());
      return LongStream.of(ids.toArray()).anyMatch(id -> StoredVersions.of(then, id) != 0);
    } catch (SnapshotTooOldException expired) {
      return true;
    }
  }

  /**
   * A backup has no record of the saves of release 0.5.0, but it has the objects that they created.
   */
  private static boolean showsUnrecordedSave(Clash clash) {
    RecordedEdit edit = (RecordedEdit) clash.edit();
    return clash.type().equals(Clash.TAKEN_ID) && edit.isUnverified() && edit.evidence.run() == 0;
  }
}
