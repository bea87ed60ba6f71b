package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;

/**
 * Chooses whether a commit's writes are staged, or go in the sequencer's log and save a durable
 * round. Logged writes pass through the leader to every node. That costs little if every node is a
 * replica anyway, and is worth it for a hot object or a very busy page, whose next writer is
 * waiting. While the log is full, commits are staged, which they can wait for.
 */
public final class CommitRoute {
  /** How long after the sequencer had no room everything is staged. */
  private static final long BACK_OFF_MICROS = 100_000;

  /** Only the writes of a commit this small are looked at for a hot one. */
  private static final int MAX_HOT_WRITES = 8;

  /** With two durable rounds each, this many commits fill about a third of a page's time. */
  private static final int CONTENDED_COMMITS_A_SECOND = 15;

  private static final long PREVIEW_BYTES_A_SECOND = 8 << 20;

  private final AgentContext context;
  private final LedgerView feed;
  private final LongPredicate isHot;
  private final LongToIntFunction busyRate;
  private final IntPredicate hasWorkstations;
  private final WritesUnderWay logged = new WritesUnderWay();
  private long stageUntilMicros = Long.MIN_VALUE;

  /** When the previews so far are paid for. A tenth of a second may be owed. */
  private long previewsPaidMicros = Long.MIN_VALUE;

  public CommitRoute(
      AgentContext context,
      LedgerView feed,
      LongPredicate isHot,
      LongToIntFunction busyRate,
      IntPredicate hasWorkstations) {
    this.hasWorkstations = hasWorkstations;
    this.busyRate = busyRate;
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
    return topology.nodes().size() <= topology.copies()
        || changesHotObject(writes)
        || busiestRate(writes) >= CONTENDED_COMMITS_A_SECOND;
  }

  /** Sends a staged commit's writes to the other gateways too, if all will want them. */
  void preview(long key, List<Write> writes, long weight) {
    long now = context.now();
    if (weight > context.tuning().loggedWriteBytes()
        || previewsPaidMicros > now + 100_000
        || busiestRate(writes) == 0) {
      return;
    }
    Topology topology = feed.ledger().topology();
    for (Topology.Node node : topology.nodes()) {
      if (hasWorkstations.test(node.id())
          && !writes.stream()
              .allMatch(write -> topology.places(Ids.shard(write.id()), node.id()))) {
        context.send(node.id(), new PeerMessage.Preview(key, writes));
        previewsPaidMicros =
            Math.max(previewsPaidMicros, now) + weight * 1_000_000 / PREVIEW_BYTES_A_SECOND;
      }
    }
  }

  private int busiestRate(List<Write> writes) {
    int busiest = 0;
    for (int i = 0; i < writes.size(); i++) {
      long page = Ids.page(writes.get(i).id());
      if (i == 0 || page != Ids.page(writes.get(i - 1).id())) {
        busiest = Math.max(busiest, busyRate.applyAsInt(page));
      }
    }
    return busiest;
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
