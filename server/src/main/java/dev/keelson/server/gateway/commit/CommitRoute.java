package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Throughput;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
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
 * waiting.
 *
 * <p>Where every node is a replica, commits wait for a busy log that is full. Staging would give
 * the same disks twice the syncs, and run code that the JVM has not compiled, just when the cluster
 * has to catch up. A log that is full though it has carried little, or that has been full for long,
 * is probably held back by the leader's links, which staging relieves.
 */
public final class CommitRoute {
  /** How long after the sequencer had no room everything is staged. */
  private static final long BACK_OFF_MICROS = 100_000;

  /** A log that is full for longer than this, with no break as long, is not just catching up. */
  private static final long PATIENCE_MICROS = 1_000_000;

  /** The log is busy if it has taken this much from this gateway in about that time. */
  private static final long BUSY_BYTES = 16 * GatewayLimits.WRITE_BURST_BYTES;

  /** Only the writes of a commit this small are looked at for a hot one. */
  private static final int MAX_HOT_WRITES = 8;

  /** With two durable rounds each, this many commits fill about a third of a page's time. */
  private static final int CONTENDED_COMMITS_A_SECOND = 15;

  private static final long PREVIEW_BYTES_A_SECOND = 8 << 20;

  /** What a commit does next. */
  enum Way {
    LOG,
    WAIT,
    STAGE
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final LongPredicate isHot;
  private final LongToIntFunction busyRate;
  private final IntPredicate hasWorkstations;
  private final WritesUnderWay logged = new WritesUnderWay();
  private final Throughput taken = new Throughput(PATIENCE_MICROS);
  private long stageUntilMicros = Long.MIN_VALUE;

  // When the log was last found full, and since when it has kept being so.
  private long fullMicros = Long.MIN_VALUE;
  private long fullSinceMicros;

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
  Way choose(List<Write> writes, long weight, boolean isUrgent) {
    long now = context.now();
    if (weight > context.tuning().loggedWriteBytes() || now < stageUntilMicros) {
      return Way.STAGE;
    }
    Topology topology = feed.ledger().topology();
    boolean allAreReplicas = topology.nodes().size() <= topology.copies();
    if (!isUrgent && logged.isFull(now)) {
      fullSinceMicros = now > fullMicros + PATIENCE_MICROS ? now : fullSinceMicros;
      fullMicros = now;
      boolean hasPaused = now < fullSinceMicros + PATIENCE_MICROS && taken.lately(now) > BUSY_BYTES;
      return allAreReplicas && hasPaused ? Way.WAIT : Way.STAGE;
    }
    return allAreReplicas
            || changesHotObject(writes)
            || busiestRate(writes) >= CONTENDED_COMMITS_A_SECOND
        ? Way.LOG
        : Way.STAGE;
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
    taken.onPassed(weight, context.now(), context.now());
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
