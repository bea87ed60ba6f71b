package dev.keelson.client;

/** The object was deleted or never existed. */
public final class NoSuchObjectException extends KeelsonException {
  public NoSuchObjectException(String message) {
    super(message);
  }
}
