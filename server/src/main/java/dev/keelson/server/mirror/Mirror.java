package dev.keelson.server.mirror;

import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.MirroredShards;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.MirrorProgress;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A node of the second site, for as long as its log goes on unbroken: it fetches values, says how
 * far it holds them, and applies what its site holds (I13).
 */
final class Mirror {
  /** Each node reports to all others, so those of a large site do so less often. */
  private static final long REPORT_MICROS_PER_NODE = 2_000;

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final MirroredShards shards;
  private final SiteProgress site;
  private final CopyOrder order;
  private final Tail tail;
  private final ValueFetcher fetcher;
  private final NeighbourReads neighbours;
  private final Period toLeader = new Period(MirrorLimits.LEADER_REPORT_MICROS);

  /** The shards of which this disk alone has everything, up to the entry that is held. */
  private final BitSet whole = new BitSet();

  /** By shard, the last commit whose values could not be had. Its replica must mend that. */
  private final Int2LongOpenHashMap goneThrough = new Int2LongOpenHashMap();

  /** The wants whose values cannot be had, and which this node has not yet passed over. */
  private final List<Want> gone = new ArrayList<>();

  /** Whether it holds more than a node that waits, and may not leave that one behind. */
  private boolean waitsWithOthers;

  private MirrorProgress reported =
      new MirrorProgress(0, Held.NOTHING, 0, false, true, false, false, 0);
  private long reportedMicros;
  private int reviewedShards;

  /** Whether a report has come or gone since the limit was worked out. */
  private boolean hasNews = true;

  Mirror(Mirroring.Parts parts, SiteProgress site, Sources sources) {
    context = parts.context();
    raft = parts.raft();
    feed = parts.feed();
    shards = parts.shards().forMirror();
    this.site = site;
    order = new CopyOrder(context.node(), site, shards::historyRoomBytes);
    tail = new Tail(context, raft, feed, shards, parts.onTopology());
    fetcher = new ValueFetcher(context, feed, raft, shards, sources, gone::add);
    neighbours = new NeighbourReads(context, feed, tail, parts.shards()::onMessage);
    reportedMicros = context.now() - MirrorLimits.IDLE_REPORT_MICROS;
    // At a start all of this is on disk, and a take-over must see it however slow the next sync is.
    tail.scan();
    tail.noteComplete();
  }

  boolean matchesLog() {
    return tail.matchesLog();
  }

  /** Whether the log's end still has this node at the second site. */
  boolean staysMirror() {
    tail.scan();
    return tail.last().topology.isMirror(context.node());
  }

  boolean mayJumpTo(long index) {
    return order.mayJumpTo(index, feed.ledger().topology().mirrors(), context.host().diskIsFull());
  }

  /** Whether it keeps its state for a take-over, since going on would give that up. */
  boolean waits() {
    return raft.defersSnapshot() || !gone.isEmpty() || waitsWithOthers;
  }

  void close() {
    tail.close();
    fetcher.close();
    neighbours.close();
  }

  void onNews() {
    hasNews = true;
  }

  void onRead(int from, PeerMessage.Read read, PeerMessage.Exactly wanted) {
    neighbours.onRead(from, read, wanted);
  }

  void onLinkDown(int node) {
    fetcher.onLinkDown(node);
  }

  void tick() {
    if (raft.leader() == 0) {
      site.excuseNobody(); // The silent ones may be just what a take-over needs.
    }
    fetcher.tick();
    hasNews = true;
    reviewedShards = 0;
  }

  /** Follows the replicas' own step. */
  void step(boolean mayApply) {
    if (tail.forgetApplied()) {
      whole.clear();
    }
    if (reviewedShards != feed.ledger().topology().shards().size()) {
      reviewShards();
    }
    tail.admit(fetcher::fetch);
    fetcher.step(tail.last().topology);
    neighbours.step();
    if (hasNews) {
      passOverGone();
    }
    tail.noteComplete();
    if (mayApply) {
      report();
      if (hasNews) {
        hasNews = false;
        long limit = applyLimit();
        // A node with no room follows the others without the values, as a full replica does.
        raft.commitThrough(
            context.host().diskIsFull() ? limit : Math.min(limit, tail.held().index));
      }
    }
  }

  Held held() {
    Tail.Entry entry = tail.held();
    List<Topology.Placement> placed = entry.topology.mirrorShards();
    BitSet counted = new BitSet();
    for (int shard = 0; shard < placed.size(); shard++) {
      boolean isNew = shard >= feed.ledger().topology().shards().size();
      counted.set(
          shard,
          (whole.get(shard) || (isNew && !goneThrough.containsKey(shard)))
              && placed.get(shard).replicas().contains(context.node()));
    }
    return new Held(
        entry.index,
        entry.term,
        entry.commit,
        entry.logMillis,
        entry.datedMillis,
        entry.topology.shards().size(),
        counted.toLongArray());
  }

  private boolean copies(Held held) {
    Topology topology = tail.held().topology;
    return IntStream.range(0, topology.mirrorShards().size())
        .anyMatch(
            shard ->
                topology.mirrorShards().get(shard).replicas().contains(context.node())
                    && !held.has(shard));
  }

  /** One entry past those that wait is enough, since they then count as left behind. */
  private long applyLimit() {
    long limit = site.applyLimit(tail.held().topology.mirrorShards());
    boolean isHeldUp =
        limit == raft.appliedIndex() && tail.held().index > limit && site.isKeptAt(limit);
    waitsWithOthers = isHeldUp && !mayJumpTo(limit + 1);
    return isHeldUp && !waitsWithOthers ? limit + 1 : limit;
  }

  private void passOverGone() {
    gone.removeIf(want -> want.entry.isPassed);
    if (!gone.isEmpty()
        && mayJumpTo(gone.stream().mapToLong(want -> want.entry.index).max().orElseThrow())) {
      for (Want want : gone) {
        goneThrough.mergeLong(want.shard, want.decision.number(), Math::max);
        whole.clear(want.shard);
        want.end();
      }
      gone.clear();
    }
  }

  private void reviewShards() {
    reviewedShards = feed.ledger().topology().shards().size();
    for (int shard = 0; shard < reviewedShards; shard++) {
      whole.set(
          shard,
          whole.get(shard)
              ? !shards.isBroken(shard)
              : shards.isSelfContained(shard)
                  && feed.ledger().commitNumber() >= goneThrough.get(shard));
    }
  }

  private void report() {
    List<Topology.Node> nodes = tail.last().topology.mirrorNodes();
    long dueMicros =
        reportedMicros
            + (tail.held().index == reported.held().index()
                ? MirrorLimits.IDLE_REPORT_MICROS
                : REPORT_MICROS_PER_NODE * nodes.size());
    if (context.now() >= dueMicros) {
      boolean isFull = context.host().diskIsFull();
      boolean waits = waits();
      boolean fetches = raft.isWithinLeadersLog() && !waits && !isFull && fetcher.reachesMainSite();
      Held held = held();
      reported =
          new MirrorProgress(
              feed.identity(),
              held,
              raft.appliedIndex(),
              fetches,
              copies(held),
              waits,
              isFull,
              order.roomToReport(waits));
      reportedMicros = context.now();
      site.onProgress(context.node(), reported);
      hasNews = true;
      nodes.stream()
          .filter(node -> node.id() != context.node())
          .forEach(node -> context.send(node.id(), reported));
    } else {
      context.wakeBy(dueMicros);
    }
    if (raft.isWithinLeadersLog() && toLeader.isDue(context.now())) {
      context.send(raft.leader(), reported);
    }
  }
}
