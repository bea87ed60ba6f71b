package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Database;
import java.time.Duration;
import java.time.Instant;

/**
 * Four clocks of seven are right, the leader's too. The others are among the four that it hears.
 */
final class ThreeWrongClocksOfSeven {
  private static final int NODES = 7;
  private static final Duration AHEAD = Duration.ofHours(1);

  public static void main(String[] args) {
    Rig.race(
        () -> {
          Cluster cluster = Cluster.of("a", NODES);
          for (int node = 1; node <= NODES; node++) {
            cluster.launch(node, Duration.ZERO);
          }
          cluster.cli("status", "--wait", "3m");
          Database db = Database.connect(cluster.via(1).withTimeout(Duration.ofMinutes(3)));
          db.update(tx -> tx.create(new byte[1]));

          // On a busy machine there may be no leader just now.
          Rig.within(120, () -> Rig.thrownBy(() -> setClocksAroundLeader(cluster)) == null);
          Duration[] late = {Duration.ZERO};
          boolean isMisdated =
              Rig.within(
                  15,
                  () -> {
                    long number = db.write(tx -> tx.create(new byte[1]));
                    late[0] = Duration.between(Instant.now(), db.history().commit(number).time());
                    return late[0].toMillis() > 1000;
                  });
          Rig.expect(!isMisdated, "commits are dated by the four right clocks", late[0]);
        });
  }

  private static void setClocksAroundLeader(Cluster cluster) throws Exception {
    int leader = cluster.leader();
    for (int stride : new int[] {-1, 1, 2}) {
      cluster.setClock(1 + Math.floorMod(leader - 1 + stride, NODES), AHEAD);
    }
  }
}
