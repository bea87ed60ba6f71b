package dev.keelson.client;

import java.util.List;

/**
 * An {@linkplain History#undo undo} that takes several commits has stopped before its last. The
 * cause says why. Once that is dealt with, the same undo goes on where this one ended.
 *
 * <p>Reading a sum that such an undo changes throws this too, from its first commit until its last.
 * The reader's own transaction has then had no effect.
 */
public final class UndoIncompleteException extends KeelsonException {
  private static final long serialVersionUID = 1;

  private final transient List<Long> parts;

  public UndoIncompleteException(long commit, List<Long> parts, RuntimeException cause) {
    super(
        ("The undo of commit %d is unfinished, and only some objects may be back (parts committed:"
                + " %d). Run the same undo again to finish it. It stopped because: %s")
            .formatted(commit, parts.size(), cause.getMessage()),
        cause);
    this.parts = List.copyOf(parts);
  }

  /** For the reader of a sum. It has no cause, and lists no parts. */
  public UndoIncompleteException(long commit, long sum) {
    super(
        ("Sum#%2$d has no total while the undo of commit %1$d is unfinished, since only some of its"
                + " objects are back. Wait for that undo, or finish it with `keelson undo %1$d`. If"
                + " that cannot be done, as in a copy or a restored backup, add --release-sum %2$d.")
            .formatted(commit, sum));
    parts = List.of();
  }

  /**
   * The commits that it is known to have made, in order, with those of earlier calls. To give the
   * undo up, undo these newest first.
   */
  public List<Long> parts() {
    return parts;
  }
}
