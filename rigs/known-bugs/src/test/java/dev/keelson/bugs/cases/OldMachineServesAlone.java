package dev.keelson.bugs.cases;

import dev.keelson.bugs.Cluster;
import dev.keelson.bugs.Rig;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import java.util.List;

/** One machine of three goes back, settings and all, to when it was the only one. */
final class OldMachineServesAlone {
  public static void main(String[] args) {
    Rig.run(
        () -> {
          Cluster cluster = Cluster.local("a", "--nodes", "1");
          Ref<Rig.Cell> cell;
          try (Keelson db = cluster.connect()) {
            cell = Rig.cell(db, "deck");
          }
          cluster.must("$K local stop && cp -a a old && $K local start");
          cluster.must("$K add-node && $K add-node");
          try (Keelson db = cluster.connect()) {
            Rig.bump(db, cell);
          }
          cluster.must("$K local stop && rm -r a && mv old a");

          cluster.sh("$K local start");
          Object seen = Rig.outcome(() -> Rig.sum(cluster.connect(), List.of(cell)));
          Rig.expect(!seen.equals(0L), "it does not serve the value that was replaced", seen);
        });
  }
}
