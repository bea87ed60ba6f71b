package dev.keelson.bugs.fixed;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Only node 3 has room for a long history. The oldest commit is opened, and that disk is replaced.
 */
final class SnapshotOnOneDisk {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.of("a", 3);
          cluster.must(
              "for n in 1 2; do"
                  + " printf 'disk_limit_bytes = 600_000_000\\nhistory_disk_percent = 1\\n'"
                  + " >> a/node-$n/keelson.toml; done && $K local start");
          Database db = cluster.connect().raw();
          List<Long> meshes =
              db.update(
                  tx -> Stream.generate(() -> tx.createApart(new byte[1])).limit(20).toList());
          rewrite(db, meshes, 1);
          long first = db.history().newest();
          for (int mark = 2; mark < 5; mark++) {
            rewrite(db, meshes, mark);
          }
          Thread.sleep(5000); // Younger history is kept whatever its size.

          Snapshot snapshot = openOldest(db, first);
          int written = (int) (1 + (snapshot.commitNumber() - first) / meshes.size());
          ProcessHandle third = ProcessHandle.of(cluster.pid(3)).orElseThrow();
          third.destroyForcibly();
          third.onExit().join();
          cluster.must("rm -r a/node-3/data && $K local start");

          Object mark = Rig.outcome(() -> (int) snapshot.get(meshes.getLast())[0]);
          Rig.expect(mark.equals(written), "the open snapshot can be read", mark);
        });
  }

  private static Snapshot openOldest(Database db, long from) {
    for (long number = from; ; number++) {
      try {
        return db.history().asOf(number);
      } catch (SnapshotTooOldException e) {
        Rig.expect(number < db.history().oldest(), "only what is before the horizon is too old", e);
      }
    }
  }

  /** Gives each object a new megabyte that begins with this mark. */
  private static void rewrite(Database db, List<Long> ids, int mark) {
    Random random = new Random(mark);
    for (long id : ids) {
      byte[] bytes = new byte[1 << 20];
      random.nextBytes(bytes);
      bytes[0] = (byte) mark;
      db.write(tx -> tx.overwrite(id, bytes));
    }
  }
}
