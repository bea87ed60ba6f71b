import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Checkout;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;

/**
 * Kills and starts all nodes under workstations that each hold a lock, cache some pages and update
 * every 2 s. A rival keeps trying to write the locked objects.
 *
 * <p>{@code java -cp 'target/lib/*' ReconnectStorm.java NODES SERVER_CPUS WORKSTATIONS PAGES}
 */
class ReconnectStorm {
  static final Logger SESSIONS = Logger.getLogger("dev.keelson.client.internal.session.Session");
  static final Map<String, Integer> REASONS = new ConcurrentHashMap<>();

  record Seat(Database db, long own, long locked, Checkout lock, AtomicLong backMillis) {}

  public static void main(String[] args) throws Exception {
    int count = Integer.parseInt(args[2]);
    int pages = Integer.parseInt(args[3]);
    var spec =
        LocalCluster.Spec.of(Integer.parseInt(args[0]))
            .withTls(true)
            .withCpus(args[1])
            .withHeapMegabytes(Integer.getInteger("heap", 2000))
            .withFirstPort(Integer.getInteger("port", 6100));
    var cluster = LocalCluster.create(Files.createTempDirectory("storm").resolve("c"), spec);
    cluster.start();
    cluster.awaitReady(Duration.ofMinutes(2));
    ClientOptions options = cluster.clientOptions().withCacheBytes((1 << 20) + 1000L * pages);
    Database rival = Database.connect(options);
    long[] ids = create(rival, 2 * count);
    long[] cached = create(rival, pages);

    List<Seat> seats = java.util.Collections.synchronizedList(new ArrayList<>());
    Semaphore connecting = new Semaphore(12);
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < count; i++) {
        long own = ids[2 * i];
        long locked = ids[2 * i + 1];
        connecting.acquire();
        pool.execute(
            () -> {
              Database db = Database.connect(options);
              db.read(view -> view.getMany(cached));
              seats.add(new Seat(db, own, locked, db.lock(locked), new AtomicLong()));
              connecting.release();
            });
      }
    }

    Map<String, Integer> failures = new ConcurrentHashMap<>();
    AtomicLong killed = new AtomicLong(Long.MAX_VALUE);
    AtomicLong slowUntil = new AtomicLong();
    AtomicLong taken = new AtomicLong();
    AtomicBoolean working = new AtomicBoolean(true);
    long ready;
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Seat seat : seats) {
        pool.submit(
            () -> {
              while (working.get()) {
                Thread.sleep(ThreadLocalRandom.current().nextLong(4000));
                long began = System.currentTimeMillis();
                try {
                  seat.db.write(tx -> tx.put(seat.own, tx.get(seat.own)));
                  long now = System.currentTimeMillis();
                  if (now > killed.get()) {
                    seat.backMillis.compareAndSet(0, now);
                    slowUntil.accumulateAndGet(now - began > 1000 ? now : 0, Math::max);
                  }
                } catch (KeelsonException e) {
                  failures.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                }
              }
              return null;
            });
      }
      pool.submit(
          () -> {
            while (working.get()) {
              long id = seats.get(ThreadLocalRandom.current().nextInt(seats.size())).locked;
              try {
                rival.write(tx -> tx.overwrite(id, new byte[1]));
                taken.incrementAndGet();
              } catch (KeelsonException expected) {
                Thread.sleep(20);
              }
            }
            return null;
          });
      Thread.sleep(6000);
      countReasonsForLeaving();
      cluster.nodes().forEach(cluster::kill);
      killed.set(System.currentTimeMillis() + 500);
      Thread.sleep(2000);
      ready = System.currentTimeMillis();
      cluster.start();
      while (System.currentTimeMillis() < ready + 60_000
          && (System.currentTimeMillis() < slowUntil.get() + 4000
              || seats.stream().anyMatch(seat -> seat.backMillis.get() == 0))) {
        Thread.sleep(200);
      }
      working.set(false);
    }
    long[] back =
        seats.stream().mapToLong(seat -> seat.backMillis.get() - ready).sorted().toArray();
    System.out.printf(
        "%d workstations: back after %d/%d/%d ms (first/median/last), calls slow until %d ms,"
            + " failed %s, locks taken %d%n",
        seats.size(),
        back[0],
        back[back.length / 2],
        back[back.length - 1],
        slowUntil.get() - ready,
        failures,
        taken.get());
    System.out.println(REASONS);
    cluster.nodes().forEach(cluster::kill);
    cluster.delete();
    Runtime.getRuntime().halt(0);
  }

  private static void countReasonsForLeaving() {
    SESSIONS.setLevel(Level.FINE);
    SESSIONS.setFilter(
        line -> {
          if (line.getMessage().contains("leaves")) {
            REASONS.merge(line.getParameters()[1].toString().split(": ", 2)[1], 1, Integer::sum);
          }
          return false;
        });
  }

  private static long[] create(Database db, int count) {
    return db.update(
        tx -> LongStream.range(0, count).map(_ -> tx.createApart(new byte[1])).toArray());
  }
}
