package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A full node keeps its limit, though a peer dies before it has saved what that node missed. */
final class StarvedNodePassesItsLimit {
  private static final long LIMIT_BYTES = 20_000_000;
  private static final int VALUE_BYTES = 500_000;

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.ofThree("a");
          cluster.must("echo 'disk_limit_bytes = " + LIMIT_BYTES + "' >> a/node-2/keelson.toml");
          // With this heap, the others need no checkpoint for what follows.
          cluster.must("KEELSON_JAVA_OPTS+=' -Xmx2g' $K local start");
          Database db = Database.connect(cluster.via(1));
          for (long bytes = 0; bytes < 2 * LIMIT_BYTES; bytes += VALUE_BYTES) {
            db.write(tx -> tx.createApart(new byte[VALUE_BYTES]));
          }
          ProcessHandle.of(cluster.pid(3)).orElseThrow().destroyForcibly();
          Thread.sleep(15_000); // Node 2 fetches what it missed.

          try (Stream<Path> files = Files.walk(cluster.folder.resolve("node-2/data"))) {
            long used = files.mapToLong(file -> file.toFile().length()).sum();
            Rig.expect(used < LIMIT_BYTES * 5 / 4, "the node stays near its limit", used);
          }
        });
  }
}
