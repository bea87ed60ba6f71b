package dev.keelson.simulation.world;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;

/** Sees each message as it is sent, and may destroy it. */
public interface Tap {
  /** Whether a message between nodes goes on its way. */
  default boolean passes(int from, int to, PeerMessage message) {
    return true;
  }

  /** A node takes up a message, when its monotonic clock shows this time. */
  default void onHeard(int from, int to, PeerMessage message, long nowMicros) {}

  /** A node appends a record to its write-ahead log. */
  default void onLogged(int node, WalRecord record) {}

  /** The fsync that covers such a record has ended. */
  default void onSynced(int node, WalRecord record) {}

  /** A client sends a request. */
  default void onRequest(Connection connection, Request request) {}

  /** A request reaches a gateway. */
  default void onArrival(Connection connection, Call call) {}

  /**
   * A gateway sends its answer to a request that arrived. The tap may still reset the connection.
   */
  default void onAnswer(Connection connection, Request request, Answer answer) {}

  /** A gateway sends changes or advice unasked. */
  default void onPush(Connection connection, Answer answer) {}

  /** A site node sends its answer to a workstation's request. */
  default void onSiteAnswer(Workstation workstation, Request request, Answer answer) {}
}
