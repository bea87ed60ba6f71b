package dev.keelson.server.mirror;

import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.server.wire.PeerMessage.MirrorProgress;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Keeps a site able to take over while it copies what it has missed. A node that takes a snapshot
 * of the log, or passes over values that the main site has dropped, lacks part of a shard until it
 * has copied the objects and then their history. So a <em>first group</em> with one mirror of each
 * shard goes ahead, while the others keep the last cut, and those then copy from it.
 *
 * <p>The group is one zone, or one node that has none. One that has not ended an earlier copy is
 * preferred, since another may be all that the site has. If no such group leaves most of the site
 * and most mirrors of each shard behind, all nodes copy at once. A node that has no room to copy
 * keeps what it has until the site can do without it.
 *
 * <p>For a while the site has only the history that the first group could keep, so that is one with
 * about the most room for it. Room changes, and two groups must not both go. So each node states
 * its room once when the first begins to wait, and no group goes before all have.
 */
final class CopyOrder {
  /** A group that lacks no more than this fraction of the most room is as good as any. */
  private static final int EQUAL_PARTS = 8;

  private static final long UNSAID = -1;

  private final int self;
  private final SiteProgress site;
  private final LongSupplier roomBytes;
  private long room = UNSAID;

  CopyOrder(int self, SiteProgress site, LongSupplier roomBytes) {
    this.self = self;
    this.site = site;
    this.roomBytes = roomBytes;
  }

  /** For {@link MirrorProgress#historyRoom}. */
  long roomToReport(boolean waits) {
    if (!waits && !site.isAnotherWaiting()) {
      room = UNSAID;
    } else if (room == UNSAID) {
      room = Math.max(1, roomBytes.getAsLong());
    }
    return room;
  }

  /** Whether this node may give up its state to get to this index. */
  boolean mayJumpTo(long index, Topology second, boolean isFull) {
    List<MirrorProgress> all =
        second.nodes().stream()
            .map(node -> site.fresh(node.id()))
            .filter(Objects::nonNull)
            .toList();
    if (isWholeAt(index, all)) {
      // A take-over leaves out a node that has applied more than another shard's mirrors hold.
      return isWholeAt(all.stream().mapToLong(MirrorProgress::appliedIndex).max().orElse(0), all);
    } else if (isFull && !copies(self)) {
      return false;
    }
    List<Integer> first = firstGroup(second);
    return first.contains(self)
        ? !tellsRoom(second) || haveAllTold(second)
        : first.stream().allMatch(node -> hasEndedCopy(node, index));
  }

  private boolean haveAllTold(Topology second) {
    return awaitedIn(second).stream().allMatch(node -> roomOf(node) > 0);
  }

  /** Nodes of release 0.7.0 go by the order alone, and so must all beside them. */
  private boolean tellsRoom(Topology second) {
    return awaitedIn(second).stream().noneMatch(node -> roomOf(node) == 0);
  }

  private List<Integer> awaitedIn(Topology second) {
    return second.nodes().stream()
        .map(Topology.Node::id)
        .filter(node -> !site.isExcused(node))
        .toList();
  }

  /** Its nodes share the shards about evenly. */
  private double roomOf(List<Integer> group) {
    return group.size() * group.stream().mapToDouble(this::roomOf).min().orElseThrow();
  }

  private long roomOf(int node) {
    return site.last(node) instanceof MirrorProgress progress ? progress.historyRoom() : UNSAID;
  }

  private boolean hasEndedCopy(int node, long index) {
    return site.last(node) instanceof MirrorProgress progress
        && !progress.copies()
        && progress.held().index() >= index;
  }

  private static boolean isWholeAt(long index, List<MirrorProgress> all) {
    List<Held> ahead =
        all.stream().map(MirrorProgress::held).filter(held -> held.index() >= index).toList();
    return !ahead.isEmpty()
        && IntStream.range(0, ahead.getFirst().shards())
            .allMatch(shard -> ahead.stream().anyMatch(held -> held.has(shard)));
  }

  private List<Integer> firstGroup(Topology second) {
    Map<Object, List<Integer>> zones = new LinkedHashMap<>();
    for (Topology.Node node : second.nodes()) {
      Object zone = node.zone().isEmpty() ? node.id() : node.zone();
      zones.computeIfAbsent(zone, _ -> new ArrayList<>()).add(node.id());
    }
    List<List<Integer>> able =
        zones.values().stream().filter(group -> canGoFirst(group, second)).toList();
    double most = tellsRoom(second) ? able.stream().mapToDouble(this::roomOf).max().orElse(0) : 0;
    return able.stream()
        .min(
            Comparator.<List<Integer>, Boolean>comparing(
                    group -> group.stream().noneMatch(this::copies))
                .thenComparing(group -> roomOf(group) < most - most / EQUAL_PARTS))
        .orElse(List.of());
  }

  private boolean canGoFirst(List<Integer> group, Topology second) {
    return 2 * group.size() < second.nodes().size()
        && group.stream().noneMatch(node -> site.isExcused(node) || isFull(node))
        && second.shards().stream()
            .allMatch(
                shard -> {
                  long ahead = shard.replicas().stream().filter(group::contains).count();
                  return ahead > 0 && shard.replicas().size() - ahead >= shard.majority();
                });
  }

  private boolean copies(int node) {
    return site.last(node) instanceof MirrorProgress progress && progress.copies();
  }

  private boolean isFull(int node) {
    return site.last(node) instanceof MirrorProgress progress && progress.isFull();
  }
}
