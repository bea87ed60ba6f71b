package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** Transactions that leave less data commit, even if they add to a full node. */
final class DeletionThatAddsElsewhere {
  private static final long LIMIT_BYTES = 64 << 20;
  private static final int VALUE_BYTES = 100_000;
  private static final int MOVED = 400;

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = twoSmallNodes();
          long[] sources = emptyObjects(cluster, 0, MOVED);
          long[] targets = emptyObjects(cluster, 1, MOVED);
          long[] fillers = emptyObjects(cluster, 1, 1000);

          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofSeconds(10)));
          fill(db, sources);
          fill(db, fillers);
          Throwable refusal = null;
          for (int i = 0; i < MOVED && refusal == null; i++) {
            long source = sources[i];
            long target = targets[i];
            refusal =
                Rig.thrownBy(
                    () ->
                        db.write(
                            tx -> {
                              tx.delete(source);
                              tx.put(target, new byte[VALUE_BYTES / 2]);
                            }));
          }
          Rig.expect(refusal == null, "each deletes twice what it adds, and commits", refusal);
        });
  }

  /** Each holds the only copy of one shard. */
  static Cluster twoSmallNodes() throws Exception {
    List<String> addresses = List.of("127.0.0.1:" + Rig.freePort(), "127.0.0.1:" + Rig.freePort());
    Cluster cluster = Cluster.init("a", addresses, "--replication", "1", "--shards", "2");
    for (String node : List.of("node-1", "node-2")) {
      Path settings = cluster.folder.resolve(node).resolve("keelson.toml");
      Files.writeString(
          settings, "disk_limit_bytes = " + LIMIT_BYTES + "\n" + Files.readString(settings));
    }
    return cluster.start();
  }

  /** The cluster chooses the shard in which a client creates. */
  static long[] emptyObjects(Cluster cluster, int shard, int count) throws IOException {
    LongStream.Builder ids = LongStream.builder();
    for (int found = 0; found < count; ) {
      try (Database db = Database.connect(cluster.via(1))) {
        for (long id :
            db.update(
                tx -> LongStream.range(0, count).map(_ -> tx.create(new byte[0])).toArray())) {
          if (Ids.shard(id) == shard && found++ < count) {
            ids.add(id);
          }
        }
      }
    }
    return ids.build().toArray();
  }

  /** Makes them large, until that is refused. */
  static void fill(Database db, long[] ids) {
    for (long id : ids) {
      if (Rig.thrownBy(() -> db.write(tx -> tx.put(id, new byte[VALUE_BYTES]))) != null) {
        return;
      }
    }
  }
}
