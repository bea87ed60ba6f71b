package dev.keelson.client;

import java.util.List;

/** A change would break a rule of a table's index. Nothing has been changed. */
public abstract sealed class ConstraintException extends KeelsonException
    permits DanglingReferenceException, DuplicateKeyException {
  private static final long serialVersionUID = 1;

  private final transient List<Long> members;

  ConstraintException(String message, List<Long> members) {
    super(message);
    this.members = List.copyOf(members);
  }

  /** The members that share the key, or the first 100 that hold the reference. */
  public List<Long> members() {
    return members;
  }
}
