package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.time.Duration;
import java.time.Instant;

/** Three nodes of five are back after a power cut. Two of their clocks have gone wrong in it. */
final class FastClocksAfterAnOutage {
  private static final Duration OUTAGE = Duration.ofSeconds(3);
  private static final Duration AHEAD = Duration.ofHours(1);

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.of("a", 5, "--replication", "5").start();
          try (Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(3)))) {
            db.write(tx -> tx.create(new byte[1]));
          }
          cluster.cli("local", "stop");
          cluster.feignReboot();
          Thread.sleep(OUTAGE);
          cluster.launch(1, Duration.ZERO);
          cluster.launch(2, AHEAD);
          cluster.launch(3, AHEAD);
          Rig.within(180, () -> cluster.sh("$K vouch 1 2 3").code() == 0);
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(3)));
          db.update(tx -> tx.create(new byte[1]));

          long number = db.write(tx -> tx.create(new byte[1]));
          Duration late = Duration.between(Instant.now(), db.history().commit(number).time());
          Rig.expect(late.toMillis() < 1000, "the commit is dated by the right clock", late);
        });
  }
}
