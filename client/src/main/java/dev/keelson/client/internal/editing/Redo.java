package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.index.IndexId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * One redo: it builds a new log, and changes the session only if all of that succeeds.
 *
 * <p>A later edit may use a {@linkplain DoubtfulIds doubtful} object only if it looks that up. No
 * record of its reads can tell, since it may read all the objects and then pick one by an id that
 * it holds. So the redo is also tried with new ids for those objects. An edit that then makes the
 * same changes does not depend on the old ids.
 */
final class Redo {
  private final SessionState state;
  private final Drafter drafter;
  private final List<Clash> listed;

  Redo(SessionState state, Drafter drafter, List<Clash> listed) {
    this.state = state;
    this.drafter = drafter;
    // A key can come back to an entry that was listed long ago, so a clash ends with its edit.
    Set<Edit> unsaved = new HashSet<>(state.log.edits());
    this.listed = listed.stream().filter(clash -> unsaved.contains(clash.edit())).toList();
  }

  List<Edit> run() {
    List<Clash> clashes = acceptedClashes();
    if (clashes.isEmpty()) {
      return List.of();
    }
    RedoPass pass = newPass(clashes).run();
    RedoPass trial = pass;
    Set<Long> tried = new HashSet<>();
    while (!pass.dependents.isEmpty() && tried.addAll(pass.doubtful)) {
      trial = newPass(clashes).runLike(pass, tried);
      pass = newPass(clashes).run(); // The program may keep what its bodies' last runs tell it.
    }
    acceptedClashes(); // A colleague may have committed while the bodies ran.
    checkSameChanges(pass, trial);
    state.replace(pass.log, pass.gone);
    state.heldIds.onRedone(pass.doubtful);
    return pass.redone.values().stream().<Edit>map(Drafter.Result::edit).toList();
  }

  private RedoPass newPass(List<Clash> clashes) {
    return new RedoPass(state, drafter, clashes, new Accepted(listed));
  }

  /** Refuses the redo at the first dependent edit that did something else in the trial. */
  private void checkSameChanges(RedoPass pass, RedoPass trial) {
    Map<Long, Long> realIds = new HashMap<>();
    for (RecordedEdit edit : state.log.edits()) {
      if (pass.redone.get(edit.serial) instanceof Drafter.Result real) {
        Drafter.Result tried = trial.redone.get(edit.serial);
        if (tried != null) {
          for (int n = 0; n < Math.min(tried.created().size(), real.created().size()); n++) {
            realIds.put(tried.created().get(n), real.created().get(n));
          }
        }
        if (pass.dependents.contains(edit) && (tried == null || !isSame(tried, real, realIds))) {
          Set<Long> used = UsedIds.of(real.edit(), pass.doubtful::contains);
          throw state.heldIds.refuse(edit, used.isEmpty() ? pass.doubtful : used);
        }
      }
    }
  }

  /**
   * A body that goes through a table or a set creates its objects in the order of ids. So if they
   * differ by position, this pairs them by value in {@code realIds}.
   */
  private static boolean isSame(
      Drafter.Result tried, Drafter.Result real, Map<Long, Long> realIds) {
    Set<Object> changes = Renumbering.changesOf(real.edit(), Map.of());
    if (changes.equals(Renumbering.changesOf(tried.edit(), realIds))) {
      return true;
    }
    Map<Object, Queue<Long>> byValue = new HashMap<>();
    for (long id : real.created()) {
      Object value = Renumbering.contentOf(real.edit().value(id), Map.of());
      byValue.computeIfAbsent(value, unused -> new ArrayDeque<>()).add(id);
    }
    for (long id : tried.created()) {
      Queue<Long> alike = byValue.get(Renumbering.contentOf(tried.edit().value(id), realIds));
      if (alike == null || alike.isEmpty()) {
        return false;
      }
      realIds.put(id, alike.remove());
    }
    return changes.equals(Renumbering.changesOf(tried.edit(), realIds));
  }

  /** The present clashes. Throws if one is with something that was neither listed nor shown. */
  private List<Clash> acceptedClashes() {
    Accepted accepted = new Accepted(listed);
    List<Clash> clashes = state.findClashes();
    for (Clash clash : clashes) {
      if (clash.isSavedCopy() || !isKnown(clash, accepted)) {
        state.reserver.onRefused(clashes);
        throw state.conflict(
            clash,
            "Nothing was redone, because this clash of \"%s\" has been neither listed nor"
                + " displayed. Call clashes(), show the user the list, and redo that.");
      }
    }
    return clashes;
  }

  private boolean isKnown(Clash clash, Accepted accepted) {
    long id = clash.id();
    if (clash.entry().orElse(null) instanceof EditingSession.EntryChange entry) {
      return accepted.has(id, entry.key(), entry.currentId())
          || (state.shownEntries.of(new IndexId(id, clash.type()), entry.key())
                  instanceof ShownEntries.Sight sight
              && sight.id() == entry.currentId());
    }
    LongPredicate wasShown =
        object -> clash.currentVersion() <= state.shownVersions.of(object).orElse(0);
    return clash.currentVersion() <= accepted.versionOf(id)
        || wasShown.test(id)
        || (((RecordedEdit) clash.edit()).sumsRead.containsKey(id)
            && state
                .shared
                .runner
                .read(state.log.cache, view -> ClashFinder.partsOf(view, id))
                .stream()
                .anyMatch(wasShown::test));
  }
}
