package dev.keelson.client;

/** An object or a transaction is larger than Keelson allows. */
public final class LimitExceededException extends KeelsonException {
  public LimitExceededException(String message) {
    super(message);
  }
}
