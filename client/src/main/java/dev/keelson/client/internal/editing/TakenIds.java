package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Ids that name both a new object of the edits and one that a copy of the file has saved. They can
 * be changed only if the edits mean their own objects by them throughout.
 */
final class TakenIds {
  private TakenIds() {}

  /**
   * Refuses a new edit that uses the copy's object under an id which the program may still hold for
   * one of its own, unless the edit has come by the id in what it read.
   */
  static void checkNotHeld(SessionState state, RecordedEdit edit, LongPredicate isTaken) {
    refuse(UsedIds.heldBy(state, edit, id -> state.givenUp.contains(id) && isTaken.test(id)));
  }

  /** The same for the ids in a merge's result, given those in the values that it merged. */
  static void checkMerged(SessionState state, LongStream result, LongStream given) {
    if (state.givenUp.pageCount() > 0) {
      Set<Long> used = new TreeSet<>();
      result.filter(state.givenUp::contains).forEach(used::add);
      given.forEach(used::remove);
      used.removeIf(id -> !state.isCommitted(id));
      refuse(used);
    }
  }

  /** The same for the body of a save, which this runs. The transaction has the edits' writes. */
  static void runChecked(SessionState state, Tx tx, Runnable body) {
    if (state.givenUp.pageCount() == 0 || !(state.keeper instanceof FileKeeper)) {
      body.run();
      return;
    }
    Map<Long, Integer> before = countReferences(state, tx);
    Set<Long> used = new TreeSet<>();
    Set<Long> read = new HashSet<>();
    Set<Long> found = new HashSet<>();
    tx.followReads(
        (id, need) -> {
          used.add(id);
          boolean isOwn = tx.hasCreated(id) && !state.log.objects.isCreated(id);
          if (need == BaseView.Need.VALUE && tx.at.exists() && !isOwn && read.add(id)) {
            Renumbering.referencesIn(tx.at.copyOfValue()).forEach(found::add);
          }
        },
        body);
    countReferences(state, tx)
        .forEach(
            (id, count) -> {
              if (count > before.getOrDefault(id, 0)) {
                used.add(id);
              }
            });
    used.removeIf(id -> !state.givenUp.contains(id) || found.contains(id) || tx.version(id) == 0);
    refuse(used);
  }

  private static Map<Long, Integer> countReferences(SessionState state, Tx tx) {
    Map<Long, Integer> counts = new HashMap<>();
    tx.forEachReference(state.references, id -> counts.merge(id, 1, Integer::sum));
    return counts;
  }

  private static void refuse(Set<Long> used) {
    if (!used.isEmpty()) {
      throw new NoSuchObjectException(
          ("Object %d is no longer the one that this session created: a copy of its file has saved"
                  + " another under that id. Look the object up within the edit, or reopen the session.")
              .formatted(used.iterator().next()));
    }
  }

  /**
   * True unless all edits that mention the ids, and all displays before them, are certain to
   * precede the copy's save. What an edit read does not tell, since it may have taken a reference
   * from a display.
   */
  static boolean mayMeanTheCopys(SessionState state, ObjectSet ids) {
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
}
