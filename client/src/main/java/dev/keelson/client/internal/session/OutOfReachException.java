package dev.keelson.client.internal.session;

import dev.keelson.client.KeelsonException;

/**
 * The replicas that answered lack a snapshot's versions, but one that did not may have them. It
 * never reaches the application: the view moves to a later snapshot if it can, and otherwise asks
 * again.
 */
public final class OutOfReachException extends KeelsonException {
  OutOfReachException(String message) {
    super(message);
  }
}
