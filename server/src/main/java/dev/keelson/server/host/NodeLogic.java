package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;

/**
 * What a host tells a node's logic, always from one thread. An exception from any of these means a
 * broken invariant, and the host must stop the node.
 */
public interface NodeLogic {
  void onMessage(int from, PeerMessage message);

  /** A link to or from that node broke, so messages may have been lost. A hint only. */
  void onLinkDown(int node);

  /** A client has said hello. */
  ClientLink.Listener onConnect(ClientLink link);

  /** Every log record up to this ticket is on disk. */
  void onDurable(long ticket);

  /**
   * Does the work that the events since the last step have made due, in batches. The host calls it
   * after each batch of events, and then flushes what was sent and appended.
   *
   * @return the time by which to call it again if nothing happens
   */
  long step();

  NodeStatus status();
}
