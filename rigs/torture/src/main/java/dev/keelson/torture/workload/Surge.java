package dev.keelson.torture.workload;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Offers transactions at any rate, however the cluster answers. An update adds one to sixteen
 * counters, and so many counters take turns that capacity, not contention, is the limit. A read
 * fetches four such groups that are not cached, and checks that each group's counters agree.
 */
public final class Surge implements AutoCloseable {
  private static final int COUNTERS_PER_CLIENT = 16_384;
  private static final int WRITES = 16;
  private static final int VALUE_BYTES = 200;
  private static final int GROUPS_READ = 4;

  /** Among reads, one call in this many is an update, so that there is something to check. */
  private static final int READS_PER_UPDATE = 50;

  private static final int RESOLVERS = 256;
  private static final long TICKS_PER_SECOND = 200;

  /** What is offered. */
  public enum Load {
    UPDATES,
    READS
  }

  /**
   * What became of the calls that ended in one second.
   *
   * @param refused those told that the cluster is overloaded
   * @param timedOut those that ended in any other error which means no effect
   */
  public record Second(
      long offered, long committed, long refused, long timedOut, long inDoubt, long meanMs) {}

  /**
   * The counters' sum, what the known commits added, how many outcomes were forgotten, and how many
   * reads saw part of an update.
   */
  public record Audit(long sum, long expected, long forgotten, long tornReads) {
    public boolean addsUp() {
      return tornReads == 0
          && sum % WRITES == 0
          && expected <= sum
          && sum <= expected + WRITES * forgotten;
    }
  }

  private record Client(int number, Database database, long[] counters, AtomicLong turn) {}

  private final List<Client> clients = new ArrayList<>();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final Collection<String> doubts = new ConcurrentLinkedQueue<>();
  private final LongAdder acknowledged = new LongAdder();
  private final LongAdder committed = new LongAdder();
  private final LongAdder refused = new LongAdder();
  private final LongAdder timedOut = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private final LongAdder tornReads = new LongAdder();
  private final ClientOptions options;
  private final Load load;
  private int nextClient;

  /** Connects this many clients, whose calls give up after the timeout. */
  public Surge(
      ClientOptions options, int clientCount, Duration timeout, Load load, long readCacheBytes) {
    this.options = options;
    this.load = load;
    long cacheBytes = load == Load.READS ? readCacheBytes : 16 << 20;
    try (Database loader = Database.connect(options)) {
      for (int i = 0; i < clientCount; i++) {
        long[] counters = new long[COUNTERS_PER_CLIENT];
        loader.write(tx -> Arrays.setAll(counters, _ -> tx.create(new byte[VALUE_BYTES])));
        Database database =
            Database.connect(options.withTimeout(timeout).withCacheBytes(cacheBytes));
        if (load == Load.UPDATES) {
          database.read(view -> view.getMany(counters));
        }
        clients.add(new Client(i, database, counters, new AtomicLong()));
      }
    }
  }

  /** Starts this many transactions, evenly over one second. */
  public Second offer(long count) throws InterruptedException {
    long start = System.nanoTime();
    long started = 0;
    for (long tick = 1; tick <= TICKS_PER_SECOND; tick++) {
      for (; started < count * tick / TICKS_PER_SECOND; started++) {
        Client client = clients.get(nextClient++ % clients.size());
        calls.execute(() -> call(client));
      }
      TimeUnit.NANOSECONDS.sleep(
          start + tick * 1_000_000_000 / TICKS_PER_SECOND - System.nanoTime());
    }
    long good = committed.sumThenReset();
    return new Second(
        count,
        good,
        refused.sumThenReset(),
        timedOut.sumThenReset(),
        inDoubt.sumThenReset(),
        waitedNanos.sumThenReset() / Math.max(1, good) / 1_000_000);
  }

  private void call(Client client) {
    long start = System.nanoTime();
    long turn = client.turn.getAndIncrement();
    try {
      if (load == Load.UPDATES || turn % READS_PER_UPDATE == 0) {
        update(client, group(client, turn));
      } else {
        read(client, turn);
      }
      waitedNanos.add(System.nanoTime() - start);
      committed.increment();
    } catch (OverloadedException e) {
      refused.increment();
    } catch (InDoubtException e) {
      inDoubt.increment();
      doubts.add(e.transactionId());
    } catch (KeelsonException e) {
      timedOut.increment();
    }
  }

  private void update(Client client, long[] group) {
    client.database.write(
        tx -> {
          for (long id : group) {
            ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNull(tx.get(id)));
            tx.put(id, value.putLong(0, value.getLong(0) + 1).array());
          }
        });
    acknowledged.increment();
  }

  private void read(Client client, long turn) {
    // The step is odd and longer than a page, so that every group's turn comes and none is cached.
    long[] ids =
        LongStream.range(turn * GROUPS_READ, (turn + 1) * GROUPS_READ)
            .flatMap(number -> LongStream.of(group(owner(client, number), number * 37)))
            .toArray();
    List<byte @Nullable []> values = client.database.read(view -> view.getMany(ids));
    for (int i = 0; i < ids.length; i++) {
      if (!Arrays.equals(values.get(i), values.get(i - i % WRITES))) {
        tornReads.increment();
      }
    }
  }

  /** A reader goes round all the clients' counters, which are far more than its cache holds. */
  private Client owner(Client reader, long number) {
    return clients.get((int) ((reader.number + number) % clients.size()));
  }

  private static long[] group(Client client, long number) {
    int first = (int) (number * WRITES % COUNTERS_PER_CLIENT);
    return Arrays.copyOfRange(client.counters, first, first + WRITES);
  }

  /** Waits for all calls, and reads the counters. */
  public Audit audit() {
    calls.close();
    try (Database auditor = Database.connect(options)) {
      List<Outcome> outcomes =
          doubts.stream().gather(Gatherers.mapConcurrent(RESOLVERS, auditor::resolve)).toList();
      long late = outcomes.stream().filter(Outcome.Committed.class::isInstance).count();
      long forgotten = outcomes.stream().filter(Outcome.Unknown.class::isInstance).count();
      long sum = 0;
      for (Client client : clients) {
        for (byte[] value : auditor.read(view -> view.getMany(client.counters))) {
          sum += ByteBuffer.wrap(Objects.requireNonNull(value)).getLong();
        }
      }
      return new Audit(sum, WRITES * (acknowledged.sum() + late), forgotten, tornReads.sum());
    }
  }

  @Override
  public void close() {
    calls.shutdownNow();
    clients.forEach(client -> client.database.close());
  }
}
