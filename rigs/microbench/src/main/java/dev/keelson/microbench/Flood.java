package dev.keelson.microbench;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.openjdk.jmh.infra.Blackhole;

/** Thousands of threads on one client, which update and read a few counters without a pause. */
final class Flood {
  private static final int THREADS = 3000;
  private static final int COUNTERS = 4;
  private static final int UPDATE_PERCENT = 80;

  /** What a body computes besides, in JMH's units: roughly a millisecond. */
  private static final long BODY_TOKENS = 500_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LENGTH = Duration.ofSeconds(10);

  private final Database db;
  private final long[] counters;
  private final Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();
  private final LongAccumulator longestWaitNanos = new LongAccumulator(Math::max, 0);

  private Flood(Database db, long[] counters) {
    this.db = db;
    this.counters = counters;
  }

  static void run(ClientOptions options) {
    long[] counters;
    try (Database db = Database.connect(options)) {
      counters =
          db.update(tx -> LongStream.range(0, COUNTERS).map(_ -> tx.create(bytes(0))).toArray());
    }
    try (Database db = Database.connect(options.withTimeout(TIMEOUT))) {
      new Flood(db, counters).run();
    }
  }

  private void run() {
    long endNanos = System.nanoTime() + LENGTH.toNanos();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < THREADS; i++) {
        threads.execute(
            () -> {
              while (System.nanoTime() - endNanos < 0) {
                new Call().make();
              }
            });
      }
    }
    ClientStats stats = db.stats();
    System.out.printf(
        "worst overrun %.2f s, %s, %d retries, %d requests, %d reconnects%n",
        (longestWaitNanos.get() - TIMEOUT.toNanos()) / 1e9,
        outcomes,
        stats.retries(),
        stats.requests(),
        stats.reconnects());
  }

  /** One update or read. Time in its bodies does not count against the timeout. */
  private final class Call {
    private long bodyNanos;

    void make() {
      boolean updates = ThreadLocalRandom.current().nextInt(100) < UPDATE_PERCENT;
      String outcome = updates ? "updated" : "read";
      long start = System.nanoTime();
      try {
        if (updates) {
          db.update(tx -> timed(() -> change(tx)));
        } else {
          db.read(view -> timed(() -> sum(view)));
        }
      } catch (KeelsonException e) {
        outcome = e.getClass().getSimpleName();
      }
      longestWaitNanos.accumulate(System.nanoTime() - start - bodyNanos);
      outcomes.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
    }

    private long timed(LongSupplier body) {
      long start = System.nanoTime();
      try {
        long result = body.getAsLong();
        Blackhole.consumeCPU(BODY_TOKENS);
        return result;
      } finally {
        bodyNanos += System.nanoTime() - start;
      }
    }
  }

  private long change(Transaction tx) {
    long id = counters[ThreadLocalRandom.current().nextInt(COUNTERS)];
    long next = sum(tx) + 1;
    tx.put(id, bytes(next));
    return next;
  }

  private long sum(View view) {
    return Arrays.stream(counters).map(id -> value(view, id)).sum();
  }

  private static long value(View view, long id) {
    byte[] value = new byte[Long.BYTES];
    view.read(id, value);
    return ByteBuffer.wrap(value).getLong();
  }

  private static byte[] bytes(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
