package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.NodeStatus;

/** A snapshot is closed and its program ends. The only node is killed soon afterwards. */
final class ClosedSnapshotIsPinnedAgain {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          try (Database db = Database.connect(cluster.via(1))) {
            db.write(tx -> tx.create(new byte[1]));
            Snapshot snapshot = db.snapshot();
            Thread.sleep(6000); // The node saves a pin that lasts.
            snapshot.close();
            var _ = Rig.within(10, () -> pinsNothing(cluster));
          }
          ProcessHandle node = ProcessHandle.of(cluster.pid(1)).orElseThrow();
          node.destroyForcibly();
          node.onExit().join();
          cluster.start();
          Rig.expect(Rig.within(10, () -> pinsNothing(cluster)), "no commit is pinned", "a pin");
        });
  }

  private static boolean pinsNothing(Cluster cluster) throws Exception {
    try (Admin admin = Admin.connect(cluster.via(1))) {
      return admin
          .status(cluster.address(1))
          .gauges()
          .contains(new NodeStatus.Measure("pinned_snapshots", 0));
    }
  }
}
