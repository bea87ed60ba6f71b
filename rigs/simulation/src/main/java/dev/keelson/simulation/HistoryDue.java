package dev.keelson.simulation;

import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.world.Cluster;

/** The only reasons for which history may go: its age, a full share, and too many lost disks. */
final class HistoryDue {
  private final Cluster cluster;
  private final Oracle oracle;
  private long lostUntilMicros = Long.MIN_VALUE;
  private long ballastCommit;

  HistoryDue(Cluster cluster, Oracle oracle) {
    this.cluster = cluster;
    this.oracle = oracle;
  }

  /** Says whether at least half of a shard's replicas may lack history, from now on. */
  void setTooManyLack(boolean tooMany) {
    lostUntilMicros =
        tooMany ? Long.MAX_VALUE : Math.min(lostUntilMicros, cluster.world().nowMicros());
  }

  /** The commits up to this one wrote more than the share, and are stored apart from later ones. */
  void onBallast(long commit) {
    ballastCommit = commit;
  }

  /** Whether the state before this commit may be gone by now, as of the oracle's last check. */
  boolean mayHaveGone(long commit) {
    return commit <= ballastCommit
        || isSentBy(commit, cluster.historyAgedByMicros(), "for its age")
        || (couldFillShare() && isSentBy(commit, cluster.shareFilledMicros(), "for the share"))
        || isSentBy(commit, lostUntilMicros, "with too many disks");
  }

  /** A node may hold a version twice: as it was made, and as what a fetched one replaced. */
  private boolean couldFillShare() {
    return 2 * oracle.historyBytesAfter(ballastCommit) > cluster.historyBudget().shareBytes();
  }

  private boolean isSentBy(long commit, long micros, String reason) {
    boolean isSent = oracle.wasSentBy(commit, micros);
    cluster.world().trace().count("history that went " + reason, isSent ? 1 : 0);
    return isSent;
  }
}
