package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Small updates beside clients that commit the largest transactions, of objects of the trial's
 * size. Those run in another process, so that their collections are not counted as the cluster's
 * delay.
 */
final class BulkTimings {
  private static final int UPDATERS = 6;
  private static final long PAUSE_NANOS = 10_000_000;
  private static final int LOAD_SECONDS = 10;

  private BulkTimings() {}

  static void run(Trial trial) throws IOException, InterruptedException {
    long calmEnd = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    trial.note("small updates alone: " + time(trial, () -> System.nanoTime() < calmEnd));
    Process load =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                BulkTimings.class.getName(),
                String.join(",", trial.options().addresses()),
                Integer.toString(Math.min(trial.size(), Limits.OBJECT_BYTES)))
            .inheritIO()
            .start();
    try {
      String times = time(trial, load::isAlive);
      Trial.check(load.waitFor(), 0);
      trial.note("small updates beside them: " + times);
    } finally {
      load.destroy();
    }
  }

  /** The other process, which is given the nodes' addresses and the size of an object. */
  static void main(String[] arguments) {
    ClientOptions options = ClientOptions.of(arguments[0].split(",", -1)).withCacheBytes(1 << 20);
    byte[] value = new byte[Integer.parseInt(arguments[1])];
    new SplittableRandom(1).nextBytes(value);
    int objects = Math.min(Limits.TRANSACTION_WRITES, Limits.TRANSACTION_BYTES / value.length);
    int clients = objects == Limits.TRANSACTION_WRITES ? 3 : 8;
    LongAdder committed = new LongAdder();
    LongAdder sent = new LongAdder();
    long start = System.nanoTime();
    Parallel.run(
        clients,
        clients,
        _ -> {
          try (Database db = Database.connect(options)) {
            while (System.nanoTime() - start < TimeUnit.SECONDS.toNanos(LOAD_SECONDS)) {
              db.write(tx -> IntStream.range(0, objects).forEach(_ -> tx.create(value)));
              committed.add((long) objects * value.length);
            }
            sent.add(db.stats().bytesSent());
          }
        });
    System.out.printf(
        "  %d clients, %,d objects a commit: %,d MB committed and %,d MB sent in %.1f s%n",
        clients,
        objects,
        committed.sum() / 1_000_000,
        sent.sum() / 1_000_000,
        (System.nanoTime() - start) / 1e9);
  }

  private static String time(Trial trial, BooleanSupplier goesOn) {
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    Parallel.run(UPDATERS, UPDATERS, _ -> count(trial.options(), goesOn, nanos));
    List<Long> sorted = nanos.stream().sorted().toList();
    return "median %.1f ms, p99 %.1f ms, worst %.1f ms"
        .formatted(
            sorted.get(sorted.size() / 2) / 1e6,
            sorted.get(sorted.size() * 99 / 100) / 1e6,
            sorted.getLast() / 1e6);
  }

  private static void count(ClientOptions options, BooleanSupplier goesOn, Queue<Long> nanos) {
    try (Database db = Database.connect(options)) {
      long id = db.update(tx -> tx.createApart(new byte[Long.BYTES]));
      long updates = 0;
      do {
        long start = System.nanoTime();
        long before =
            db.update(
                tx -> {
                  long found = ByteBuffer.wrap(Objects.requireNonNull(tx.get(id))).getLong();
                  tx.put(id, ByteBuffer.allocate(Long.BYTES).putLong(found + 1).array());
                  return found;
                });
        nanos.add(System.nanoTime() - start);
        Trial.check(before, updates++);
        LockSupport.parkNanos(PAUSE_NANOS);
      } while (goesOn.getAsBoolean());
    }
  }
}
