package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Command.Growth;
import dev.keelson.server.wire.PeerMessage.Fill;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.Topology.Placement;
import java.util.Collections;
import java.util.List;

/** Stops the growth of shards whose replicas lack room, and allows it again. */
final class ShardGrowth {
  private final SpeculativeState speculative;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final Ledger ledger;

  ShardGrowth(SpeculativeState speculative, TopologyEditor editor, NodeReports nodes) {
    this.speculative = speculative;
    this.editor = editor;
    this.nodes = nodes;
    this.ledger = speculative.ledger();
  }

  void reviewGrowth() {
    boolean isAnyShort = nodes.isAnyShortOfRoom();
    for (int shard = 0; shard < editor.shardCount(); shard++) {
      Growth growth = isAnyShort ? growthOf(shard) : Growth.ALLOWED;
      if (growth != ledger.shard(shard).growth()
          && (growth == Growth.STOPPED
              || editor.placement(shard).replicas().stream().noneMatch(nodes::hasYetToReport))) {
        speculative.log(new Command.SetGrowth(shard, growth));
      }
    }
  }

  /**
   * One full replica stops a shard's growth, and so stays whole. One that has failed is left
   * behind, unless the others are no majority.
   */
  private Growth growthOf(int shard) {
    Placement now = editor.placement(shard);
    List<Fill> sound =
        now.replicas().stream()
            .filter(node -> nodes.isSound(node, shard))
            .map(nodes::fillOf)
            .toList();
    if (sound.size() < now.majority() && nodes.reports(shard).anyMatch(ReplicaReport::failed)) {
      return Growth.STRANDED;
    }
    int overfull = Collections.frequency(sound, Fill.OVERFULL);
    boolean isOneFull =
        now.replicas().stream()
            .filter(node -> nodes.fillOf(node) == Fill.FULL)
            .flatMap(node -> nodes.report(node, shard))
            .anyMatch(one -> !one.failed());
    return isOneFull || (overfull > 0 && sound.size() - overfull < now.majority())
        ? Growth.STOPPED
        : Growth.ALLOWED;
  }
}
