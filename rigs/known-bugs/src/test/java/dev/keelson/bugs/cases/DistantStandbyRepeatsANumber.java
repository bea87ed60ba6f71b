package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import java.nio.file.Files;

/** A standby and its live cluster each add a node, and the standby cannot see the live folder. */
final class DistantStandbyRepeatsANumber {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster live = Cluster.of("live", 1).start();
          live.must("$K backup ship.backup");
          Cluster standby = Cluster.of("standby", 1, "--authority-from", "live");
          standby.start().must("$K restore ship.backup");

          live.must("mv live/authority elsewhere");
          addNode(standby, 2, "--rehearsal");
          live.must("mv elsewhere live/authority");
          addNode(live, 1, "");
          Rig.expect(
              !Files.exists(live.folder.resolve("node-3"))
                  || !Files.exists(standby.folder.resolve("node-3")),
              "the new nodes have different numbers",
              "node 3 twice");
        });
  }

  private static void addNode(Cluster cluster, int member, String options) throws Exception {
    cluster.must(
        "$K add-node 127.0.0.1:%d --no-wait --cluster %s --folder %s --credentials %3$s/admin %4$s"
            .formatted(Rig.freePort(), cluster.address(member), cluster.folder, options));
  }
}
