package dev.keelson.server.host;

import dev.keelson.server.wire.PeerMessage;

/** One agent's way to the nodes. */
public interface PeerSender {
  /**
   * Queues a message, to leave after the agent's step. It may be lost, when the link is down or too
   * far behind, but is never duplicated. One agent's messages on one lane (bulk or not) keep their
   * order. A message must not change once it is sent, since another thread may encode it.
   */
  void send(int node, PeerMessage message);
}
