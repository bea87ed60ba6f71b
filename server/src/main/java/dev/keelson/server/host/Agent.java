package dev.keelson.server.host;

/**
 * A part of a node's logic that owns its state. It runs on one thread at a time, which need not
 * always be the same, and reaches other agents only through a {@link Mailbox}. An exception from an
 * agent means a broken invariant, and the host must stop the node.
 */
public interface Agent {
  /** The number of the agent that has the log and the replicas. Gateways are numbered from 1. */
  int CORE = 0;

  /** The number of the agent that validates and orders commits. No gateway's is as high. */
  int SEQUENCER = 7;

  /**
   * Does the work that the events and messages since the last step have made due, in batches. The
   * host calls it after each batch of those, and then flushes what was sent and appended.
   *
   * @return the time by which to call it again if nothing happens
   */
  long step();
}
