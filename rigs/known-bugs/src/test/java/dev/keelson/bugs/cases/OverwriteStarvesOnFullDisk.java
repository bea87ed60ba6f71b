package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.protocol.Ids;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A transaction of overwrites commits though one of its objects is busy. It writes to a full disk,
 * and leaves less data than it found only because it empties that object.
 */
final class OverwriteStarvesOnFullDisk {
  private static final long LIMIT_BYTES = 70_000_000;
  private static final int LARGE_BYTES = 2_000_000;
  private static final int BUSY_BYTES = 1000;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.of("a", 2, "--replication", "1", "--shards", "2").start();
          long busy;
          List<Long> large = new ArrayList<>();
          try (Database db = Database.connect(cluster.via(1).withTimeout(PATIENCE))) {
            busy = createIn(0, db, BUSY_BYTES);
            while (large.size() < 50) {
              large.add(createIn(1, db, LARGE_BYTES));
            }
          }
          cluster.cli("local", "stop");
          for (int node = 1; node <= 2; node++) {
            Path settings = cluster.folder.resolve("node-" + node + "/keelson.toml");
            Files.writeString(
                settings, "disk_limit_bytes = " + LIMIT_BYTES + "\n" + Files.readString(settings));
            cluster.launch(node, Duration.ZERO);
          }
          Rig.within(120, () -> cluster.cli("status").contains("only deletions pass"));

          Database colleague = Database.connect(cluster.via(1).withTimeout(PATIENCE));
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofSeconds(15)));
          Rig.Step change = () -> colleague.write(tx -> tx.overwrite(busy, noise(BUSY_BYTES)));
          change.run();
          Thread.ofPlatform()
              .daemon()
              .start(
                  () -> {
                    while (true) {
                      Rig.thrownBy(change);
                      Rig.thrownBy(() -> Thread.sleep(10));
                    }
                  });
          Throwable thrown =
              Rig.thrownBy(
                  () ->
                      db.write(
                          tx -> {
                            large.subList(0, 4).forEach(id -> tx.overwrite(id, noise(LARGE_BYTES)));
                            tx.overwrite(busy, new byte[0]);
                          }));
          Rig.expect(thrown == null, "overwrites that leave less data commit", thrown);
        });
  }

  private static long createIn(int shard, Database db, int bytes) {
    return db.update(
        tx -> {
          long id = tx.createApart(new byte[0]);
          while (Ids.shard(id) != shard) {
            tx.delete(id);
            id = tx.createApart(new byte[0]);
          }
          tx.put(id, noise(bytes));
          return id;
        });
  }

  private static byte[] noise(int count) {
    byte[] bytes = new byte[count];
    new Random(count).nextBytes(bytes);
    return bytes;
  }
}
