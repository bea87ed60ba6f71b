package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology.Placement;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Places the second site's mirrors, by the rules and the moves that the main site's replicas have.
 * The one difference is that a mirror can always be copied again, so one that the operator has
 * given up is simply dropped.
 */
final class MirrorPlacer {
  private final Ledger ledger;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final ReplicaMoves moves;
  private final MovePlanner planner;

  MirrorPlacer(SequencerContext context, SpeculativeState speculative, DeferredCommits deferred) {
    ledger = speculative.ledger();
    editor =
        new TopologyEditor(TopologyEditor.Site.SECOND, speculative, deferred, this::searchSoon);
    nodes = new NodeReports(context, speculative, editor);
    var handover =
        new HistoryHandover(ledger, editor, context.tuning().deadNodeMicros(), nodes::report);
    moves = new ReplicaMoves(ledger, deferred, editor, nodes, handover);
    planner = new MovePlanner(context, ledger, editor, nodes, moves);
  }

  void onReport(int from, PeerMessage.Report report) {
    nodes.note(from, report, _ -> {});
  }

  void onStarted(int node, long call) {
    nodes.noteStart(node, call);
  }

  void searchSoon() {
    planner.searchSoon();
  }

  void tick() {
    if (nodes.review()) {
      searchSoon();
    }
    for (int shard = 0; shard < editor.shardCount(); shard++) {
      dropLostMirrors(shard);
      moves.advanceMove(shard);
      moves.releaseDonors(shard);
    }
    planner.searchIfDue();
  }

  private void dropLostMirrors(int shard) {
    Placement now = editor.placement(shard);
    IntPredicate isGone =
        node -> ledger.isRevoked(node) || (nodes.isDraining(node) && nodes.isSilent(node));
    if (now.replicasAnd(now.leaving()).stream().noneMatch(isGone::test)) {
      return;
    }
    List<Integer> left = now.replicas().stream().filter(node -> !isGone.test(node)).toList();
    if (left.isEmpty()) {
      left = new ReplicaLayout(editor.topology(), nodes::isUsable).choose(1);
    }
    if (left != null) {
      List<Integer> staying = left;
      List<Integer> donors =
          now.formerReplicas().stream()
              .filter(node -> !isGone.test(node) && !staying.contains(node))
              .toList();
      editor.place(shard, new Placement(now.version() + 1, left, 0, 0, now.changedAt(), donors));
    }
  }
}
