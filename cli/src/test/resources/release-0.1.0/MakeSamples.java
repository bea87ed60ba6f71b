package dev.keelson.cli;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Writes the samples into a folder. It runs with the release's jars: see README.md. */
final class MakeSamples {
  public static void main(String[] arguments) throws Exception {
    Path out = Path.of(arguments[0]);
    var spec = LocalCluster.Spec.of(3).withShards(4).withHeapMegabytes(512).withFirstPort(7491);
    try (LocalCluster cluster = LocalCluster.create(out.resolve("cluster"), spec)) {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      ClientOptions options = cluster.clientOptions();
      Keelson ann = Keelson.connect(options.withName(SampleShip.LOCK_HOLDER));
      SampleShip.build(ann);
      var pipes = ann.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
      ann.lock(pipes.get(0));

      List<Long> before = checkpoints(cluster);
      for (int node = 0; node < 3; node++) {
        while (checkpoints(cluster).get(node).equals(before.get(node))) {
          Thread.sleep(250);
        }
      }
      List<Long> checkpointed = checkpoints(cluster);

      SampleShip.extend(ann);
      ann.lock(pipes.get(1));
      try (Keelson reader = Keelson.connect(options.withCacheFile(out.resolve("ship.cache")))) {
        reader.read(
            tx -> {
              var deck = tx.get(tx.root(SampleShip.DECK));
              deck.pipes().forEach(tx::find);
              deck.byName().entries(tx).toList();
              tx.get(tx.root(SampleShip.SURVEY));
              return tx.raw().get(tx.raw().root(SampleShip.DRAWING).orElseThrow());
            });
      }
      String at = "--cluster=" + cluster.address(1);
      int failed =
          Main.commandLine().execute("backup", at, out.resolve("ship.backup").toString())
              + Main.commandLine().execute("export", at, out.resolve("ship.jsonl").toString());
      if (failed != 0 || !checkpoints(cluster).equals(checkpointed)) {
        throw new IllegalStateException("A command failed, or a checkpoint took the log's tail");
      }
    } // Closing the cluster kills its nodes.
    Runtime.getRuntime().halt(0);
  }

  private static List<Long> checkpoints(LocalCluster cluster) {
    return cluster.addresses().stream().map(MakeSamples::checkpoints).toList();
  }

  private static long checkpoints(String address) {
    try (Admin admin = Admin.connect(ClientOptions.of(address))) {
      return admin.status(address).counters().stream()
          .filter(counter -> counter.name().equals("checkpoints"))
          .findFirst()
          .orElseThrow()
          .value();
    }
  }
}
