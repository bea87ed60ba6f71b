package dev.keelson.torture.mirror;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.Transaction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * A workstation that caches all accounts, and moves money between them. Each value carries a token
 * that names its write.
 */
final class Teller implements AutoCloseable {
  static final int VALUE_BYTES = 200;
  private static final int PAUSE_MILLIS = 10;
  private static final int TRANSFERS_AN_AUDIT = 50;

  /** An acknowledged transfer. */
  record Transfer(long commit, long token, long from, long to, long beganNanos, long endedNanos) {}

  final Database database;
  final Queue<Transfer> transfers = new ConcurrentLinkedQueue<>();
  final Queue<KeelsonException> failures = new ConcurrentLinkedQueue<>();
  final Queue<LostCommits> losses = new ConcurrentLinkedQueue<>();

  private final long[] accounts;
  private final Consumer<String> violations;
  private final Random random;
  private final Thread thread;
  private volatile long lastCommit;
  private volatile boolean isStopping;

  Teller(ClientOptions options, long[] accounts, Consumer<String> violations, long seed) {
    this.accounts = accounts;
    this.violations = violations;
    random = new Random(seed);
    database = Database.connect(options);
    database.onLostCommits(losses::add);
    audit();
    thread = Thread.ofPlatform().daemon().start(this::work);
  }

  static long tokenOf(byte[] value) {
    return ByteBuffer.wrap(value).getLong(Long.BYTES);
  }

  long lastCommit() {
    return lastCommit;
  }

  /** Reads all accounts, mostly from the cache. A mix of two histories would not add up. */
  List<byte[]> audit() {
    List<byte[]> values =
        database.read(
            view -> view.getMany(accounts).stream().map(Objects::requireNonNull).toList());
    long sum = values.stream().mapToLong(value -> ByteBuffer.wrap(value).getLong()).sum();
    if (sum != 0) {
      violations.accept("A workstation saw accounts that add up to " + sum);
    }
    return values;
  }

  void stop() throws InterruptedException {
    isStopping = true;
    thread.join();
  }

  @Override
  public void close() {
    isStopping = true;
    database.close();
  }

  private void work() {
    try {
      for (int turn = 1; !isStopping; turn++) {
        try {
          if (turn % TRANSFERS_AN_AUDIT == 0) {
            audit();
          } else {
            transfer();
          }
        } catch (KeelsonException e) {
          failures.add(e);
        }
        Thread.sleep(random.nextInt(2 * PAUSE_MILLIS));
      }
    } catch (InterruptedException | IllegalStateException closed) {
      // The drill is over.
    }
  }

  /** A few accounts are far busier than the rest. */
  private void transfer() {
    int first = (int) (Math.pow(random.nextDouble(), 2) * accounts.length);
    long from = accounts[first];
    long to = accounts[(first + 1 + random.nextInt(accounts.length - 1)) % accounts.length];
    long amount = random.nextInt(1, 1_000_000);
    long token = random.nextLong();
    long began = System.nanoTime();
    lastCommit =
        database.write(
            tx -> {
              add(tx, from, -amount, token);
              add(tx, to, amount, token);
            });
    transfers.add(new Transfer(lastCommit, token, from, to, began, System.nanoTime()));
  }

  private static void add(Transaction tx, long account, long amount, long token) {
    long balance = ByteBuffer.wrap(Objects.requireNonNull(tx.get(account))).getLong();
    tx.put(
        account, ByteBuffer.allocate(VALUE_BYTES).putLong(balance + amount).putLong(token).array());
  }
}
