package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Places the second site's mirrors, by the rules and the moves that the main site's replicas have.
 * The one difference is that a mirror can always be copied again, so one that the operator has
 * given up is simply dropped if its node cannot take part in a move.
 */
final class MirrorPlacer {
  /** The version of a placement whose only mirror has never had the whole shard. */
  static final int FIRST_COPY = 0;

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
    spreadFirstCopies();
    for (int shard = 0; shard < editor.shardCount(); shard++) {
      dropLostMirrors(shard);
      moves.advanceMove(shard);
      moves.releaseDonors(shard);
    }
    planner.searchIfDue();
  }

  /**
   * The first node of a site is given every shard, and may have room for only a few. Until a shard
   * has been whole, nothing is lost by giving it to another node outright.
   */
  private void spreadFirstCopies() {
    Topology site = editor.topology();
    if (site.shards().stream().noneMatch(shard -> shard.version() == FIRST_COPY)) {
      return;
    }
    Map<Integer, Integer> load = new TreeMap<>();
    site.nodes().stream()
        .filter(node -> !node.draining() && nodes.isUsable(node.id()))
        .forEach(node -> load.put(node.id(), 0));
    site.shards()
        .forEach(
            shard ->
                shard
                    .replicas()
                    .forEach(node -> load.computeIfPresent(node, (_, count) -> count + 1)));
    // From the end, since a node copies its shards in order.
    for (int shard = site.shards().size() - 1; shard >= 0; shard--) {
      Placement now = site.shards().get(shard);
      int from = now.replicas().getFirst();
      if (now.version() != FIRST_COPY) {
        continue;
      }
      if (nodes.isSound(from, shard)) {
        site = site.with(shard, new Placement(1, now.replicas(), now.joining(), now.leaving(), 0));
      } else if (!load.isEmpty()) {
        int to = Collections.min(load.entrySet(), Map.Entry.comparingByValue()).getKey();
        if (load.containsKey(from)
            ? load.getOrDefault(from, 0) - load.getOrDefault(to, 0) >= 2
            : cannotGoOn(from)) {
          load.computeIfPresent(from, (_, count) -> count - 1);
          load.merge(to, 1, Integer::sum);
          site = site.with(shard, new Placement(FIRST_COPY, List.of(to), 0, 0, 0));
        }
      }
    }
    editor.replace(site);
  }

  private boolean cannotGoOn(int node) {
    return nodes.isFull(node)
        || nodes.isLost(node)
        || nodes.silenceOf(node) > SequencerLimits.ABANDON_MOVE_MICROS;
  }

  private void dropLostMirrors(int shard) {
    Placement now = editor.placement(shard);
    IntPredicate isGone =
        node ->
            ledger.isRevoked(node)
                || (nodes.isDraining(node) && (nodes.isSilent(node) || nodes.isFull(node)));
    if (now.replicasAnd(now.leaving()).stream().noneMatch(isGone::test)) {
      return;
    }
    List<Integer> left = now.replicas().stream().filter(node -> !isGone.test(node)).toList();
    int version = left.isEmpty() ? FIRST_COPY : now.version() + 1;
    if (left.isEmpty()) {
      left = new ReplicaLayout(editor.topology(), nodes::isUsable).choose(1);
    }
    if (left != null) {
      List<Integer> staying = left;
      List<Integer> donors =
          now.formerReplicas().stream()
              .filter(node -> !isGone.test(node) && !staying.contains(node))
              .toList();
      editor.place(shard, new Placement(version, left, 0, 0, now.changedAt(), donors));
    }
  }
}
