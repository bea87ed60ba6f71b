package dev.keelson.server.gateway;

import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.Topology;
import java.util.List;

/**
 * Chooses whether a commit's writes are staged, or go in the sequencer's log and save a durable
 * round. Logged writes pass through the leader to every node. That costs little if every node is a
 * replica anyway, and is worth it for a hot object, whose next writer is waiting.
 */
final class CommitRoute {
  /** How long after the sequencer had no room everything is staged. */
  private static final long BACK_OFF_MICROS = 100_000;

  /** Only the writes of a commit this small are looked at for a hot one. */
  private static final int MAX_HOT_WRITES = 8;

  private final AgentContext context;
  private final LedgerView feed;
  private final HotObjects hot;
  private long stageUntilMicros = Long.MIN_VALUE;

  CommitRoute(AgentContext context, LedgerView feed, HotObjects hot) {
    this.context = context;
    this.feed = feed;
    this.hot = hot;
  }

  boolean goesInLog(List<Write> writes, long weight) {
    if (weight > context.tuning().loggedWriteBytes() || context.now() < stageUntilMicros) {
      return false;
    }
    Topology topology = feed.ledger().topology();
    return topology.nodes().size() <= topology.copies() || changesHotObject(writes);
  }

  boolean changesHotObject(List<Write> writes) {
    for (int i = 0; i < writes.size() && writes.size() <= MAX_HOT_WRITES; i++) {
      if (hot.isHot(writes.get(i).id())) {
        return true;
      }
    }
    return false;
  }

  void onNoRoom() {
    stageUntilMicros = context.now() + BACK_OFF_MICROS;
  }
}
