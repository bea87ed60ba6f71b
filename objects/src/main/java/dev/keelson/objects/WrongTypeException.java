package dev.keelson.objects;

import dev.keelson.client.KeelsonException;

/** An object is not what the reference, root or field says that it is. */
public final class WrongTypeException extends KeelsonException {
  /** Made by the library. */
  public WrongTypeException(String message) {
    super(message);
  }

  /** Made by the library. */
  public WrongTypeException(String message, Throwable cause) {
    super(message, cause);
  }
}
