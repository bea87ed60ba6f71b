package dev.keelson.client;

/**
 * A call failed. Unless this is an {@link InDoubtException} or an {@link UndoIncompleteException},
 * its transaction had no effect.
 */
public class KeelsonException extends RuntimeException {
  public KeelsonException(String message) {
    super(message);
  }

  public KeelsonException(String message, Throwable cause) {
    super(message, cause);
  }
}
