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
 */
final class CopyOrder {
  private final int self;
  private final SiteProgress site;

  CopyOrder(int self, SiteProgress site) {
    this.self = self;
    this.site = site;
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
    return first.contains(self) || first.stream().allMatch(node -> hasEndedCopy(node, index));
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
    return zones.values().stream()
        .filter(group -> canGoFirst(group, second))
        .min(Comparator.comparing(group -> group.stream().noneMatch(this::copies)))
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
