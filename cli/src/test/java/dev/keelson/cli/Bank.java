package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A load that can be audited: one thread moves money between accounts on every shard and counts the
 * transfers in the database. The first call that fails ends it, and fails the test.
 */
final class Bank implements AutoCloseable {
  private static final int ACCOUNTS = 64;

  private final Database database;
  private final AtomicLong acknowledged = new AtomicLong();
  private final CompletableFuture<Void> running;
  private volatile boolean open = true;

  Bank(ClientOptions options) {
    database = Database.connect(options);
    for (int i = 0; i < ACCOUNTS; i++) {
      String name = "account " + i;
      database.write(tx -> tx.setRoot(name, tx.createApart(encode(0))));
    }
    database.write(tx -> tx.setRoot("transfers", tx.create(encode(0))));
    running = CompletableFuture.runAsync(this::transfer, task -> new Thread(task, "bank").start());
  }

  /** Checks that no money was made or lost, and returns the number of transfers. */
  static long audit(View view) {
    long total = 0;
    for (int i = 0; i < ACCOUNTS; i++) {
      total += decode(view.get(view.root("account " + i).orElseThrow()));
    }
    assertThat(total).isZero();
    return decode(view.get(view.root("transfers").orElseThrow()));
  }

  /** Waits for some more transfers, and returns how many have been acknowledged. */
  long goOn() {
    long goal = acknowledged.get() + 20;
    Waiting.until(Waiting.FOR_EVER, () -> running.isDone() || acknowledged.get() >= goal);
    running.getNow(null);
    return acknowledged.get();
  }

  long acknowledged() {
    return acknowledged.get();
  }

  /** Stops, and checks that each acknowledged transfer happened exactly once. */
  @Override
  public void close() {
    open = false;
    try (database) {
      running.join();
      assertThat(database.read(Bank::audit)).isEqualTo(acknowledged.get());
    }
  }

  private void transfer() {
    Random random = new Random(1);
    while (open) {
      Map<String, Long> changes = new HashMap<>(Map.of("transfers", 1L));
      changes.merge("account " + random.nextInt(ACCOUNTS), 7L, Long::sum);
      changes.merge("account " + random.nextInt(ACCOUNTS), -7L, Long::sum);
      database.write(
          tx ->
              changes.forEach(
                  (name, change) -> {
                    long id = tx.root(name).orElseThrow();
                    tx.put(id, encode(decode(tx.get(id)) + change));
                  }));
      acknowledged.incrementAndGet();
    }
  }

  private static byte[] encode(long amount) {
    return ByteBuffer.allocate(Long.BYTES).putLong(amount).array();
  }

  private static long decode(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
  }
}
