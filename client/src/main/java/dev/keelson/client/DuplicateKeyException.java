package dev.keelson.client;

import java.util.List;

/** Two members of a table would have the same key in a unique index. */
public final class DuplicateKeyException extends ConstraintException {
  private static final long serialVersionUID = 1;

  public DuplicateKeyException(String message, List<Long> members) {
    super(message, members);
  }
}
