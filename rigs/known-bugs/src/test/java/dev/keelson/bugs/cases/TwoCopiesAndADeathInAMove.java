package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A shard with two copies commits again once a replica that died during a move is drained. */
final class TwoCopiesAndADeathInAMove {
  public static void main(String[] args) {
    Rig.race(
        () -> {
          List<String> addresses =
              Stream.generate(() -> "127.0.0.1:" + Rig.freePort()).limit(5).toList();
          Cluster cluster =
              Cluster.init("a", addresses, "--shards", "1", "--replication", "2").start();
          Admin admin = Admin.connect(cluster.via(5));
          Callable<List<Integer>> replicas =
              () -> admin.status(addresses.getLast()).shards().getFirst().replicas();
          Database db = Database.connect(cluster.via(5));
          long id = db.update(tx -> tx.create(new byte[1]));
          for (int i = 0; i < 20; i++) {
            db.write(tx -> tx.overwrite(id, new byte[1 << 20]));
          }

          List<Integer> before = replicas.call();
          admin.drainNode(before.getFirst());
          Rig.within(60, () -> !replicas.call().contains(before.getFirst()));
          Rig.signal("KILL", cluster.pid(before.getLast()));
          Rig.note(Rig.thrownBy(() -> admin.drainNode(before.getLast())));

          Object commit =
              Rig.outcome(
                  () ->
                      Database.connect(cluster.via(5).withTimeout(Duration.ofSeconds(20)))
                          .write(tx -> tx.overwrite(id, new byte[2])));
          Rig.expect(commit instanceof Long, "the shard commits", commit);
        });
  }
}
