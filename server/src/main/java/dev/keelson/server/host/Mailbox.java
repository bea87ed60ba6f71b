package dev.keelson.server.host;

/**
 * Carries messages from one agent to another, in order and without loss. A message must not change
 * once it is sent.
 *
 * <p>Sending never waits. The bound is kept by the sender, which takes on no new work while the
 * mailbox is full. Every agent always takes its mail, so two full mailboxes cannot deadlock.
 */
public interface Mailbox<T> {
  /** How many undelivered messages make a mailbox full. */
  int CAPACITY = 1 << 14;

  void send(T message);

  boolean isFull();
}
