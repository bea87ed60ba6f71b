package dev.keelson.protocol;

/** Bytes that are not what their format says. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }
}
