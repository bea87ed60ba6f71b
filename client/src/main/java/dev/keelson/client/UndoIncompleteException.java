package dev.keelson.client;

import java.util.List;

/**
 * An {@linkplain History#undo undo} that takes several commits has stopped before its last. The
 * cause says why. Once that is dealt with, the same undo goes on where this one ended.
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

  /**
   * The commits that it is known to have made, in order, with those of earlier calls. To give the
   * undo up, undo these newest first.
   */
  public List<Long> parts() {
    return parts;
  }
}
