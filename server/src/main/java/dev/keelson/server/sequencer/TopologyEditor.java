package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Placement;

/** Reads and changes the topology as it will be once the leader's proposals commit. */
final class TopologyEditor {
  private final SpeculativeState speculative;
  private final DeferredCommits deferred;
  private final Runnable onRearranged;
  private final Ledger ledger;

  TopologyEditor(SpeculativeState speculative, DeferredCommits deferred, Runnable onRearranged) {
    this.speculative = speculative;
    this.deferred = deferred;
    this.onRearranged = onRearranged;
    this.ledger = speculative.ledger();
  }

  int shardCount() {
    return ledger.topology().shards().size();
  }

  Placement placement(int shard) {
    return ledger.topology().shards().get(shard);
  }

  void place(int shard, Placement placement) {
    rearrange(ledger.topology().with(shard, placement));
  }

  void rearrange(Topology topology) {
    if (!topology.equals(ledger.topology())) {
      // Their writes are staged on the replicas as they are now.
      deferred.numberAll();
      speculative.log(new Command.Rearrange(topology));
      onRearranged.run();
    }
  }
}
