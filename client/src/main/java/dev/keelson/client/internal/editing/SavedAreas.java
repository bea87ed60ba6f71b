package dev.keelson.client.internal.editing;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import org.jspecify.annotations.Nullable;

/** Checks before a save that each object goes to the area that it is meant for, and may. */
final class SavedAreas {
  private SavedAreas() {}

  static void check(SessionState state) {
    if (refusalOf(state.log) != null) {
      state.readIndex(); // A grant may be on its way.
      if (refusalOf(state.log) instanceof KeelsonException refusal) {
        throw refusal;
      }
    }
  }

  private static @Nullable KeelsonException refusalOf(EditLog log) {
    Rights rights = log.cache.rights();
    for (RecordedEdit edit : log.edits()) {
      if (!rights.isRestricted() && edit.evidence.areas().isEmpty()) {
        continue;
      }
      for (long id : edit.changedIds().toArray()) {
        if (!rights.mayWrite(Ids.page(id))) {
          return new AccessDeniedException(
              "The group %s may not change object %d. Nothing was saved. To save the other edits, discard \"%s\"."
                  .formatted(rights.group(), id, edit.label()));
        } else if (edit.evidence.areaOf(id) instanceof String meant
            && !AreaChoice.liesIn(rights, id, meant)) {
          return new KeelsonException(
              ("Nothing was saved, because object %d of \"%s\" belongs in the area %s, and its id is"
                      + " another's since a restore or a take-over. Open the session again with the"
                      + " right to write that area, or discard this edit.")
                  .formatted(id, edit.label(), meant));
        }
      }
    }
    return null;
  }
}
