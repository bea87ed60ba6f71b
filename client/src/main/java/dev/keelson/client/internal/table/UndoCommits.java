package dev.keelson.client.internal.table;

import dev.keelson.client.Database;
import dev.keelson.client.SnapshotTooOldException;

/**
 * Recognises the commits of undos. Release 0.5.0 lets one put the journal of a finished import or
 * copy back to loading. Such a load's objects may be in use, so it must count as complete.
 */
public final class UndoCommits {
  /** An undo's message is this and the undone commit's number. */
  public static final String MESSAGE = "Undo commit ";

  private UndoCommits() {}

  /** False for a commit that has left the history. */
  public static boolean includes(Database database, long commit) {
    try {
      return database.history().commit(commit).message().startsWith(MESSAGE);
    } catch (SnapshotTooOldException e) {
      return false;
    }
  }
}
