package dev.keelson.cli;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.History;
import dev.keelson.objects.Keelson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Writes the samples into a folder. It runs with the release's jars: see README.md. */
final class MakeSamples {
  public static void main(String[] arguments) throws Exception {
    Path out = Path.of(arguments[0]);
    var spec = LocalCluster.Spec.of(3).withShards(4).withHeapMegabytes(512).withFirstPort(7497);
    try (LocalCluster cluster = LocalCluster.create(out.resolve("cluster"), spec)) {
      for (int node : cluster.nodes()) {
        Path settings = cluster.dataFolder(node).resolveSibling("keelson.toml");
        Files.writeString(settings, "history_days = 36500\n", APPEND);
      }
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      ClientOptions options = cluster.clientOptions().withName("ann");
      String at = "--cluster=" + cluster.address(1);
      Keelson ann = Keelson.connect(options);
      History history = ann.raw().history();

      SampleShip.build(ann);
      SampleShip.extend(ann);
      SampleValves.build(ann);
      SampleValves.refit(ann);
      SampleOutfit.create(ann);
      long approved = ann.write(tx -> SampleOutfit.fit(tx, 0, SampleOutfit.APPROVED));
      history.keep("approved");
      for (int part = 1; part <= 2; part++) {
        String which = "--part=" + part + "/2";
        keelson("backup", at, out.resolve("fri." + part), which, "--at", approved);
        keelson("backup", at, out.resolve("sat." + part), which, "--at", approved, "--since", out.resolve("fri.1"));
        keelson("backup", at, out.resolve("sun." + part), which, "--at", approved, "--since", out.resolve("sat.1"));
      }
      ann.write(tx -> SampleOutfit.fit(tx, SampleOutfit.APPROVED, SampleOutfit.FITTINGS - 50));
      // This waits for a checkpoint. All that follows is in the log's tail.
      history.keep("released", approved);
      ann.write(tx -> SampleOutfit.fit(tx, SampleOutfit.FITTINGS - 50, SampleOutfit.FITTINGS));
      keelson("export", at, out.resolve("ship.jsonl"));

      try (var trial = ann.alternative(SampleOutfit.ALTERNATIVE)) {
        SampleOutfit.edit(trial, SampleOutfit.ALTERNATIVE, -10);
      }
      try (var session = ann.edit(out.resolve("ann.work"))) {
        SampleOutfit.edit(session, "ann", -20);
      }
      keelson("backup", at, out.resolve("mon.backup"), "--since", out.resolve("sun.1"));
      try (Keelson reader = Keelson.connect(options.withCacheFile(out.resolve("ship.cache")));
          var all = ann.raw().snapshot()) {
        reader.raw().read(
            view -> {
              all.scan((id, value) -> view.get(id));
              return view.roots();
            });
      }
      var pipes = ann.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
      ann.lock(pipes.get(0), pipes.get(1));
    }
    Runtime.getRuntime().halt(0);
  }

  private static void keelson(Object... words) {
    String[] line = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    if (Main.commandLine().execute(line) != 0) {
      throw new IllegalStateException("A command failed");
    }
  }
}
