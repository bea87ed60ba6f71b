package dev.keelson.client;

import java.util.List;

/** A declared reference would lead to an object that is deleted, or is in no table. */
public final class DanglingReferenceException extends ConstraintException {
  private static final long serialVersionUID = 1;

  private final long target;

  public DanglingReferenceException(String message, long target, List<Long> users) {
    super(message, users);
    this.target = target;
  }

  /** The object that the {@link #members} refer to. */
  public long target() {
    return target;
  }
}
