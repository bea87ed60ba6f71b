package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import dev.keelson.server.node.WallClock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** Two nodes of three are back after an outage, and the leader's clock alone is an hour ahead. */
final class WrongClockBeforePeersAreHeard {
  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.local("a");
          Path clocks = Files.createDirectory(Rig.FOLDER.resolve("clocks"));
          cluster.cli("local", "stop");
          for (int node = 1; node <= 2; node++) {
            cluster.must(
                """
                export KEELSON_JAVA_OPTS+=' -D%s=%s'; cd %s/node-%d
                $K node --config $PWD/keelson.toml > output 2>&1 & echo $! > pid
                """
                    .formatted(WallClock.PROPERTY, clocks, cluster.folder, node));
          }
          String vouch = "$K vouch 1 2 --cluster " + cluster.address(1);
          Rig.within(180, () -> cluster.sh(vouch).code() == 0);
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(3)));
          long before = db.write(tx -> tx.create(new byte[1]));

          Path hour = Files.writeString(clocks.resolve("draft"), "3600000");
          Files.move(hour, clocks.resolve(Long.toString(cluster.pid(cluster.leader()))));
          db.write(tx -> tx.create(new byte[1]));

          Instant dated = db.history().commitsAfter(before).iterator().next().time();
          Duration error = Duration.between(Instant.now(), dated);
          Rig.expect(error.toMinutes() < 1, "the commit is dated by the right clocks", error);
        });
  }
}
