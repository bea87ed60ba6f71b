package dev.keelson.client;

/** This client may not connect, or may not do this. */
public final class AccessDeniedException extends KeelsonException {
  public AccessDeniedException(String message) {
    super(message);
  }
}
