package dev.keelson.client.internal.undo;

import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Undoes.Kind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The messages of undos and reverts. They are read only where a commit's record has no {@link
 * Undoes}, because its client or the cluster was of release 0.7.0 or earlier.
 */
public final class UndoMessages {
  private static final Pattern UNDO =
      Pattern.compile(
          UndoCommits.MESSAGE + "(\\d{1,18})(?:, part (\\d+) of (\\d+)(?:\\. If it stops.*)?)?");

  private static final Pattern REVERT =
      Pattern.compile("(?s)Revert commits (\\d{1,18}) to (\\d{1,18}) by (.*)");

  /** A revert of an author's commits from the first to the last. */
  record Span(long first, long last, String author) {}

  private UndoMessages() {}

  public static String ofUndo(long commit) {
    return UndoCommits.MESSAGE + commit;
  }

  public static String ofPart(long commit, int part, int parts) {
    return ofUndo(commit)
        + ", part "
        + part
        + " of "
        + parts
        + (part < parts ? ". If it stops here, undo " + commit + " again" : "");
  }

  public static String ofRevert(long first, long last, String author) {
    return "Revert commits " + first + " to " + last + " by " + author;
  }

  static Undoes undoIn(String message) {
    Matcher undo = UNDO.matcher(message);
    if (!undo.matches()) {
      return Undoes.NOTHING;
    }
    String part = undo.group(2);
    Kind kind = part == null ? Kind.UNDO : part.equals(undo.group(3)) ? Kind.LAST_PART : Kind.PART;
    return Undoes.of(kind, Long.parseLong(undo.group(1)));
  }

  static @Nullable Span revertIn(String message) {
    Matcher revert = REVERT.matcher(message);
    return revert.matches()
        ? new Span(
            Long.parseLong(revert.group(1)), Long.parseLong(revert.group(2)), revert.group(3))
        : null;
  }
}
