package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a hot object's next value to the gateways without a replica of it while it is being
 * staged. Otherwise each would ask for it on hearing the decision, and for that round trip, a good
 * part of the version's life, its readers would have to wait.
 *
 * <p>A preview is invisible until the feed brings the decision with its stage key. One that is lost
 * or late costs only that round trip.
 */
final class Previews {
  /** Only the writes of a commit this small are looked at. */
  private static final int MAX_WRITES = 8;

  private static final int MAX_SENT_IN_PERIOD = 32;
  private static final int MAX_KEPT = 256;

  /** An object is hot if it has changed this often in the last one to two periods. */
  private static final int HOT_CHANGES = 3;

  private static final long PERIOD_MICROS = 200_000;

  private final AgentContext context;
  private final LedgerView feed;
  private final Values values;
  private final Long2ObjectLinkedOpenHashMap<List<Write>> byStageKey =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Period period = new Period(PERIOD_MICROS);

  private int sentInPeriod;

  // The commit numbers at which this period and the last began.
  private long periodNumber;
  private long recentNumber;

  Previews(AgentContext context, LedgerView feed, Values values) {
    this.context = context;
    this.feed = feed;
    this.values = values;
  }

  /** Sends the hot values among a commit's writes ahead of its decision. */
  void offer(long stageKey, List<Write> writes) {
    Topology topology = feed.ledger().topology();
    if (writes.size() > MAX_WRITES
        || sentInPeriod >= MAX_SENT_IN_PERIOD
        || topology.nodes().size() <= topology.replication()) {
      return;
    }
    List<Write> hot = writes.stream().filter(this::isWorthSending).toList();
    if (hot.isEmpty()) {
      return;
    }
    sentInPeriod++;
    PeerMessage preview = new PeerMessage.Preview(feed.identity(), stageKey, hot);
    for (Topology.Node node : topology.nodes()) {
      if (hot.stream().anyMatch(write -> !isOn(node, write, topology))) {
        context.send(node.id(), preview);
      }
    }
  }

  void onPreview(PeerMessage.Preview preview) {
    if (preview.identity() == feed.identity()) {
      byStageKey.put(preview.stageKey(), preview.writes());
      if (byStageKey.size() > MAX_KEPT) {
        byStageKey.removeFirst();
      }
    }
  }

  void onDecision(Decision decision) {
    if (byStageKey.remove(decision.commit().stageKey()) instanceof List<Write> writes) {
      context.count(Counter.PREVIEWS_USED);
      writes.forEach(write -> values.offer(write.id(), decision.number(), write.value()));
    }
  }

  void tick() {
    if (period.isDue(context.now())) {
      sentInPeriod = 0;
      recentNumber = periodNumber;
      periodNumber = feed.ledger().commitNumber();
    }
  }

  private static boolean isOn(Topology.Node node, Write write, Topology topology) {
    return topology.shards().get(Ids.shard(write.id())).isOn(node.id());
  }

  private boolean isWorthSending(Write write) {
    if (write.kind() == Write.Kind.DELETE || write.value().length > Limits.SMALL_OBJECT_BYTES) {
      return false;
    }
    List<Version> changes = new ArrayList<>(HOT_CHANGES);
    long page = Ids.page(write.id());
    long through = Long.MAX_VALUE;
    while (changes.size() < HOT_CHANGES
        && feed.changes().newest(page, Ids.bit(write.id()), recentNumber, through, changes) != 0) {
      through = changes.getLast().number() - 1;
    }
    return changes.size() == HOT_CHANGES;
  }
}
