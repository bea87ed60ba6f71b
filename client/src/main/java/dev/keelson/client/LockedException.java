package dev.keelson.client;

/**
 * Another client has locked or claimed an object, or this client has lost a lock or claim that it
 * relied on.
 */
public final class LockedException extends KeelsonException {
  public LockedException(String message) {
    super(message);
  }
}
