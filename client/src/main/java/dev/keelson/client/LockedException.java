package dev.keelson.client;

/** Another client has locked an object, or this client has lost a lock that it relied on. */
public final class LockedException extends KeelsonException {
  public LockedException(String message) {
    super(message);
  }
}
