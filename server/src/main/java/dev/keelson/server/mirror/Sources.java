package dev.keelson.server.mirror;

import dev.keelson.server.ledger.Feed;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.MirrorProgress;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Chooses where a mirror node gets a shard's values. One mirror of each shard, its <em>feeder</em>,
 * asks the main site, and the others ask that one. Two nodes that disagree on it only waste bytes.
 */
final class Sources implements ShardReader.MirrorSources {
  /** A node that holds less than this one has applied, by so much, would only hold it up. */
  private static final long LAGGING_MILLIS = 2000;

  private static final long SUSPICION_MICROS = 3_000_000;

  private final CoreContext context;
  private final Feed feed;
  private final SiteProgress site;
  private final Int2LongOpenHashMap suspectedUntil = new Int2LongOpenHashMap();
  private int rotation;

  Sources(CoreContext context, Feed feed, SiteProgress site) {
    this.context = context;
    this.feed = feed;
    this.site = site;
    suspectedUntil.defaultReturnValue(Long.MIN_VALUE);
  }

  @Override
  public boolean isAtThisSite(int shard) {
    return holderOf(shard, 0) != 0;
  }

  @Override
  public boolean feeds(int shard) {
    return feederOf(shard, feed.ledger().topology()) == context.node();
  }

  @Override
  public boolean isLeftBehind(int node) {
    return site.isLeftBehind(node);
  }

  @Override
  public boolean mayLack(int node, int shard) {
    return node != context.node()
        && feed.ledger().topology().isMirror(node)
        && !(site.fresh(node) instanceof MirrorProgress progress && progress.held().has(shard));
  }

  /** Another node of this site that has, or is to get, the values of this entry; or 0. */
  int neighbourFor(int shard, Tail.Entry entry) {
    int holder = holderOf(shard, entry.index);
    int chosen = holder != 0 ? holder : feederOf(shard, entry.topology);
    return chosen == context.node() ? 0 : chosen;
  }

  /** The replicas of the main site take turns. */
  int replicaOf(int shard, Topology latest) {
    List<Integer> replicas = latest.shards().get(shard).replicas();
    List<Integer> sound = replicas.stream().filter(node -> !isSuspected(node)).toList();
    List<Integer> among = sound.isEmpty() ? replicas : sound;
    return among.get(Math.floorMod(rotation++, among.size()));
  }

  /** Whether a neighbour has gone past an entry. If it lacks the values, it will not get them. */
  boolean hasPassed(int node, Tail.Entry entry) {
    return site.fresh(node) instanceof MirrorProgress progress
        && progress.held().index() >= entry.index;
  }

  void suspect(int node) {
    suspectedUntil.put(node, context.now() + SUSPICION_MICROS);
  }

  private boolean isSuspected(int node) {
    return context.now() < suspectedUntil.get(node) || context.avoids(node);
  }

  private int holderOf(int shard, long index) {
    for (int node : mirrorsOf(shard, feed.ledger().topology())) {
      if (node != context.node()
          && !isSuspected(node)
          && !isLeftBehind(node)
          && site.fresh(node) instanceof MirrorProgress progress
          && progress.held().index() >= index
          && shard < progress.held().shards()
          && progress.held().has(shard)) {
        return node;
      }
    }
    return 0;
  }

  private int feederOf(int shard, Topology topology) {
    for (int node : mirrorsOf(shard, topology)) {
      if (site.fresh(node) instanceof MirrorProgress progress
          && progress.fetches()
          && progress.held().logMillis() > feed.ledger().timeMillis() - LAGGING_MILLIS
          && !isSuspected(node)) {
        return node;
      }
    }
    return context.node();
  }

  /** In the order in which they feed, which differs from shard to shard. */
  private static List<Integer> mirrorsOf(int shard, Topology topology) {
    if (shard >= topology.mirrorShards().size()) {
      return List.of();
    }
    Topology.Placement placement = topology.mirrorShards().get(shard);
    List<Integer> nodes = new ArrayList<>(placement.replicas());
    Collections.rotate(nodes, shard);
    if (placement.joining() != 0) {
      nodes.add(placement.joining());
    }
    return nodes;
  }
}
