package dev.keelson.client;

/** Objects that one client has locked. It expires within 10 seconds of that client's silence. */
public interface Checkout extends AutoCloseable {
  /** Asks the cluster whether the lock still stands. */
  boolean isHeld();

  /** Releases the objects. */
  @Override
  void close();
}
