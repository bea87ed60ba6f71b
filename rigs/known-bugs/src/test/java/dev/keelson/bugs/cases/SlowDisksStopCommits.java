package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.server.node.disk.Brake;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Every node's fsync takes longer than a gateway waits for staged writes. */
final class SlowDisksStopCommits {
  private static final int FSYNC_MILLIS = 2500;

  /** Too large to go in the log. */
  private static final int STAGED_BYTES = 100_000;

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Path brakes = Files.createDirectory(Rig.FOLDER.resolve("brakes"));
          Cluster cluster = Cluster.ofThree("a");
          cluster.must(
              "KEELSON_JAVA_OPTS+=' -D%s=%s' $K local start".formatted(Brake.PROPERTY, brakes));
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(1)));
          db.write(tx -> tx.create(new byte[STAGED_BYTES]));
          for (int node = 1; node <= 3; node++) {
            Path draft = Files.writeString(brakes.resolve("draft"), "" + FSYNC_MILLIS);
            Files.move(draft, brakes.resolve("" + cluster.pid(node)));
          }

          Throwable thrown = Rig.thrownBy(() -> db.write(tx -> tx.create(new byte[STAGED_BYTES])));
          Rig.expect(thrown == null, "an update commits within a minute", thrown);
        });
  }
}
