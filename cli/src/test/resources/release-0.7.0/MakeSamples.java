package dev.keelson.cli;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.History;
import dev.keelson.objects.Keelson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Writes the samples into a folder. It runs with the release's jars: see README.md. */
final class MakeSamples {
  public static void main(String[] arguments) throws Exception {
    Path out = Path.of(arguments[0]);
    var spec = LocalCluster.Spec.of(3).withShards(4).withHeapMegabytes(512).withFirstPort(6890);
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
        keelson("backup", at, out.resolve("fri." + part), "--part=" + part + "/2", "--at", approved);
      }
      ann.write(tx -> SampleOutfit.fit(tx, SampleOutfit.APPROVED, SampleOutfit.FITTINGS - 50));
      // This waits for a checkpoint. All that follows is in the log's tail.
      history.keep("released", approved);
      ann.write(tx -> SampleOutfit.fit(tx, SampleOutfit.FITTINGS - 50, SampleOutfit.FITTINGS));
      var pipes = ann.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
      try (var session = ann.edit(out.resolve("clashing.work"))) {
        SampleEdits.editBesideAColleague(session, ann, pipes);
      }

      try (var trial = ann.alternative(SampleOutfit.ALTERNATIVE)) {
        SampleOutfit.edit(trial, SampleOutfit.ALTERNATIVE, -10);
      }
      try (var session = ann.edit(out.resolve("ann.work"))) {
        SampleOutfit.edit(session, "ann", -20);
      }
      keelson("export", at, out.resolve("ship.jsonl"));
      keelson("backup", at, out.resolve("mon.backup"), "--since", out.resolve("fri.1"));
      try (Keelson reader = Keelson.connect(options.withCacheFile(out.resolve("ship.cache")));
          var all = ann.raw().snapshot()) {
        reader.raw().read(
            view -> {
              all.scan((id, value) -> view.get(id));
              return view.roots();
            });
      }
      ClientOptions laptop = options.withCacheFile(out.resolve("laptop.cache"));
      try (Keelson online = Keelson.connect(laptop);
          var session = online.edit(out.resolve("offline.work"))) {
        session.read(
            view -> {
              view.get(view.root(SampleShip.DECK)).pipes().forEach(view::find);
              return view.raw().roots();
            });
      }
      ann.lock(pipes.get(0), pipes.get(1));
      cluster.close();
      try (Keelson offline = Keelson.connect(laptop);
          var session = offline.edit(out.resolve("offline.work"))) {
        SampleEdits.editOffline(session, pipes);
      }
    }
    makeSecured(out.resolve("secured"));
    makeYard(out.resolve("yard"));
    Runtime.getRuntime().halt(0);
  }

  /** A database with an area, a mirror, an undo and a revert, and the files that go with it. */
  private static void makeYard(Path out) throws Exception {
    Files.createDirectories(out);
    Path live = out.resolve("live");
    keelson("init", "--folder", live, "127.0.0.1:6895");
    Files.writeString(live.resolve("node-1/keelson.toml"), "history_days = 36500\n", APPEND);
    String[] at = {"--cluster=127.0.0.1:6895", "--credentials=" + live.resolve("admin")};
    try (LocalCluster cluster = started(live)) {
      keelson("area", "create", SampleYard.AREA, at[0], at[1]);
      keelson("area", "grant", SampleYard.AREA, SampleYard.GROUP, "write", at[0], at[1]);
      keelson("credentials", "issue", "--folder", live, "--name=script", "--role=writer", "--days=7305", "--out", out.resolve("script"));
      keelson("credentials", "issue", "--folder", live, "--name=bob", "--group", SampleYard.GROUP, "--days=7305", "--out", out.resolve("bob"));
      ClientOptions options = cluster.clientOptions();
      try (Keelson firm = Keelson.connect(options);
          Keelson inArea = Keelson.connect(options.withArea(SampleYard.AREA));
          Keelson script = Keelson.connect(options.withCredentials(out.resolve("script")))) {
        SampleYard.build(firm, inArea);
        long undone = firm.write(tx -> SampleYard.thicken(tx, "A", 1000));
        firm.raw().history().undo(undone);
        long reverted = script.write(tx -> SampleYard.thicken(tx, "B", 100));
        script.write(tx -> SampleYard.thicken(tx, "C", 200));
        keelson("revert", "--author=script", "--since=1h", "--apply", at[0], at[1]);
        Files.writeString(out.resolve("commits.txt"), undone + "\n" + reverted + "\n");
      }
      keelson("query", "plates", "--csv", out.resolve("plates.csv"), at[0], at[1]);
      keelson("backup", out.resolve("yard.backup"), at[0], at[1]);
      var laptop = options.withCredentials(out.resolve("bob")).withCacheFile(out.resolve("bob.cache"));
      try (Keelson bob = Keelson.connect(laptop);
          var session = bob.edit(out.resolve("bob.work"))) {
        session.write("add", tx -> SampleYard.add(tx, "D"));
      }
      keelson("add-mirror", "--folder", live, "--no-wait", "127.0.0.1:6896", at[0], at[1]);
    }
    try (LocalCluster both = started(live);
        Keelson firm = Keelson.connect(both.clientOptions())) {
      firm.raw().awaitSecondSite(firm.raw().history().newest());
    }
  }

  /** A database with TLS, and a rehearsal of it whose backup is older than a revocation. */
  private static void makeSecured(Path out) throws Exception {
    Files.createDirectories(out);
    Path live = out.resolve("live");
    Path standby = out.resolve("standby");
    keelson("init", "--folder", live, "127.0.0.1:6893");
    try (LocalCluster original = started(live)) {
      for (String name : List.of("ann", "eve", "max")) {
        keelson("credentials", "issue", "--folder", live, "--name", name, "--role=writer", "--days=7305", "--out", out.resolve(name));
      }
      try (Keelson ann = Keelson.connect(original.clientOptions().withCredentials(out.resolve("ann")))) {
        SampleShip.build(ann);
        SampleShip.extend(ann);
      }
      String[] at = {"--cluster=127.0.0.1:6893", "--credentials=" + live.resolve("admin")};
      keelson("credentials", "revoke", "eve", "--folder", live, at[0], at[1]);
      Path backup = out.resolve("ship.backup");
      keelson("backup", backup, at[0], at[1]);
      keelson("init", "--folder", standby, "--authority-from", live, "127.0.0.1:6894");
      try (LocalCluster _ = started(standby)) {
        keelson("restore", backup, "--cluster=127.0.0.1:6894", "--credentials=" + standby.resolve("admin"));
      }
      keelson("credentials", "revoke", "max", "--folder", live, at[0], at[1]);
    }
  }

  private static LocalCluster started(Path folder) {
    LocalCluster cluster = LocalCluster.open(folder, LocalCluster.Spec.of(1).withHeapMegabytes(512));
    cluster.start();
    cluster.awaitReady(Duration.ofMinutes(1));
    return cluster;
  }

  private static void keelson(Object... words) {
    String[] line = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    if (Main.commandLine().execute(line) != 0) {
      throw new IllegalStateException("A command failed");
    }
  }
}
