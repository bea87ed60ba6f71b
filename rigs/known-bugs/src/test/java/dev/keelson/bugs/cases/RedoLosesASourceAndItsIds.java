package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.stream.Stream;

/** The legs of a route keep their ids when an obstacle goes, and the route gets shorter. */
final class RedoLosesASourceAndItsIds {
  record Obstacle(int metres) {}

  record Leg(int position, int metres, String paint) {}

  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Keelson ann = cluster.connect();
          Keelson bob = cluster.connect();
          Index<Integer, Obstacle> obstacles =
              bob.update(tx -> tx.createIndex(Integer.class, Obstacle.class));
          bob.write(
              tx -> Stream.of(1, 2).forEach(n -> obstacles.put(tx, n, tx.create(new Obstacle(n)))));
          var session = ann.edit();
          List<Ref<Leg>> legs =
              session.update(
                  "route",
                  tx -> {
                    int metres =
                        obstacles.entries(tx).mapToInt(one -> tx.get(one.getValue()).metres).sum();
                    return Stream.of(1, 2).map(n -> tx.create(new Leg(n, metres, ""))).toList();
                  });
          session.write(
              "paint",
              tx -> tx.modify(legs.getFirst(), leg -> new Leg(leg.position, leg.metres, "red")));
          bob.write(tx -> obstacles.remove(tx, 1));

          Throwable refusal = Rig.thrownBy(() -> session.redo(session.clashes()));
          Rig.expect(refusal == null, "both edits are redone", String.valueOf(refusal));
        });
  }
}
