package dev.keelson.client.internal.table;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.SnapshotTooOldException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  private static final Pattern UNDO =
      Pattern.compile(MESSAGE + "(\\d{1,18})(?:, part (\\d+) of (\\d+)(?:\\. If it stops.*)?)?");

  private UndoCommits() {}

  /** The message of one commit of an undo that takes several. */
  public static String messageOfPart(long commit, int part, int parts) {
    return MESSAGE
        + commit
        + ", part "
        + part
        + " of "
        + parts
        + (part < parts ? ". If it stops here, undo " + commit + " again" : "");
  }

  /** The commit that one with this message has undone, or finished undoing. Otherwise 0. */
  public static long undoneBy(String message) {
    Matcher undo = UNDO.matcher(message);
    return undo.matches() && isLast(undo) ? Long.parseLong(undo.group(1)) : 0;
  }

  /** The commit of whose undo one with this message is a part. Otherwise 0. */
  public static long partlyUndoneBy(String message) {
    Matcher undo = UNDO.matcher(message);
    return undo.matches() && undo.group(2) != null ? Long.parseLong(undo.group(1)) : 0;
  }

  private static boolean isLast(Matcher undo) {
    return Objects.equals(undo.group(2), undo.group(3));
  }

  /** The parts of a commit's unfinished undo, in order, without those that are undone in turn. */
  public static List<Long> partsMade(long commit, Stream<Commit> later) {
    TreeSet<Long> inForce = new TreeSet<>();
    Set<Long> lastParts = new HashSet<>();
    // For a part, its undo, the undo of that and so on: the part.
    Map<Long, Long> origins = new HashMap<>();
    later.forEach(
        next -> {
          Matcher undo = UNDO.matcher(next.message());
          long undone = undo.matches() ? Long.parseLong(undo.group(1)) : 0;
          Long part = undone == commit ? Long.valueOf(next.number()) : origins.get(undone);
          if (part != null && (undone == commit || isLast(undo))) {
            origins.put(next.number(), part);
            if (!inForce.remove(part)) {
              inForce.add(part);
            }
            if (undone == commit && isLast(undo)) {
              lastParts.add(part);
            }
          }
        });
    return inForce.reversed().stream()
        .takeWhile(part -> !lastParts.contains(part))
        .sorted()
        .toList();
  }

  /** The message of a commit that takes back an author's commits from one to another. */
  public static String messageOfRevert(long first, long last, String author) {
    return "Revert commits %d to %d by %.256s".formatted(first, last, author);
  }

  private static boolean mayUndo(String message, long commit) {
    Matcher revert = REVERT.matcher(message);
    return undoneBy(message) == commit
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
