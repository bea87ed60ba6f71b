package dev.keelson.client.internal.editing;

import dev.keelson.client.Outcome;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Step;
import java.util.stream.LongStream;

/**
 * Keeps a session beyond its process. The defaults are for one that lives in memory alone. Callers
 * hold the session's lock, except for {@link #checkOpen}, {@link #verify}, {@link #needsRebase},
 * {@link #checkUnsavedIn}, {@link #checkUnsavedInOutage} and {@link #decide}, which displays use.
 */
interface Keeper {
  /** Throws if the session has been closed. */
  default void checkOpen() {}

  /** Throws if the session may not be changed. */
  default void checkWritable() {
    checkOpen();
  }

  /**
   * Throws if the edits belong to another database or history.
   *
   * @param mayAsk whether it may wait for the cluster. If not, it goes by what the cache knows.
   */
  default void verify(boolean mayAsk) {}

  /** Whether the client has moved to another history, where {@link #rebase} may follow it. */
  default boolean needsRebase() {
    return false;
  }

  /** Carries the open session over to the client's history, or throws and changes nothing. */
  default void rebase() {}

  /** Throws if the view has the edits already, since somebody else has saved them. */
  default void checkUnsavedIn(View view, EditLog log) {}

  /** The same while no node can be reached. It asks only what the display cannot do without. */
  default void checkUnsavedInOutage(View view, EditLog log) {
    checkUnsavedIn(view, log);
  }

  default boolean takesEditsOffline() {
    return true;
  }

  /** Comes before each new edit. */
  default void prepareEdit(boolean isOnline) {}

  /** An empty page for new ids that needs no cluster, or 0. */
  default long takeSparePage(String area) {
    return 0;
  }

  /** Is told of each id that is given out offline. */
  default void onSpareId(long id) {}

  /** See {@link Step.Evidence#seal}. It is for an edit that changes these objects. */
  default long seal(LongStream changed) {
    return 0;
  }

  /** For an edit that is about to join this log. */
  Step.Evidence evidence(Footprint objects, EditLog log, long seal);

  /** Stores an edit that has just joined the session's log, or throws. */
  default void onAdded(RecordedEdit edit) {}

  /** Stores a log that is about to replace the session's, or throws. */
  default void onReplacing(EditLog next, PageMasks abandoned) {}

  /** Stores what a display has shown. Does not throw. */
  default void onShown() {}

  /** Comes before a save's transaction. */
  default void prepareSave() {}

  /** Begins each attempt to save. */
  default void beginSave(Tx tx) {}

  /** Ends the body of each attempt to save. */
  default void completeSave(Tx tx) {}

  /** What became of a save, without the cluster's memory of its transaction. */
  default Outcome decide(SaveAttempt save) {
    return new Outcome.Unknown();
  }

  /** Stores the outcome of the last save, if that is known and not stored yet. Does not throw. */
  default void noteOutcome() {}

  default void close() {}
}
