package dev.keelson.server.history;

import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.function.Consumer;

/** The nodes from which a shard's history can be fetched. */
public interface HistorySources {
  /**
   * Asks the shard's replicas, except those on these nodes. The result always comes. It is {@code
   * TOO_OLD} only if each of them has said so, and it withholds no exact version.
   */
  void readWithout(
      List<Integer> unasked,
      int shard,
      PeerMessage.Query query,
      Consumer<PeerMessage.ReadResult> then);

  /** The peers that are not expected back, whose word no fetch should wait for. */
  List<Integer> unawaited(int shard);

  /** Whether a node waits to erase its history of the shard. */
  boolean isOneLeaving(int shard);

  /** Whether an operator has given up this node, and with it the history that it alone had. */
  boolean isGoneForGood(int node);
}
