package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Chooses whether a commit's writes are staged, or go in the sequencer's log and save a durable
 * round. Logged writes pass through the leader to every node. That costs little if every node is a
 * replica anyway, and is worth it for a hot object, whose next writer is waiting. While the log is
 * full, commits are staged, which they can wait for.
 */
public final class CommitRoute {
  /** How long after the sequencer had no room everything is staged. */
  private static final long BACK_OFF_MICROS = 100_000;

  /** Only the writes of a commit this small are looked at for a hot one. */
  private static final int MAX_HOT_WRITES = 8;

  private final AgentContext context;
  private final LedgerView feed;
  private final LongPredicate isHot;
  private final WritesUnderWay logged = new WritesUnderWay();
  private long stageUntilMicros = Long.MIN_VALUE;

  public CommitRoute(AgentContext context, LedgerView feed, LongPredicate isHot) {
    this.context = context;
    this.feed = feed;
    this.isHot = isHot;
  }

  /** The log takes a commit that others wait for even while it is full. */
  boolean goesInLog(List<Write> writes, long weight, boolean isUrgent) {
    if (weight > context.tuning().loggedWriteBytes()
        || context.now() < stageUntilMicros
        || (!isUrgent && logged.isFull(context.now()))) {
      return false;
    }
    Topology topology = feed.ledger().topology();
    return topology.nodes().size() <= topology.copies() || changesHotObject(writes);
  }

  void onSentToLog(long key, long weight) {
    logged.add(key, weight, context.now());
  }

  /** The commit has ended, or will be staged after all. */
  void onLeftLog(long key, boolean isCommitted) {
    logged.end(key, isCommitted, context.now());
  }

  boolean changesHotObject(List<Write> writes) {
    for (int i = 0; i < writes.size() && writes.size() <= MAX_HOT_WRITES; i++) {
      if (isHot.test(writes.get(i).id())) {
        return true;
      }
    }
    return false;
  }

  void onNoRoom() {
    stageUntilMicros = context.now() + BACK_OFF_MICROS;
  }
}
