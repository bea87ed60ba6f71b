package dev.keelson.audit.power;

import dev.keelson.audit.load.Chance;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A workstation that keeps its power. It owns some objects, and remembers what was acknowledged.
 */
final class Writer {
  record Value(long seed, int size) {
    static final Value DELETED = new Value(0, -1);

    byte[] bytes() {
      byte[] bytes = new byte[size];
      new SplittableRandom(seed).nextBytes(bytes);
      return bytes;
    }

    boolean is(byte @Nullable [] found) {
      return Arrays.equals(found, equals(DELETED) ? null : bytes());
    }
  }

  /** An acknowledged commit, which was its writer's {@code count}-th. */
  record Done(Writer writer, long count, long number, Map<Long, Value> writes) {
    String message() {
      return writer.index + ":" + count;
    }

    boolean isShownBy(View view) {
      return writer.countIn(view) == count
          && writes.entrySet().stream()
              .allMatch(write -> write.getValue().is(view.get(write.getKey())));
    }
  }

  final Database db;
  private final Load load;
  private final int index;
  private final int size;

  /** The object that several writers change in each commit, or 0. */
  private final long hot;

  private final long counter;
  private final Random random = new Random();
  private final Map<Long, Value> objects = new HashMap<>();

  /** By name, whether a claim stands. One whose last call failed is not listed. */
  private final Map<String, Boolean> claims = new HashMap<>();

  private long count;
  private long lastNumber;

  Writer(Load load, ClientOptions options, int index, int size, long hot) {
    this.load = load;
    this.index = index;
    this.size = size;
    this.hot = hot;
    db =
        Database.connect(
            options.withTimeout(Duration.ofSeconds(index % 2 == 0 || size > 2_000_000 ? 30 : 2)));
    counter = db.update(tx -> tx.createApart(new byte[8]));
  }

  void work() {
    if (random.nextInt(20) > 0) {
      commit();
      return;
    }
    String held =
        claims.entrySet().stream()
            .filter(Map.Entry::getValue)
            .map(Map.Entry::getKey)
            .findAny()
            .orElse(null);
    if (held == null) {
      String name = "claim-" + random.nextLong();
      long id = db.update(tx -> tx.create(new byte[1]));
      db.claim(name, id);
      claims.put(name, true);
    } else {
      claims.remove(held);
      db.releaseClaim(held);
      claims.put(held, false);
    }
  }

  private void commit() {
    Map<Long, Value> writes = new HashMap<>();
    AtomicLong seen = new AtomicLong();
    long number;
    try {
      number =
          db.write(
              tx -> {
                seen.set(countIn(tx));
                writes.clear();
                write(tx, writes);
              });
    } catch (NoSuchObjectException e) {
      throw new IllegalStateException("An object is lost", e);
    } catch (InDoubtException doubt) {
      load.trial.count("commits in doubt", 1);
      number = resolve(doubt);
    }
    if (number > 0) {
      load.trial.require(
          seen.get() == count && number > lastNumber,
          "commit %d read count %s, after count %d was acknowledged as commit %d"
              .formatted(number, seen, count, lastNumber));
      lastNumber = number;
      objects.putAll(writes);
      load.onAcknowledged(new Done(this, ++count, number, writes));
    }
  }

  private void write(Transaction tx, Map<Long, Value> writes) {
    tx.put(counter, ByteBuffer.allocate(8).putLong(count + 1).array());
    tx.setMessage(index + ":" + (count + 1));
    if (hot != 0) {
      tx.put(hot, ByteBuffer.wrap(tx.get(hot)).putLong(8 * index, count + 1).array());
    }
    List<Long> ids = new ArrayList<>();
    objects.forEach(
        (id, value) -> {
          if (!value.equals(Value.DELETED)) {
            ids.add(id);
          }
        });
    Collections.shuffle(ids, random);
    int wanted = size > 2_000_000 ? 3 : size > 100_000 ? 16 : 100;
    for (int i = random.nextInt(3); i >= 0; i--) {
      Value value = new Value(random.nextLong(), 1 + random.nextInt(size));
      if (ids.size() < wanted) {
        writes.put(
            random.nextBoolean() ? tx.createApart(value.bytes()) : tx.create(value.bytes()), value);
      } else if (random.nextInt(8) == 0) {
        tx.delete(ids.get(i));
        writes.put(ids.get(i), Value.DELETED);
      } else {
        tx.overwrite(ids.get(i), value.bytes());
        writes.put(ids.get(i), value);
      }
    }
  }

  private long resolve(InDoubtException doubt) {
    while (true) {
      try {
        Outcome outcome = db.resolve(doubt.transactionId());
        load.trial.require(!(outcome instanceof Outcome.Unknown), "an outcome is unknown");
        return outcome instanceof Outcome.Committed committed ? committed.commitNumber() : 0;
      } catch (KeelsonException e) {
        Chance.sleep(100);
      }
    }
  }

  private long countIn(View view) {
    return view.get(counter) instanceof byte[] value ? ByteBuffer.wrap(value).getLong() : -1;
  }

  void checkObjects(View view) {
    Trial trial = load.trial;
    trial.require(
        countIn(view) == count,
        "writer %d has count %d, but %d was acknowledged".formatted(index, countIn(view), count));
    trial.require(
        hot == 0 || ByteBuffer.wrap(view.get(hot)).getLong(8 * index) == count,
        "a commit is torn at the hot object");
    view.prefetch(objects.keySet().stream().mapToLong(id -> id).toArray());
    objects.forEach(
        (id, value) ->
            trial.require(value.is(view.get(id)), "an object of writer " + index + " differs"));
    trial.count("objects compared", objects.size());
  }

  void checkClaims(Set<String> standing) {
    claims.forEach(
        (name, stands) ->
            load.trial.require(
                standing.contains(name) == stands,
                stands ? "a claim is lost" : "a released claim is back"));
  }
}
