package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.ObjectSet;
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

  /** The same for the ids that a merge holds. */
  static void checkMerged(SessionState state, Set<Long> held) {
    if (state.givenUp.pageCount() > 0) {
      Set<Long> used = new TreeSet<>(held);
      used.removeIf(id -> !state.givenUp.contains(id) || !state.isCommitted(id));
      refuse(used);
    }
  }

  /** Whether the body of a save needs {@link #checkSaved}. */
  static boolean mayBeHeld(SessionState state) {
    return state.givenUp.pageCount() > 0 && state.keeper instanceof FileKeeper;
  }

  /** The same for the ids that the body of a save holds. */
  static void checkSaved(SessionState state, Tx tx, Set<Long> held) {
    Set<Long> used = new TreeSet<>(held);
    used.removeIf(id -> !state.givenUp.contains(id) || tx.version(id) == 0);
    refuse(used);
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
