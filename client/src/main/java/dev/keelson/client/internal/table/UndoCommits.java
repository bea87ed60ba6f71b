package dev.keelson.client.internal.table;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.SnapshotTooOldException;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognises the commits of undos. Release 0.5.0 lets one put the journal of a finished import or
 * copy back to loading. Such a load's objects may be in use, so it must count as complete.
 */
public final class UndoCommits {
  /** An undo's message is this and the undone commit's number. */
  public static final String MESSAGE = "Undo commit ";

  private static final Pattern REVERT =
      Pattern.compile("Revert commits (\\d{1,18}) to (\\d{1,18}) by ");

  private static final Pattern UNDO = Pattern.compile(MESSAGE + "(\\d{1,18})");

  private UndoCommits() {}

  /** The commit that an undo's message names, or 0 for any other message. */
  public static long undoneBy(String message) {
    Matcher undo = UNDO.matcher(message);
    return undo.matches() ? Long.parseLong(undo.group(1)) : 0;
  }

  /** The message of a commit that takes back an author's commits from one to another. */
  public static String messageOfRevert(long first, long last, String author) {
    return "Revert commits %d to %d by %.256s".formatted(first, last, author);
  }

  private static boolean mayUndo(String message, long commit) {
    Matcher revert = REVERT.matcher(message);
    return message.equals(MESSAGE + commit)
        || (revert.lookingAt()
            && Long.parseLong(revert.group(1)) <= commit
            && commit <= Long.parseLong(revert.group(2)));
  }

  /** Tells whether the history has an undo of a commit. Each call goes on where the last ended. */
  public static BooleanSupplier search(long commit, LongFunction<Stream<Commit>> commitsAfter) {
    long[] searched = {commit};
    return () -> {
      for (Iterator<Commit> later = commitsAfter.apply(searched[0]).iterator(); later.hasNext(); ) {
        Commit next = later.next();
        if (mayUndo(next.message(), commit)) {
          return true;
        }
        searched[0] = next.number();
      }
      return false;
    };
  }

  /** False for a commit that has left the history. */
  public static boolean includes(Database database, long commit) {
    try {
      return database.history().commit(commit).message().startsWith(MESSAGE);
    } catch (SnapshotTooOldException e) {
      return false;
    }
  }
}
