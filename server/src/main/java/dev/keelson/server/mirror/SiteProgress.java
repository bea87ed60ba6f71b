package dev.keelson.server.mirror;

import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage.MirrorProgress;
import dev.keelson.server.wire.Topology.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What each node of the second site has last said that it holds, and what follows from that. */
final class SiteProgress {
  private record Heard(MirrorProgress progress, long micros) {}

  private final CoreContext context;
  private final Raft raft;
  private final Map<Integer, Heard> heard = new HashMap<>();

  /** Nodes that have not been heard are silent since then. */
  private long sinceMicros;

  SiteProgress(CoreContext context, Raft raft) {
    this.context = context;
    this.raft = raft;
    sinceMicros = context.now();
  }

  void onProgress(int node, MirrorProgress progress) {
    if (!raft.contradicts(progress.held().index(), progress.held().term())) {
      heard.put(node, new Heard(progress, context.now()));
    }
  }

  /** Begins the wait for silent nodes anew. */
  void excuseNobody() {
    sinceMicros = context.now();
  }

  /** Whether the others have given up waiting for a silent node. */
  boolean isExcused(int node) {
    long lastMicros = heard.get(node) instanceof Heard last ? last.micros : sinceMicros;
    return context.now() - Math.max(sinceMicros, lastMicros) >= MirrorLimits.EXCUSED_MICROS;
  }

  @Nullable MirrorProgress last(int node) {
    return heard.get(node) instanceof Heard last ? last.progress : null;
  }

  /** Whether a node keeps a state that this one has left behind. See {@link CopyOrder}. */
  boolean isLeftBehind(int node) {
    return last(node) instanceof MirrorProgress progress
        && (progress.waits() || progress.isFull())
        && progress.held().index() < raft.appliedIndex();
  }

  /** Whether another node keeps the state at this index, and so holds up those that hold more. */
  boolean isKeptAt(long index) {
    for (int node : heard.keySet()) {
      if (node != context.node()
          && fresh(node) instanceof MirrorProgress progress
          && progress.waits()
          && progress.held().index() == index) {
        return true;
      }
    }
    return false;
  }

  boolean isAnotherWaiting() {
    for (int node : heard.keySet()) {
      if (node != context.node() && fresh(node) instanceof MirrorProgress other && other.waits()) {
        return true;
      }
    }
    return false;
  }

  /** The node's report, unless that is stale. */
  @Nullable MirrorProgress fresh(int node) {
    return heard.get(node) instanceof Heard last
            && context.now() - last.micros < MirrorLimits.FRESH_MICROS
        ? last.progress
        : null;
  }

  /** For the leader: whether most mirrors of every shard follow it, and have applied this far. */
  boolean haveMostApplied(List<Placement> shards, long index) {
    IntPredicate has =
        node ->
            confirmation(node) != null
                && last(node) instanceof MirrorProgress progress
                && progress.appliedIndex() >= index;
    return shards.stream()
        .allMatch(
            shard ->
                shard.replicas().isEmpty()
                    || shard.replicas().stream().filter(has::test).count() >= shard.majority());
  }

  /** A report that was meant for this node's last run may be of entries that its disk has lost. */
  private @Nullable Held confirmation(int node) {
    return fresh(node) instanceof MirrorProgress progress
            && progress.held().index() <= raft.lastIndex()
            && !raft.contradicts(progress.held().index(), progress.held().term())
        ? progress.held()
        : null;
  }

  /**
   * The last entry that a majority of every shard's mirrors have just said that they hold. Null if
   * some shard is whole at too few.
   */
  @Nullable Held cut(List<Placement> shards) {
    Held cut = null;
    for (int shard = 0; shard < shards.size(); shard++) {
      List<Held> whole = new ArrayList<>();
      for (int node : shards.get(shard).replicas()) {
        if (confirmation(node) instanceof Held held && held.has(shard)) {
          whole.add(held);
        }
      }
      if (whole.size() < shards.get(shard).majority()) {
        return null;
      }
      Held byMost = heldBy(shards.get(shard).majority(), whole);
      cut = cut == null || byMost.index() < cut.index() ? byMost : cut;
    }
    return cut;
  }

  /**
   * The last entry that may be applied (I13). It is the cut while there is one. A shard that is
   * whole at too few mirrors waits for those, and one that is whole at none has nothing to lose.
   */
  long applyLimit(List<Placement> shards) {
    long limit = Long.MAX_VALUE;
    List<Held> whole = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      whole.clear();
      for (int node : shards.get(shard).replicas()) {
        Held held = last(node) instanceof MirrorProgress progress ? progress.held() : Held.NOTHING;
        if (held.has(shard) && !isExcused(node) && !isLeftBehind(node)) {
          whole.add(held);
        }
      }
      if (!whole.isEmpty()) {
        int needed = Math.min(whole.size(), shards.get(shard).majority());
        limit = Math.min(limit, heldBy(needed, whole).index());
      }
    }
    return limit;
  }

  private static Held heldBy(int nodes, List<Held> all) {
    all.sort(Comparator.comparingLong(Held::index));
    return all.get(all.size() - nodes);
  }
}
