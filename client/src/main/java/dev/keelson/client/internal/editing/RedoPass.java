package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.Write;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a new log, in which the edits that clash, and those that this affects, have run again. */
final class RedoPass {
  final EditLog log;

  /** The objects that will never exist if the session takes this log. */
  final PageMasks gone = new PageMasks();

  /** By serial number, in order. */
  final Map<Long, Drafter.Result> redone = new LinkedHashMap<>();

  /** See {@link DoubtfulIds}. It lacks those that the user has accepted. */
  final Set<Long> doubtful = new HashSet<>();

  /** The session's edits that rest, however indirectly, on one that created a doubtful object. */
  final Set<RecordedEdit> dependents = new LinkedHashSet<>();

  private final SessionState state;
  private final Drafter drafter;
  private final List<Clash> clashes;
  private final Accepted accepted;
  private final long present;

  /** The objects in whose collections an element has moved. */
  private final Set<Long> shifted = new HashSet<>();

  // What the edits that have been redone so far now change.
  private final PageMasks rewritten = new PageMasks();
  private final PageMasks addedTo = new PageMasks();
  private final Changes changed = new Changes();
  private boolean changesMembers;

  RedoPass(SessionState state, Drafter drafter, List<Clash> clashes, Accepted accepted) {
    this.state = state;
    this.drafter = drafter;
    this.clashes = clashes;
    this.accepted = accepted;
    present = state.readIndex();
    log = new EditLog(state.log.cache);
    gone.addAll(state.abandoned);
  }

  /** Runs the edits, whose objects keep their ids as {@link NewIds} says. */
  RedoPass run() {
    noteShifts();
    Set<Edit> clashing = new HashSet<>();
    clashes.forEach(clash -> clashing.add(clash.edit()));
    Withdrawn withdrawn = new Withdrawn();
    Withdrawn doubted = new Withdrawn();
    DoubtfulIds doubts = new DoubtfulIds();
    boolean hasSources =
        state.log.edits().stream().anyMatch(edit -> !edit.creations.sources().isEmpty());
    for (RecordedEdit edit : state.log.edits()) {
      if (!clashing.contains(edit) && !withdrawn.support(edit) && !isAffected(edit)) {
        log.add(edit);
        continue;
      }
      withdrawn.add(edit);
      RecordedEdit again = redo(edit, new NewIds(edit.creations.losing(shifted), edit::value));
      onRedone(again);
      if (hasSources) {
        for (long id : again.written()) {
          noteShift(id, edit.value(id), again.value(id));
        }
      }
      if (doubted.support(edit) || doubted.support(again)) {
        dependents.add(edit);
      }
      Set<Long> ids = doubts.between(edit, again);
      ids.removeIf(state.heldIds::isAccepted);
      if (doubtful.addAll(ids) || dependents.contains(edit)) {
        doubted.add(again);
      }
    }
    return this;
  }

  /**
   * Repeats another pass, but with new ids in place of some. It ends at a dependent edit that fails
   * for want of them.
   */
  RedoPass runLike(RedoPass other, Set<Long> withheld) {
    for (RecordedEdit edit : state.log.edits()) {
      if (other.redone.get(edit.serial) instanceof Drafter.Result result) {
        List<Long> ids =
            result.created().stream()
                .map(id -> edit.objects.created().contains(id) && !withheld.contains(id) ? id : 0L)
                .toList();
        try {
          redo(edit, NewIds.dictated(ids));
        } catch (RuntimeException e) {
          if (e instanceof UnavailableException || !other.dependents.contains(edit)) {
            throw e;
          }
          break;
        }
      } else {
        log.add(edit);
      }
    }
    return this;
  }

  private RecordedEdit redo(RecordedEdit edit, NewIds ids) {
    accepted.add(edit);
    try {
      Drafter.Result result = drafter.redo(edit, log, present, gone, accepted, ids);
      redone.put(edit.serial, result);
      return result.edit();
    } catch (NoSuchObjectException missing) {
      var refusal =
          new NoSuchObjectException(
              ("Nothing was redone, because \"%s\" needs an object that would be gone. Settle the"
                      + " clashes with resolve or keepMine, or discard that edit. %s")
                  .formatted(edit.label(), missing.getMessage()));
      refusal.initCause(missing);
      throw refusal;
    }
  }

  private void noteShifts() {
    Map<Edit, Set<Long>> sources = new HashMap<>();
    try (Past past = new Past(state.history)) {
      for (Clash clash : clashes) {
        long id = clash.id();
        if (clash.edit() instanceof RecordedEdit edit
            && clash.entry().isEmpty()
            && BaseView.isObject(id)
            && sources.computeIfAbsent(edit, unused -> edit.creations.sourceIds()).contains(id)) {
          try {
            noteShift(id, past.asOf(edit.objects.snapshot()).get(id), past.asOf(present).get(id));
          } catch (SnapshotTooOldException expired) {
            shifted.add(id);
          }
        }
      }
    }
  }

  private void noteShift(long id, byte @Nullable [] before, byte @Nullable [] after) {
    if (before != null
        && after != null
        && !Arrays.equals(before, after)
        && StoredForms.installed().hasMovedElement(before, after)) {
      shifted.add(id);
    }
  }

  private void onRedone(RecordedEdit edit) {
    edit.objects.writes().forEach(write -> rewritten.add(write.id()));
    changesMembers |=
        edit.objects.writes().stream()
            .anyMatch(
                write ->
                    write.kind() == Write.Kind.DELETE || Membership.markOf(write.value()) != null);
    edit.added.keySet().forEach(addedTo::add);
    edit.indexes.forEach((index, use) -> changed.of(index).putAll(use.changed()));
  }

  /** Whether an edit read, or wrote over, something that the redone ones now change. */
  private boolean isAffected(RecordedEdit edit) {
    return rewritten.intersects(edit.reads)
        || rewritten.intersects(edit.objects.readUnsaved())
        || edit.sumsRead.keySet().stream().anyMatch(addedTo::contains)
        || edit.objects.writes().stream().anyMatch(write -> rewritten.contains(write.id()))
        || edit.added.keySet().stream().anyMatch(rewritten::contains)
        || edit.indexes.entrySet().stream()
            .anyMatch(
                use ->
                    rewritten.contains(use.getKey().root())
                        || (changesMembers
                            && use.getKey().type().equals(Membership.NODE)
                            && use.getValue().canClash()
                            && edit.body != null)
                        || use.getValue().hasReadAnyOf(changed.of(use.getKey())));
  }
}
