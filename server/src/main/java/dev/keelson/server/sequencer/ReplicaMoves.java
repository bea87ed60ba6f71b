package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.Topology.Placement;
import java.util.List;

/** Takes each move of a replica through its steps, from the copy to the release of the old one. */
final class ReplicaMoves {
  private final Ledger ledger;
  private final DeferredCommits deferred;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final HistoryHandover handover;

  ReplicaMoves(
      Ledger ledger,
      DeferredCommits deferred,
      TopologyEditor editor,
      NodeReports nodes,
      HistoryHandover handover) {
    this.ledger = ledger;
    this.deferred = deferred;
    this.editor = editor;
    this.nodes = nodes;
    this.handover = handover;
  }

  void advanceMove(int shard) {
    Placement now = editor.placement(shard);
    if (now.joining() == 0) {
      if (now.leaving() == 0) {
        dropSurplusReplica(shard);
      } else if (needsLeaver(shard) && nodes.isSound(now.leaving(), shard)) {
        // The shard needs its leaver, which is a whole copy. That takes a dead one's place.
        int dead = now.replicas().stream().filter(nodes::isLostAndSilent).findFirst().orElseThrow();
        changeReplicas(shard, now.replicasAnd(now.leaving()), dead);
      } else if (hasCheckpointedChange(shard)) {
        endMove(shard);
      }
    } else if (nodes.isDraining(now.joining())
        || nodes.isFull(now.joining())
        || nodes.silenceOf(now.joining()) > SequencerLimits.ABANDON_MOVE_MICROS) {
      editor.place(shard, now.withMove(0, 0));
    } else if (nodes.report(now.joining(), shard).anyMatch(ReplicaReport::ready)) {
      changeReplicas(shard, now.replicasAnd(now.joining()), now.leaving());
    }
  }

  /**
   * A wait for history must not hold up mending, so beside a dead node the leaver becomes a donor.
   */
  private void endMove(int shard) {
    Placement now = editor.placement(shard);
    if (!handover.awaits(now.leaving(), shard)) {
      editor.place(shard, now.withMove(0, 0));
    } else if (now.replicasAnd(now.leaving()).stream().anyMatch(nodes::isLostAndSilent)) {
      editor.place(shard, now.withMove(0, 0).withDonors(now.formerReplicas()));
    }
  }

  void releaseDonors(int shard) {
    Placement now = editor.placement(shard);
    if (!now.donors().isEmpty()) {
      editor.place(
          shard,
          now.withDonors(
              now.donors().stream().filter(node -> handover.awaits(node, shard)).toList()));
    }
  }

  /** No dead replica is replaced until the move ends, which may be waiting for that one's word. */
  private boolean needsLeaver(int shard) {
    return isShortHanded(shard)
        || (mayDropDead(shard)
            && hasCheckpointedChange(shard)
            && handover.awaits(editor.placement(shard).leaving(), shard));
  }

  /** Whether the sound replicas are no majority, since some are dead and any others have failed. */
  private boolean isShortHanded(int shard) {
    return mayDropDead(shard) && nodes.soundBesides(0, shard) < editor.placement(shard).majority();
  }

  /**
   * Whether some replicas will not return, and all others are live. Those must be half at least, so
   * that they have every write between them.
   */
  private boolean mayDropDead(int shard) {
    Placement now = editor.placement(shard);
    long dead = now.replicas().stream().filter(nodes::isLostAndSilent).count();
    long live = nodes.reports(shard).filter(one -> one.ready() || one.failed()).count();
    return dead > 0 && live >= dead && live + dead == now.replicas().size();
  }

  /** Whether enough replicas have saved all that was written before the replicas last changed. */
  boolean hasCheckpointedChange(int shard) {
    Placement now = editor.placement(shard);
    long saved = nodes.reports(shard).filter(one -> one.checkpointed() >= now.changedAt()).count();
    // No majority ever will, unless the leaver becomes sound and takes a dead one's place.
    boolean isHopeless =
        isShortHanded(shard)
            && (nodes.isLostAndSilent(now.leaving())
                || nodes.report(now.leaving(), shard).anyMatch(ReplicaReport::failed));
    return saved >= (isHopeless ? Math.max(1, nodes.soundBesides(0, shard)) : now.majority());
  }

  /** A cluster that has grown from one or two nodes may be drained back to them. */
  private void dropSurplusReplica(int shard) {
    List<Integer> replicas = editor.placement(shard).replicas();
    if (replicas.size() > editor.topology().copies()) {
      List<Integer> unready =
          replicas.stream()
              .filter(node -> nodes.report(node, shard).noneMatch(ReplicaReport::ready))
              .toList();
      replicas.stream()
          .filter(node -> nodes.isDraining(node) && unready.stream().allMatch(node::equals))
          .findFirst()
          .ifPresent(surplus -> changeReplicas(shard, replicas, surplus));
    }
  }

  /** Makes these nodes the replicas, but for one that leaves unless that is 0. */
  private void changeReplicas(int shard, List<Integer> holders, int leaving) {
    List<Integer> replicas = holders.stream().filter(node -> node != leaving).toList();
    // The leaver may hold their writes, so it must stay until their numbers are checkpointed too.
    deferred.numberAll();
    Placement now = editor.placement(shard);
    List<Integer> donors = now.donors().stream().filter(node -> !holders.contains(node)).toList();
    editor.place(
        shard,
        new Placement(now.version() + 1, replicas, 0, leaving, ledger.commitNumber(), donors));
  }
}
