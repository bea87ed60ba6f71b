package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.Optional;

/** A node's core agent, which has the log and the replicas. */
public interface NodeLogic extends Agent, PeerReceiver {
  /** The node's gateways, in the order of their numbers. */
  List<? extends GatewayLogic> gateways();

  /** The agent with the number {@link Agent#SEQUENCER}. */
  default Agent sequencer() {
    return () -> Long.MAX_VALUE;
  }

  /** The agent that the host should hand this message to. Any thread may ask. */
  default PeerReceiver receiverOf(int from, PeerMessage message) {
    return this;
  }

  @Override
  default int agent() {
    return CORE;
  }

  /** Part of a bulk message from that node has arrived. Said some times a second meanwhile. */
  default void onArriving(int from) {}

  /**
   * A link to or from that node broke, so messages may have been lost. A hint only. What came over
   * that link is in its receivers' mailboxes by now.
   */
  void onLinkDown(int node);

  /** Every log record up to this ticket is on disk. */
  void onDurable(long ticket);

  NodeStatus status();

  /** The cluster's nodes, with each of which the host keeps its connections working. */
  default List<Integer> members() {
    return List.of();
  }

  /** Whether this node leads the log. */
  default boolean isLeader() {
    return false;
  }

  /** The number of the last commit that this node has applied. */
  default long commitNumber() {
    return 0;
  }

  /** Whether the log has fewer than two voters, or some shard fewer than two replicas. */
  default boolean lacksRedundancy() {
    return true;
  }

  /** Those that this node must look out for. */
  default Predecessors predecessors() {
    return Predecessors.NONE;
  }

  default RevocationSources revocationSources() {
    return RevocationSources.NONE;
  }

  /** Another node of its database says that this one is revoked, and which era it is in. */
  default void onRevokedByPeer(String peer, long era) {}

  /** A database that this rehearsal came from says that these names are revoked. */
  default void onRevokedByOriginal(Reply.RevokedNames answer) {}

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
