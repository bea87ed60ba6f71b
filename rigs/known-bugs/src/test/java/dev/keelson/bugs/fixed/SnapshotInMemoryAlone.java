package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Full disks decline to save a commit. It is opened, and all nodes are killed at once. */
final class SnapshotInMemoryAlone {
  private static final int VALUE_BYTES = 500_000;

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.of("a", 3).start();
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(1)));
          List<Long> ids = new ArrayList<>();
          for (int i = 0; i < 120; i++) {
            ids.add(db.update(tx -> tx.createApart(noise(VALUE_BYTES))));
          }
          cluster.must(
              "$K local stop && for n in 1 2 3; do"
                  + " echo 'disk_limit_bytes = 20_000_000' >> a/node-$n/keelson.toml; done");
          launch(cluster);
          long mesh = ids.removeLast();
          Thread.sleep(12_000); // They find their disks full.
          for (int less = 1; less <= 3; less++) {
            byte[] value = noise(VALUE_BYTES / 10 - less);
            long spare = ids.removeLast();
            db.write(
                tx -> {
                  tx.delete(spare); // A full disk takes only commits that delete.
                  tx.put(mesh, value);
                });
          }
          long old = db.history().newest();
          db.write(tx -> tx.delete(mesh));
          List<ProcessHandle> nodes = List.of(node(cluster, 1), node(cluster, 2), node(cluster, 3));
          Thread.sleep(1600); // The deletion brings on a checkpoint.

          Snapshot snapshot = db.history().asOf(old);
          nodes.forEach(ProcessHandle::destroyForcibly);
          nodes.forEach(node -> node.onExit().join());
          launch(cluster);

          Object length = Rig.outcome(() -> snapshot.get(mesh).length);
          Rig.expect(length.equals(VALUE_BYTES / 10 - 3), "the open snapshot can be read", length);
        });
  }

  /** Unlike {@link Cluster#start}, this does not wait for them to be healthy. */
  private static void launch(Cluster cluster) throws Exception {
    for (int node = 1; node <= 3; node++) {
      cluster.launch(node);
    }
  }

  private static ProcessHandle node(Cluster cluster, int node) throws Exception {
    return ProcessHandle.of(cluster.pid(node)).orElseThrow();
  }

  private static byte[] noise(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
