package dev.keelson.torture.workload;

import static dev.keelson.torture.workload.Expectations.require;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import java.util.random.RandomGenerator;

/**
 * Moves a root that only it sets, in a transaction that stays open for a while. All namers' roots
 * have one hash code, and so share a bucket. No other commit may put it back.
 */
final class Namer {
  private static final int NAME_BITS = 32;
  private static final long LONGEST_OPEN_MILLIS = 400;

  private final Database database;
  private final RandomGenerator random;
  private final String name;

  /** Where the root must lead, or 0 if the last commit was not acknowledged. */
  private long target;

  Namer(Database database, RandomGenerator random) {
    this.database = database;
    this.random = random;
    StringBuilder text = new StringBuilder("namer/");
    for (int i = 0; i < NAME_BITS; i++) {
      text.append(random.nextBoolean() ? "Aa" : "BB");
    }
    name = text.toString();
  }

  void round() throws InterruptedException {
    Thread.sleep(random.nextLong(LONGEST_OPEN_MILLIS));
    long found = database.read(view -> view.root(name).orElse(0));
    require(target == 0 || found == target, "A commit has undone the setting of root " + name);
    target = 0;
    try (OpenTransaction tx = database.begin()) {
      long id = tx.create(Value.first(random.nextLong(), 0).bytes());
      tx.setRoot(name, id);
      Thread.sleep(random.nextLong(LONGEST_OPEN_MILLIS));
      tx.commit();
      target = id;
    } catch (ConflictException e) {
      // It is not retried, so its caller expects that.
    }
  }
}
