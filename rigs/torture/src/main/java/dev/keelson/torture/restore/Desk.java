package dev.keelson.torture.restore;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A client that stays up. It creates, deletes and aborts, and watches objects that nobody deletes.
 */
final class Desk implements AutoCloseable {
  static final String ROOT = "fixture";
  private static final long PAUSE_NANOS = 10_000_000;

  private final Database database;
  private final long[] fixtures;
  private final Register register;
  private final Consumer<String> violations;
  private final SplittableRandom random;
  private final Thread thread;
  private volatile long lastCommitBegan;
  private volatile boolean closed;

  Desk(
      ClientOptions options,
      long[] fixtures,
      Register register,
      Consumer<String> violations,
      long seed) {
    this.database = Database.connect(options);
    this.fixtures = fixtures;
    this.register = register;
    this.violations = violations;
    this.random = new SplittableRandom(seed);
    database.watch(
        fixtures,
        changes ->
            changes.stream()
                .filter(change -> change.value() == null)
                .forEach(change -> violations.accept("A watch saw " + change.id() + " deleted")));
    thread = Thread.ofPlatform().daemon().name("desk").unstarted(this::work);
    thread.start();
  }

  boolean hasCommittedSince(long moment) {
    return lastCommitBegan > moment;
  }

  private void work() {
    while (!closed) {
      try {
        step();
      } catch (UnavailableException | InDoubtException | DatabaseReplacedException expected) {
        // The register allows either outcome for what was not acknowledged.
      } catch (RuntimeException e) {
        violations.accept("A client got " + e);
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void step() {
    switch (random.nextInt(4)) {
      case 0 -> {
        try (OpenTransaction tx = database.begin()) {
          register.onDiscarded(create(tx));
        }
      }
      case 1 -> {
        long id =
            database.update(
                tx -> {
                  long made = create(tx);
                  tx.delete(made);
                  return made;
                });
        register.onDiscarded(id);
      }
      default -> {
        long began = register.tick();
        register.onAcknowledged(database.update(this::create));
        lastCommitBegan = began;
      }
    }
  }

  private long create(Transaction tx) {
    long fixture = fixtures[random.nextInt(fixtures.length)];
    if (tx.root(ROOT).isEmpty() || tx.get(fixture) == null) {
      violations.accept("A client was served a database that is not whole");
    }
    long serial = register.tick();
    byte[] value = Register.valueOf(serial);
    long id = random.nextBoolean() ? tx.create(value, fixture) : tx.createApart(value);
    register.onCreated(id, serial);
    return id;
  }

  @Override
  public void close() {
    closed = true;
    try (database) {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
