package dev.keelson.client;

/** The cluster refused the work until the timeout, because it is too busy or a disk is full. */
public final class OverloadedException extends KeelsonException {
  public OverloadedException(String message) {
    super(message);
  }
}
