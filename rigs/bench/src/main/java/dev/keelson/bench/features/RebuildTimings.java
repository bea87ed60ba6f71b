package dev.keelson.bench.features;

import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Starts a node with an empty disk, and makes one small commit after another while it refills. */
final class RebuildTimings {
  private static final long POLL_NANOS = 50_000_000;

  /** A small database comes from the log, and is not copied. */
  private static final Set<String> ARRIVALS = Set.of("versions_copied", "versions_applied");

  private RebuildTimings() {}

  static void run(Trial trial, LocalCluster cluster) throws IOException {
    if (cluster.nodes().size() != 3) {
      trial.note("This needs three nodes, each of which then has every object");
      return;
    }
    long checksum = RandomObjects.load(trial.options(), trial.size());
    cluster.awaitReady(Duration.ofMinutes(10));
    int node = cluster.nodes().getLast();
    cluster.stop(node);
    FileTrees.delete(cluster.dataFolder(node));
    try (Database db = Database.connect(trial.options())) {
      long probe = db.update(tx -> tx.create(new byte[1]));
      cluster.start(node);
      var rebuilt = CompletableFuture.runAsync(() -> time(trial, cluster, node));
      LongStream.Builder nanos = LongStream.builder();
      do {
        long start = System.nanoTime();
        db.write(tx -> tx.put(probe, new byte[RandomObjects.BYTES]));
        nanos.add(System.nanoTime() - start);
      } while (!rebuilt.isDone());
      rebuilt.join();
      long[] waits = nanos.build().sorted().toArray();
      trial.note(
          "small commits meanwhile: p99 %.1f ms, worst %.1f ms"
              .formatted(waits[waits.length * 99 / 100] / 1e6, waits[waits.length - 1] / 1e6));
      db.write(tx -> tx.delete(probe));
    }
    Trial.check(RandomObjects.checksum(ClientOptions.of(cluster.address(node))), checksum);
  }

  private static void time(Trial trial, LocalCluster cluster, int node) {
    try (Admin admin = Admin.connect(trial.options())) {
      String address = cluster.address(node);
      trial.time("start", 1, () -> awaitCopied(admin, address, 1));
      trial.time("copy, objects", trial.size(), () -> awaitCopied(admin, address, trial.size()));
      trial.time(
          "then fetch the history, versions",
          trial.size(),
          () -> cluster.awaitReady(Duration.ofHours(1)));
    }
  }

  private static void awaitCopied(Admin admin, String address, long versions) {
    while (copied(admin, address) < versions) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private static long copied(Admin admin, String address) {
    try {
      return admin.status(address).counters().stream()
          .filter(counter -> ARRIVALS.contains(counter.name()))
          .mapToLong(counter -> counter.value())
          .sum();
    } catch (UnavailableException starting) {
      return 0;
    }
  }
}
