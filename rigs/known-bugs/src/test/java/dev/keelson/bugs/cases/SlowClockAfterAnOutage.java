package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.time.Duration;
import java.time.Instant;

/**
 * Two nodes of three are back after a power cut, in which one's clock has lost part of that time.
 */
final class SlowClockAfterAnOutage {
  private static final Duration LOST = Duration.ofSeconds(4);

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a");
          try (Database db = Database.connect(cluster.via(1))) {
            db.write(tx -> tx.create(new byte[1]));
          }
          cluster.cli("local", "stop");
          cluster.feignReboot();
          Thread.sleep(LOST);
          cluster.launch(1, LOST.negated());
          cluster.launch(2, Duration.ZERO);
          String vouch = "$K vouch 1 2 --cluster " + cluster.address(1);
          Rig.within(180, () -> cluster.sh(vouch).code() == 0);
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(3)));
          db.update(tx -> tx.create(new byte[1]));

          Instant began = Instant.now();
          long number = db.write(tx -> tx.create(new byte[1]));
          Duration early = Duration.between(db.history().commit(number).time(), began);
          Rig.expect(early.toMillis() < 1000, "the commit is dated by the right clock", early);
        });
  }
}
