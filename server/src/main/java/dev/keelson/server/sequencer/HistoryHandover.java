package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.Topology.Placement;
import java.util.stream.Stream;

/**
 * Decides when a former replica of a shard may erase its history: only once the replicas have it.
 * Its own silence, however long, is no reason, since it may return with the last copy.
 */
final class HistoryHandover {
  /** Gives a node's fresh report on a shard, if there is one. */
  interface Reports {
    Stream<ReplicaReport> of(int node, int shard);
  }

  private final Ledger ledger;
  private final TopologyEditor editor;
  private final long deadMicros;
  private final Reports reports;

  HistoryHandover(Ledger ledger, TopologyEditor editor, long deadMicros, Reports reports) {
    this.editor = editor;
    this.ledger = ledger;
    this.deadMicros = deadMicros;
    this.reports = reports;
  }

  /** Whether a replica has all the history and pins that it can get. */
  static boolean hasAllHistory(ReplicaReport one) {
    return one.ready() && !one.fetchingHistory() && !one.mayWantMore();
  }

  /** Whether some replica has all that this former one may have. */
  boolean isTakenFrom(int former, int shard) {
    return takers(former, shard) > 0;
  }

  /**
   * Whether a former replica must keep its copy. An operator who drains a dead node gives up the
   * history that it alone had, but not a baseline. That takes dropping it, or revoking the node.
   */
  boolean awaits(int former, int shard) {
    if (ledger.isRevoked(former)) {
      return false;
    }
    if (mayHaveLastBaseline(former, shard)) {
      return true;
    } else if (ledger.isGoneForGood(former, deadMicros)) {
      return false;
    }
    long takers = takers(former, shard);
    Placement now = placement(shard);
    boolean hasQuorum = takers >= now.majority();
    if (hasQuorum && ledger.isGone(former, deadMicros)) {
      return false;
    }
    return takers == 0
        || !now.replicas().stream()
            .allMatch(node -> isDone(node, shard) || (hasQuorum && isAwayForMaintenance(node)));
  }

  /** A former replica that is not sound cannot supply a baseline, even if it has it. */
  private long takers(int former, int shard) {
    boolean isSound = isSound(former, shard);
    return ofReplicas(shard)
        .filter(one -> hasAllHistory(one) && !one.unasked().contains(former))
        .filter(one -> isSound || !one.lacksBaseline())
        .count();
  }

  /**
   * An old replica's word that it has the baselines proves nothing: its files may have damage that
   * it has not found since its start. So it takes the word of the replica that joined last, whose
   * fetch has read every version, and no replica may say that it lacks one.
   */
  private boolean mayHaveLastBaseline(int former, int shard) {
    if (ledger.history().baselines().isEmpty()) {
      return false;
    } else if (isSound(former, shard)) {
      boolean hasAll = reports.of(former, shard).noneMatch(ReplicaReport::lacksBaseline);
      return (hasAll && awaitsSuccessor(shard))
          || ofReplicas(shard)
              .anyMatch(
                  one ->
                      one.ready()
                          && one.lacksBaseline()
                          && (hasAll || one.unasked().contains(former)));
    }
    return !isSound(placement(shard).replicas().getLast(), shard)
        || ofReplicas(shard).anyMatch(ReplicaReport::lacksBaseline);
  }

  /**
   * Whether the node that is to have the baselines is still copying, or has failed and must move.
   */
  private boolean awaitsSuccessor(int shard) {
    Placement now = placement(shard);
    return now.joining() != 0
        || reports.of(now.replicas().getLast(), shard).anyMatch(ReplicaReport::failed);
  }

  private boolean isSound(int node, int shard) {
    return reports.of(node, shard).anyMatch(ReplicaReport::ready);
  }

  /**
   * Whether a replica will fetch no more. A node that only restarts is waited for, and one that
   * will not return is not. A failed one has no room for history.
   */
  private boolean isDone(int node, int shard) {
    return ledger.isGone(node, deadMicros)
        || reports
            .of(node, shard)
            .anyMatch(one -> one.ready() ? !one.fetchingHistory() : one.failed());
  }

  private boolean isAwayForMaintenance(int node) {
    return ledger.isInMaintenance(node) && ledger.silenceMillis(node).isPresent();
  }

  private Stream<ReplicaReport> ofReplicas(int shard) {
    return placement(shard).replicas().stream().flatMap(node -> reports.of(node, shard));
  }

  private Placement placement(int shard) {
    return editor.placement(shard);
  }
}
