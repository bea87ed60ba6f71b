package dev.keelson.bench.features;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Checkout;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Kills and starts all nodes under workstations that each hold a lock, have thousands of pages to
 * check, and go on working. A rival keeps trying to write what they have locked.
 */
final class ReconnectTimings {
  private static final int CACHED_PAGES = Integer.getInteger("keelson.cachedPages", 4_000);
  private static final int SHIP_PAGES = 25 * CACHED_PAGES;
  private static final int BYTES_A_PAGE = 1_000;
  private static final int CONNECTING_AT_ONCE = 16;
  private static final int LONGEST_PAUSE_MILLIS = 1_000;
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  /** The run ends once no call has taken a second for this long. */
  private static final Duration CALM = Duration.ofSeconds(10);

  private final Trial trial;
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();
  private final AtomicLong slowUntilMillis = new AtomicLong();
  private final AtomicLong locksTaken = new AtomicLong();
  private volatile long startedMillis = Long.MAX_VALUE;
  private volatile boolean working = true;

  private ReconnectTimings(Trial trial) {
    this.trial = trial;
  }

  static void run(Trial trial, LocalCluster cluster)
      throws ExecutionException, InterruptedException {
    new ReconnectTimings(trial).restartAll(cluster);
  }

  private void restartAll(LocalCluster cluster) throws ExecutionException, InterruptedException {
    try (Database rival = Database.connect(trial.options())) {
      List<Seat> seats = seat(create(rival, SHIP_PAGES), create(rival, 2 * trial.size()));
      List<Future<?>> work = new ArrayList<>();
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        seats.forEach(seat -> work.add(threads.submit(seat::work)));
        work.add(threads.submit(() -> writeLockedObjects(rival, seats)));
        Thread.sleep(OUTAGE);
        cluster.nodes().forEach(cluster::kill);
        Thread.sleep(OUTAGE);
        startedMillis = System.currentTimeMillis();
        cluster.start();
        while (seats.stream().anyMatch(seat -> seat.backMillis == 0)
            || System.currentTimeMillis() < slowUntilMillis.get() + CALM.toMillis()) {
          Thread.sleep(100);
        }
        working = false;
      }
      for (Future<?> done : work) {
        done.get();
      }
      report(seats);
      seats.parallelStream().forEach(seat -> seat.db.close());
    }
  }

  private List<Seat> seat(long[] ship, long[] own) throws ExecutionException, InterruptedException {
    List<Future<Seat>> connecting = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(CONNECTING_AT_ONCE)) {
      for (int i = 0; i < trial.size(); i++) {
        int first = (int) ((long) i * (ship.length - CACHED_PAGES) / trial.size());
        long[] cached = Arrays.copyOfRange(ship, first, first + CACHED_PAGES);
        long written = own[2 * i];
        long locked = own[2 * i + 1];
        connecting.add(threads.submit(() -> new Seat(cached, written, locked)));
      }
    }
    List<Seat> seats = new ArrayList<>();
    for (Future<Seat> seat : connecting) {
      seats.add(seat.get());
    }
    return seats;
  }

  private boolean writeLockedObjects(Database rival, List<Seat> seats) throws InterruptedException {
    while (working) {
      long id = seats.get(ThreadLocalRandom.current().nextInt(seats.size())).locked;
      try {
        rival.write(tx -> tx.overwrite(id, new byte[1]));
        locksTaken.incrementAndGet();
      } catch (KeelsonException expected) {
        Thread.sleep(20);
      }
    }
    return true;
  }

  private void report(List<Seat> seats) {
    long[] back = seats.stream().mapToLong(seat -> seat.backMillis).sorted().toArray();
    trial.note(
        "from the nodes' start: first, half and all at work after %.1f, %.1f and %.1f s"
            .formatted(since(back[0]), since(back[back.length / 2]), since(back[back.length - 1])));
    trial.note("calls took over a second until %.1f s".formatted(since(slowUntilMillis.get())));
    trial.note(
        "failed calls %s; the rival got %d objects; %d locks were lost"
            .formatted(
                failures,
                locksTaken.get(),
                seats.parallelStream().filter(seat -> !seat.lock.isHeld()).count()));
  }

  private double since(long millis) {
    return (millis - startedMillis) / 1e3;
  }

  /** Each on a page of its own. */
  private static long[] create(Database db, int count) {
    LongStream.Builder ids = LongStream.builder();
    for (int left = count; left > 0; left -= 1_000) {
      int batch = Math.min(left, 1_000);
      Arrays.stream(
              db.<long[]>update(
                  tx -> LongStream.range(0, batch).map(_ -> tx.createApart(new byte[1])).toArray()))
          .forEach(ids);
    }
    return ids.build().toArray();
  }

  private final class Seat {
    final Database db;
    final long[] cached;
    final long written;
    final long locked;
    final Checkout lock;

    /** When its first call ended after the nodes were started, or 0. */
    volatile long backMillis;

    Seat(long[] cached, long written, long locked) {
      this.cached = cached;
      this.written = written;
      this.locked = locked;
      db =
          Database.connect(
              trial.options().withCacheBytes((1 << 20) + (long) BYTES_A_PAGE * cached.length));
      db.read(view -> view.getMany(cached));
      lock = db.lock(locked);
    }

    boolean work() throws InterruptedException {
      while (working) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(LONGEST_PAUSE_MILLIS));
        long began = System.currentTimeMillis();
        try {
          callOnce();
          long now = System.currentTimeMillis();
          backMillis = backMillis == 0 && now > startedMillis ? now : backMillis;
          slowUntilMillis.accumulateAndGet(now - began > 1000 ? now : 0, Math::max);
        } catch (KeelsonException e) {
          failures.merge(e.getClass().getSimpleName(), 1, Integer::sum);
        }
      }
      return true;
    }

    private void callOnce() {
      int first = ThreadLocalRandom.current().nextInt(cached.length - 10);
      long[] some = Arrays.copyOfRange(cached, first, first + 10);
      if (first % 4 == 0) {
        db.write(
            tx -> {
              tx.getMany(some);
              tx.put(written, Objects.requireNonNull(tx.get(written)));
            });
      } else {
        db.read(view -> view.getMany(some));
      }
    }
  }
}
