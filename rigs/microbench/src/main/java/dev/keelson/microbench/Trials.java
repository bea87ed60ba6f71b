package dev.keelson.microbench;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Measurements of the cache that are too long for JMH. */
public final class Trials {
  private static final int OBJECT_BYTES = SyntheticGateway.OBJECT_BYTES;
  private static final int SHIP_OBJECTS = 1_000_000;
  private static final int OBJECTS_A_COMMIT = 6400;
  private static final int LOADERS = 4;

  private Trials() {}

  public static void main(String[] args) throws IOException {
    switch (args.length == 0 ? "" : args[0]) {
      case "scans" -> scans();
      case "cluster" -> cluster(addressed(args));
      case "flood" -> Flood.run(addressed(args));
      case "workday" -> Workday.run(addressed(args));
      default ->
          throw new IllegalArgumentException(
              "Give scans, or else cluster, flood or workday with addresses");
    }
  }

  private static ClientOptions addressed(String[] args) {
    return ClientOptions.of(Arrays.copyOfRange(args, 1, args.length));
  }

  /** How much of a working set survives a scan of three times the cache. */
  private static void scans() {
    int cachePages = 4000;
    for (int percent : new int[] {25, 50, 75, 90}) {
      SyntheticGateway gateway = new SyntheticGateway();
      try (Database db =
          gateway.connect((long) cachePages * (SyntheticGateway.PAGE_BYTES + 2200))) {
        long[] working = SyntheticGateway.pages(0, cachePages * percent / 100);
        long refetched = 0;
        int rounds = 10;
        for (int round = 1; round <= rounds; round++) {
          touch(db, working);
          touch(db, working);
          long from = 3L * cachePages * round;
          touch(db, SyntheticGateway.pages(from, from + 3L * cachePages));
          long before = gateway.pagesServed();
          touch(db, working);
          refetched += gateway.pagesServed() - before;
        }
        System.out.printf(
            "working set %d%% of the cache: %.1f%% of it refetched after a scan%n",
            percent, 100.0 * refetched * SyntheticGateway.IDS_A_PAGE / rounds / working.length);
      }
    }
  }

  /** Loads a ship into a real cluster, fills a cache, and restarts after 1% and 100% changed. */
  private static void cluster(ClientOptions options) throws IOException {
    Path folder = Files.createTempDirectory("keelson-trial");
    ClientOptions keeping = options.withCacheFile(folder.resolve("cache"));
    SplittableRandom random = new SplittableRandom(1);
    try (Database writer = Database.connect(options)) {
      long[] ids = load(writer);
      for (int i = 0; i < 3; i++) {
        readAll("cold fill", options, ids);
      }
      readAll("cold fill with a cache file", keeping, ids);
      long[] changed =
          random.ints(ids.length / 100, 0, ids.length).mapToLong(i -> ids[i]).toArray();
      writer.write(tx -> rewrite(tx, changed, random));
      readAll("restart after 1% changed", keeping, ids);
      rewriteUnder(options, writer, ids, random);
    } finally {
      Files.deleteIfExists(folder.resolve("cache"));
      Files.deleteIfExists(folder.resolve("cache.lock"));
      Files.delete(folder);
    }
  }

  private static long[] load(Database db) {
    long[] ids = new long[SHIP_OBJECTS];
    long start = System.nanoTime();
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    try (ExecutorService loaders = Executors.newFixedThreadPool(LOADERS)) {
      for (int from = 0; from < ids.length; from += OBJECTS_A_COMMIT) {
        int first = from;
        Consumer<Transaction> create =
            tx -> {
              SplittableRandom random = new SplittableRandom(first);
              for (int i = first; i < Math.min(first + OBJECTS_A_COMMIT, ids.length); i++) {
                ids[i] = tx.create(value(random));
              }
            };
        commits.add(CompletableFuture.supplyAsync(() -> db.write(create), loaders));
      }
    }
    commits.forEach(CompletableFuture::join);
    System.out.printf(
        "load, %d threads: %.0f objects/s%n", LOADERS, ids.length / secondsSince(start));
    return ids;
  }

  private static void readAll(String what, ClientOptions options, long[] ids) {
    long start = System.nanoTime();
    try (Database db = Database.connect(options)) {
      db.read(
          view -> {
            view.prefetch(ids);
            return true;
          });
      double seconds = secondsSince(start);
      double received = (double) db.stats().bytesReceived();
      System.out.printf(
          "%s: %.2f s, %.0f MB/s, received %.2f%% of the objects' bytes%n",
          what, seconds, received / 1e6 / seconds, 100 * received / ids.length / OBJECT_BYTES);
    }
  }

  private static void rewriteUnder(
      ClientOptions options, Database writer, long[] ids, SplittableRandom random) {
    try (Database idle = Database.connect(options)) {
      touch(idle, ids);
      long most = idle.stats().cachedBytes();
      long before = most;
      for (int from = 0; from < ids.length; from += OBJECTS_A_COMMIT) {
        long[] some = Arrays.copyOfRange(ids, from, Math.min(from + OBJECTS_A_COMMIT, ids.length));
        writer.write(tx -> rewrite(tx, some, random));
        most = Math.max(most, idle.stats().cachedBytes());
      }
      System.out.printf(
          "everything rewritten under an idle client: cache %d MB before, %d MB at most, %d reconnects%n",
          before / 1_000_000, most / 1_000_000, idle.stats().reconnects());
    }
  }

  private static void rewrite(Transaction tx, long[] ids, SplittableRandom random) {
    tx.prefetch(ids);
    Arrays.stream(ids).forEach(id -> tx.put(id, value(random)));
  }

  private static byte[] value(SplittableRandom random) {
    byte[] value = new byte[OBJECT_BYTES];
    random.nextBytes(value);
    return value;
  }

  private static void touch(Database db, long[] ids) {
    db.read(view -> view.getMany(ids));
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
