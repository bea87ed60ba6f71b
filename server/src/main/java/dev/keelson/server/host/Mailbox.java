package dev.keelson.server.host;

/**
 * Carries messages from one agent to another, in order and without loss. A message must not change
 * once it is sent.
 *
 * <p>Sending never waits. The bound is kept by the sender, which takes on no new work while the
 * mailbox is full. Every agent always takes its mail, so two full mailboxes cannot deadlock.
 */
public interface Mailbox<T> {
  /** How many undelivered small messages make a mailbox full. */
  int CAPACITY = 1 << 14;

  /** A message takes one more place for each so many bytes that it keeps alive. */
  int PLACE_BYTES = 2 << 10;

  void send(T message);

  /** Sends a message that keeps this much memory alive. A mailbox that can be full counts it. */
  default void send(T message, long bytes) {
    send(message);
  }

  static long places(long bytes) {
    return 1 + bytes / PLACE_BYTES;
  }

  boolean isFull();
}
