package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.Optional;

/** A node's core agent, which has the log, the replicas and the links to other nodes. */
public interface NodeLogic extends Agent {
  /** The node's other agents, in the order of their numbers. */
  List<? extends GatewayLogic> gateways();

  void onMessage(int from, PeerMessage message);

  /** Part of a bulk message from that node has arrived. Said some times a second meanwhile. */
  default void onArriving(int from) {}

  /** A link to or from that node broke, so messages may have been lost. A hint only. */
  void onLinkDown(int node);

  /** Every log record up to this ticket is on disk. */
  void onDurable(long ticket);

  NodeStatus status();

  /** If this node is the only voter, its address by the newest entry of its log. */
  default Optional<String> addressIfAlone() {
    return Optional.empty();
  }

  /**
   * Hands the node's work to others, because it is about to stop. Call it until it returns true, or
   * there is no more time.
   */
  default boolean prepareToStop() {
    return true;
  }
}
