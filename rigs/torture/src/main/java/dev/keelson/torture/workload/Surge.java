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

/**
 * Offers updates at any rate, however the cluster answers. Each adds one to sixteen counters, and
 * so many counters take turns that capacity, not contention, is the limit.
 */
public final class Surge implements AutoCloseable {
  private static final int COUNTERS_PER_CLIENT = 16_384;
  private static final int WRITES = 16;
  private static final int VALUE_BYTES = 200;
  private static final int RESOLVERS = 256;
  private static final long TICKS_PER_SECOND = 200;

  /**
   * What became of the calls that ended in one second.
   *
   * @param refused those told that the cluster is overloaded
   * @param timedOut those that ended in any other error which means no effect
   */
  public record Second(
      long offered, long committed, long refused, long timedOut, long inDoubt, long meanMs) {}

  /** The counters' sum, what the known commits added, and how many outcomes were forgotten. */
  public record Audit(long sum, long expected, long forgotten) {
    public boolean addsUp() {
      return sum % WRITES == 0 && expected <= sum && sum <= expected + WRITES * forgotten;
    }
  }

  private record Client(Database database, long[] counters, AtomicLong turn) {}

  private final List<Client> clients = new ArrayList<>();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final Collection<String> doubts = new ConcurrentLinkedQueue<>();
  private final LongAdder acknowledged = new LongAdder();
  private final LongAdder committed = new LongAdder();
  private final LongAdder refused = new LongAdder();
  private final LongAdder timedOut = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAdder waitedNanos = new LongAdder();
  private final ClientOptions options;
  private int nextClient;

  /** Connects this many clients, whose calls give up after the timeout. */
  public Surge(ClientOptions options, int clientCount, Duration timeout) {
    this.options = options;
    try (Database loader = Database.connect(options)) {
      for (int i = 0; i < clientCount; i++) {
        long[] counters = new long[COUNTERS_PER_CLIENT];
        loader.write(tx -> Arrays.setAll(counters, _ -> tx.create(new byte[VALUE_BYTES])));
        Database database = Database.connect(options.withTimeout(timeout).withCacheBytes(16 << 20));
        database.read(view -> view.getMany(counters));
        clients.add(new Client(database, counters, new AtomicLong()));
      }
    }
  }

  /** Starts this many updates, evenly over one second. */
  public Second offer(long count) throws InterruptedException {
    long start = System.nanoTime();
    long started = 0;
    for (long tick = 1; tick <= TICKS_PER_SECOND; tick++) {
      for (; started < count * tick / TICKS_PER_SECOND; started++) {
        Client client = clients.get(nextClient++ % clients.size());
        calls.execute(() -> update(client));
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

  private void update(Client client) {
    long start = System.nanoTime();
    int first = (int) (client.turn.getAndAdd(WRITES) % COUNTERS_PER_CLIENT);
    try {
      client.database.write(
          tx -> {
            for (int i = first; i < first + WRITES; i++) {
              ByteBuffer value =
                  ByteBuffer.wrap(Objects.requireNonNull(tx.get(client.counters[i])));
              tx.put(client.counters[i], value.putLong(0, value.getLong(0) + 1).array());
            }
          });
      waitedNanos.add(System.nanoTime() - start);
      committed.increment();
      acknowledged.increment();
    } catch (OverloadedException e) {
      refused.increment();
    } catch (InDoubtException e) {
      inDoubt.increment();
      doubts.add(e.transactionId());
    } catch (KeelsonException e) {
      timedOut.increment();
    }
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
      return new Audit(sum, WRITES * (acknowledged.sum() + late), forgotten);
    }
  }

  @Override
  public void close() {
    calls.shutdownNow();
    clients.forEach(client -> client.database.close());
  }
}
