package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Placement;
import java.util.List;

/**
 * Reads and changes one site's part of the topology, as it will be once the leader's proposals
 * commit.
 */
final class TopologyEditor {
  enum Site {
    MAIN,
    SECOND
  }

  private final Site site;
  private final SpeculativeState speculative;
  private final DeferredCommits deferred;
  private final Runnable onRearranged;
  private final Ledger ledger;

  TopologyEditor(
      Site site, SpeculativeState speculative, DeferredCommits deferred, Runnable onRearranged) {
    this.site = site;
    this.speculative = speculative;
    this.deferred = deferred;
    this.onRearranged = onRearranged;
    this.ledger = speculative.ledger();
  }

  /** Its {@code nodes} and {@code shards} are this site's. */
  Topology topology() {
    return site == Site.MAIN ? ledger.topology() : ledger.topology().mirrors();
  }

  int shardCount() {
    return placements().size();
  }

  Placement placement(int shard) {
    return placements().get(shard);
  }

  void place(int shard, Placement placement) {
    replace(topology().with(shard, placement));
  }

  /** Takes a changed {@link #topology}. */
  void replace(Topology changed) {
    rearrange(site == Site.MAIN ? changed : ledger.topology().withMirrors(changed));
  }

  /** Logs a topology of both sites. A new shard gets its mirrors at once, while it is empty. */
  void rearrange(Topology wanted) {
    Topology topology = wanted.hasMirrors() ? withEveryShardMirrored(wanted) : wanted;
    if (!topology.equals(ledger.topology())) {
      // Their writes are staged on the replicas as they are now.
      deferred.numberAll();
      speculative.log(new Command.Rearrange(topology));
      onRearranged.run();
    }
  }

  private List<Placement> placements() {
    return site == Site.MAIN ? ledger.topology().shards() : ledger.topology().mirrorShards();
  }

  private Topology withEveryShardMirrored(Topology both) {
    Topology mirrors = both.mirrors();
    int version = mirrors.shards().isEmpty() ? MirrorPlacer.FIRST_COPY : 1;
    while (mirrors.shards().size() < both.shards().size()) {
      List<Integer> chosen = new ReplicaLayout(mirrors, _ -> true).choose(mirrors.copies());
      List<Integer> nodes = chosen == null ? List.of(mirrors.nodes().getFirst().id()) : chosen;
      mirrors = mirrors.with(mirrors.shards().size(), new Placement(version, nodes, 0, 0, 0));
    }
    return both.withMirrors(mirrors);
  }
}
