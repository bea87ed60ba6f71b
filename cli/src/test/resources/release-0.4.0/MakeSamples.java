package dev.keelson.cli;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.objects.Keelson;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Writes the samples into a folder. It runs with the release's jars: see README.md. */
final class MakeSamples {
  public static void main(String[] arguments) throws Exception {
    Path out = Path.of(arguments[0]);
    var spec = LocalCluster.Spec.of(3).withShards(4).withHeapMegabytes(512).withFirstPort(7494);
    try (LocalCluster cluster = LocalCluster.create(out.resolve("cluster"), spec)) {
      for (int node : cluster.nodes()) {
        Path settings = cluster.dataFolder(node).resolveSibling("keelson.toml");
        Files.writeString(settings, "history_days = 36500\n", APPEND);
      }
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      ClientOptions options = cluster.clientOptions();
      String at = "--cluster=" + cluster.address(1);
      Keelson ann = Keelson.connect(options.withName(SampleShip.LOCK_HOLDER));
      SampleShip.build(ann);
      keelson("backup", at, out.resolve("ship.backup"));
      var pipes = ann.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
      ann.lock(pipes.get(0));
      ann.raw().claim("fore", pipes.get(3).id(), pipes.get(4).id());
      long broken = ann.raw().claim("broken", pipes.get(5).id()).number();
      ann.raw().claim("released", pipes.get(6).id());

      // Each snapshot stays open, so its pin keeps the tables below it from merging with the rest.
      var first = ann.snapshot();
      awaitCheckpoints(cluster);
      SampleShip.extend(ann);
      var second = ann.snapshot();
      // The ledger remembers each time that was asked for.
      ann.raw().history().commitAt(ann.raw().history().commit(3).time());
      awaitCheckpoints(cluster);
      SampleValves.build(ann);
      List<Long> checkpointed = awaitCheckpoints(cluster);

      SampleValves.refit(ann);
      ann.lock(pipes.get(1));
      ann.raw().claim("aft", pipes.get(7).id());
      ann.raw().releaseClaim("released");
      try (Admin admin = Admin.connect(options.withName("chief"))) {
        admin.breakClaim(broken);
      }
      try (Keelson reader = Keelson.connect(options.withCacheFile(out.resolve("ship.cache")))) {
        reader.read(
            tx -> {
              var deck = tx.get(tx.root(SampleShip.DECK));
              deck.pipes().forEach(tx::find);
              deck.byName().entries(tx).toList();
              tx.get(tx.root(SampleShip.SURVEY));
              tx.root(SampleValves.BY_FRAME).entries(tx).forEach(valve -> tx.get(valve.getValue()));
              return tx.raw().get(tx.raw().root(SampleShip.DRAWING).orElseThrow());
            });
      }
      keelson("backup", at, out.resolve("later.backup"), "--since", out.resolve("ship.backup"));
      keelson("export", at, out.resolve("ship.jsonl"));
      Files.write(
          out.resolve("times.txt"),
          ann.raw().history().commitsAfter(0).map(commit -> commit.time().toString()).toList());
      killWithACommitDeferred(cluster, checkpointed);
      Reference.reachabilityFence(List.of(first, second));
    }
    Runtime.getRuntime().halt(0);
  }

  private static List<Long> awaitCheckpoints(LocalCluster cluster) {
    List<Long> before = counters(cluster, "checkpoints");
    for (int node = 0; node < 3; node++) {
      while (counters(cluster, "checkpoints").get(node).equals(before.get(node))) {
        sleep(250);
      }
    }
    return counters(cluster, "checkpoints");
  }

  /** A slow update holds the gauge at 1, so that the change to 2 waits for its number. */
  private static void killWithACommitDeferred(LocalCluster cluster, List<Long> checkpointed)
      throws Exception {
    Database bob = Database.connect(cluster.clientOptions().withName("bob"));
    Database reader = Database.connect(cluster.clientOptions().withName("cy"));
    long[] ids = bob.update(tx -> new long[] {tx.create(new byte[1]), tx.create(new byte[1])});
    long gauge = ids[0];
    Semaphore runs = new Semaphore(0);
    CompletableFuture.runAsync(
        () ->
            reader.write(
                tx -> {
                  tx.put(ids[1], tx.get(gauge));
                  runs.release();
                  sleep(900);
                }));
    runs.acquire();
    setGauge(bob, gauge, 1);
    runs.acquire();
    var change = CompletableFuture.runAsync(() -> setGauge(bob, gauge, 2));
    while (counters(cluster, "commits_deferred").stream().allMatch(count -> count == 0)) {
      sleep(10);
    }
    sleep(100); // For the entry to become durable.
    boolean hasTail = counters(cluster, "checkpoints").equals(checkpointed);
    cluster.close();
    if (!hasTail || change.isDone()) {
      throw new IllegalStateException("A checkpoint took the tail, or the commit was numbered");
    }
  }

  private static void setGauge(Database db, long gauge, int value) {
    db.write(
        tx -> {
          tx.put(gauge, new byte[] {(byte) value});
          tx.setMessage("Gauge at " + value);
        });
  }

  private static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void keelson(Object... words) {
    String[] line = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    if (Main.commandLine().execute(line) != 0) {
      throw new IllegalStateException("A command failed");
    }
  }

  private static List<Long> counters(LocalCluster cluster, String name) {
    return cluster.addresses().stream().map(address -> counter(address, name)).toList();
  }

  private static long counter(String address, String name) {
    try (Admin admin = Admin.connect(ClientOptions.of(address))) {
      return admin.status(address).counters().stream()
          .filter(counter -> counter.name().equals(name))
          .mapToLong(counter -> counter.value())
          .sum();
    }
  }
}
