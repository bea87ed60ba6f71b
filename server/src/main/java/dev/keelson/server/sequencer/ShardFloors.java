package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Raises each shard's floor to what a majority of its replicas has checkpointed. */
final class ShardFloors {
  private final SpeculativeState speculative;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final Ledger ledger;

  /** The shards whose floor or size may have changed. */
  private final BitSet unsettled = new BitSet();

  ShardFloors(SpeculativeState speculative, TopologyEditor editor, NodeReports nodes) {
    this.speculative = speculative;
    this.editor = editor;
    this.nodes = nodes;
    this.ledger = speculative.ledger();
  }

  void review(int shard) {
    unsettled.set(shard);
  }

  void reviewAll() {
    unsettled.set(0, editor.shardCount());
  }

  void raiseFloors() {
    if (unsettled.isEmpty()) {
      return;
    }
    long[] floors = new long[editor.shardCount()];
    long[] bytes = new long[floors.length];
    boolean changed = false;
    for (int shard = 0; shard < floors.length; shard++) {
      Ledger.ShardNotes notes = ledger.shard(shard);
      floors[shard] = notes.floor();
      bytes[shard] = notes.bytes();
      if (unsettled.get(shard)) {
        floors[shard] =
            Math.max(notes.floor(), nodes.byMajority(shard, ReplicaReport::highestFloor));
        bytes[shard] =
            nodes.reports(shard).mapToLong(ReplicaReport::bytes).max().orElse(notes.bytes());
        reviewReplayWindow(shard, floors[shard]);
        changed |= floors[shard] != notes.floor() || bytes[shard] != notes.bytes();
      }
    }
    unsettled.clear();
    if (changed) {
      speculative.log(new Command.Settle(floors, bytes));
    }
  }

  /** Keeps the decisions that a new floor passes while most replicas lack their versions. */
  private void reviewReplayWindow(int shard, long newFloor) {
    Ledger.ShardNotes notes = ledger.shard(shard);
    if (!notes.hasReplayWindow() && newFloor == notes.floor()) {
      return;
    }
    long needed = Math.max(notes.replayThrough(), newFloor);
    List<Long> holeEnds =
        nodes
            .reports(shard)
            .filter(one -> one.checkpointed() >= needed)
            .map(ReplicaReport::lacksThrough)
            .toList();
    boolean isSaved = Collections.frequency(holeEnds, 0L) >= editor.placement(shard).majority();
    if (notes.hasReplayWindow() && isSaved) {
      speculative.log(new Command.KeepDecisions(shard, 0, 0));
    } else if (!notes.hasReplayWindow() && !isSaved) {
      long through = holeEnds.stream().reduce(0L, Math::max);
      speculative.log(new Command.KeepDecisions(shard, notes.floor(), through));
    }
  }
}
