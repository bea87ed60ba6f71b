package dev.keelson.server.history;

import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.function.Consumer;

/** The nodes from which a shard's history can be fetched. */
public interface HistorySources {
  /** Asks the shard's other replicas, except these. The result always comes. */
  void readFromOthersBut(
      List<Integer> left,
      int shard,
      PeerMessage.Query query,
      Consumer<PeerMessage.ReadResult> then);

  /** The peers that are not expected back, whose word no fetch should wait for. */
  List<Integer> unawaited(int shard);
}
