package dev.keelson.torture.workload;

import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import dev.keelson.torture.history.Event.Result;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The mix of transactions, for one thread. */
final class Transactions {
  private static final int NAMED_PARENTS = 4;
  private static final int PLANS = 2;
  private static final long PLAN_READING_NANOS = 5_000_000;

  private final Recorder recorder;
  private final Dataset data;
  private final String name;
  private final RandomGenerator random;

  /** The ways in which this thread has yet to overwrite a register. Draws seldom reach them. */
  private final Set<Way> untriedWays = EnumSet.allOf(Way.class);

  Transactions(Recorder recorder, Dataset data, String name, RandomGenerator random) {
    this.recorder = recorder;
    this.data = data;
    this.name = name;
    this.random = random;
  }

  /** Runs one transaction. About a third are contended updates across shards. */
  void next() {
    untriedWays.removeIf(way -> change(pick(data.registers()), "", way, true));
    int dice = random.nextInt(1000);
    long[] reads = keys(random.nextInt(1, 8));
    long[] appends = acrossShards();
    int parent = random.nextInt(data.parents().length);
    if (dice < 100) {
      workOnPlans(
          pick(Arrays.copyOf(data.hot(), PLANS), random.nextInt(1, 3)), random.nextBoolean());
    } else if (dice < 300) {
      recorder.update((attempt, tx) -> update(attempt, tx, Arrays.copyOf(reads, 1), appends));
    } else if (dice < 330) {
      recorder.explicit((attempt, tx) -> update(attempt, tx, reads, appends));
    } else if (dice < 332) {
      recorder.explicit((attempt, tx) -> readSlowly(attempt, tx, reads));
    } else if (dice < 350) {
      recorder.update((attempt, tx) -> replaceChild(attempt, tx, parent));
    } else if (dice < 370) {
      long[] registers = pick(data.registers(), 2);
      recorder.update(
          (attempt, tx) -> Arrays.stream(registers).forEach(key -> attempt.overwrite(tx, key)));
    } else if (dice < 385) {
      long key = pick(random.nextBoolean() ? data.cold() : data.lockable());
      recorder.update((attempt, tx) -> update(attempt, tx, reads, key));
    } else if (dice < 395) {
      recorder.update(
          (attempt, tx) -> {
            update(attempt, tx, reads, appends);
            throw new Recorder.ChangeOfMind();
          });
    } else if (dice < 420) {
      recorder.update((attempt, tx) -> update(attempt, tx, reads));
    } else if (dice < 440) {
      recorder.offline((attempt, view) -> readEach(attempt, view, reads));
    } else if (dice < 442) {
      recorder.snapshot((attempt, snapshot) -> readSlowly(attempt, snapshot, reads));
    } else if (dice < 444) {
      recorder.read((attempt, view) -> readSlowly(attempt, view, reads));
    } else if (dice < 450) {
      long[] many = keys(60);
      recorder.read((attempt, view) -> attempt.readMany(view, many));
    } else if (dice < 480) {
      change(reads[0], "");
    } else if (dice < 490) {
      long key = pick(Arrays.copyOf(data.hot(), 4 * PLANS));
      long[] others = pick(data.cold(), 8);
      recorder.update((attempt, tx) -> buildOnNestedRead(attempt, tx, key, others));
    } else if (dice < 540) {
      recorder.read((attempt, view) -> readFamily(attempt, view, parent));
    } else {
      recorder.read((attempt, view) -> readEach(attempt, view, reads));
    }
  }

  /** Changes one of the hottest objects in any way, or holds it as a reader. One gets over half. */
  void nextOnPlan() {
    long plan = random.nextBoolean() ? data.hot()[1] : pick(data.plans());
    if (random.nextInt(4) == 0) {
      workOnPlans(new long[] {plan}, false);
    } else {
      change(plan, "");
    }
  }

  /**
   * Changes an object in a way that is drawn at random, half of the time with an ordinary list.
   *
   * @param holding what the caller has on the object, such as "lock", or empty
   */
  void change(long key, String holding) {
    change(key, holding, Way.draw(random), data.mayOverwrite(key) && random.nextInt(3) == 0);
  }

  /** Returns whether it committed. */
  private boolean change(long key, String holding, Way way, boolean blind) {
    long other = random.nextBoolean() ? key : pick(data.warm());
    boolean committed =
        recorder.write(
            way,
            (attempt, tx) -> {
              if (blind) {
                attempt.overwrite(tx, key);
              } else {
                attempt.append(tx, key, attempt.requireValue(tx, key));
              }
              if (other != key) {
                attempt.append(tx, other);
              }
            });
    if (committed) {
      String what = (blind ? "blind " : "") + way;
      recorder.covered(holding.isEmpty() ? what : what + " under " + holding, data.isPlan(key));
    }
    return committed;
  }

  /** Reads these objects in an update, which half of the time writes nothing. */
  void readInUpdate(long[] keys) {
    long[] appends = Arrays.copyOf(keys, random.nextInt(2));
    recorder.update((attempt, tx) -> update(attempt, tx, keys, appends));
  }

  /** Two objects to check out. Now and then the first is hot. */
  long[] toCheckOut() {
    long first = random.nextInt(8) == 0 ? data.lockable()[0] : pick(data.lockable());
    return LongStream.of(first, pick(data.lockable())).distinct().toArray();
  }

  /** Reads every object of the dataset in one transaction. */
  boolean audit() {
    return recorder.read(
        Result.AUDITED,
        (attempt, view) -> {
          attempt.readMany(view, data.all());
          IntStream.range(0, data.parents().length).forEach(i -> readFamily(attempt, view, i));
        });
  }

  /** Scans the whole database, as a backup does. */
  boolean scan() {
    return recorder.snapshot(this::scan);
  }

  private void scan(Attempt attempt, Snapshot snapshot) {
    Map<Long, Value> found = new HashMap<>();
    snapshot.scan((key, bytes) -> found.put(key, new Value(bytes)));
    noteImage(attempt, data, found);
  }

  /** Notes a copy of the database as one run's reads, with what it lacks as absent. */
  static void noteImage(Attempt attempt, Dataset data, Map<Long, Value> image) {
    for (long key : data.all()) {
      Value value = attempt.saw(key, image.get(key), 0);
      if (value != null) {
        LongStream.of(value.child(), value.formerChild())
            .filter(child -> child != 0)
            .forEach(child -> attempt.saw(child, image.get(child), 0));
      }
    }
  }

  /** Changes the hottest lists, or reads one for a while. So some changes are deferred. */
  private void workOnPlans(long[] plans, boolean changes) {
    long other = pick(data.warm());
    recorder.update(
        (attempt, tx) -> {
          Value read = attempt.requireValue(tx, other);
          for (long plan : plans) {
            Value list = attempt.requireValue(tx, plan);
            if (changes) {
              attempt.append(tx, plan, list);
            }
          }
          if (!changes) {
            LockSupport.parkNanos(PLAN_READING_NANOS);
            attempt.append(tx, other, read);
          }
        });
  }

  /** Extends the list that a nested read saw, whose body also reads through the transaction. */
  private void buildOnNestedRead(Attempt attempt, Transaction tx, long key, long[] others) {
    Value list =
        recorder.database.read(
            view -> {
              Value seen = new Value(Objects.requireNonNull(view.get(key)));
              view.commitNumber();
              LockSupport.parkNanos(PLAN_READING_NANOS);
              Arrays.stream(others).forEach(tx::get);
              return seen;
            });
    attempt.saw(key, list, 0);
    attempt.append(tx, key, list);
  }

  private static void update(Attempt attempt, Transaction tx, long[] reads, long... appends) {
    readEach(attempt, tx, reads);
    for (long key : appends) {
      attempt.append(tx, key);
    }
    readEach(attempt, tx, appends);
  }

  static void readEach(Attempt attempt, View view, long[] keys) {
    for (long key : keys) {
      attempt.read(view, key);
    }
  }

  /** Lets the cache move on, and faults strike, between two readings of the same objects. */
  private void readSlowly(Attempt attempt, View view, long[] keys) {
    readEach(attempt, view, Arrays.copyOf(keys, (keys.length + 1) / 2));
    LockSupport.parkNanos(random.nextLong(50_000_000));
    readEach(attempt, view, keys);
  }

  private Value readFamily(Attempt attempt, View view, int index) {
    Value parent = attempt.require(view, data.parents()[index]);
    LongStream.of(parent.child(), parent.formerChild())
        .filter(child -> child != 0)
        .forEach(child -> attempt.read(view, child));
    if (index < NAMED_PARENTS && view.root(name + "/" + index).orElse(0) != parent.child()) {
      recorder.incident(new IllegalStateException("A root and its parent name different children"));
    }
    return parent;
  }

  private void replaceChild(Attempt attempt, Transaction tx, int index) {
    long key = data.parents()[index];
    Value parent = readFamily(attempt, tx, index);
    if (parent.child() != 0) {
      attempt.delete(tx, parent.child());
    }
    long child = attempt.create(tx, 200, index % 4 == 0 ? 0 : key);
    attempt.append(tx, key, parent.adopt(child));
    if (index < NAMED_PARENTS) {
      tx.setRoot(name + "/" + index, child);
    }
  }

  /** Two or three contended lists, the first two on different shards where there are several. */
  private long[] acrossShards() {
    long first = pick(random.nextInt(3) == 0 ? data.hot() : data.warm());
    long second = pick(data.warm());
    for (int tries = 0; tries < 20 && Ids.shard(second) == Ids.shard(first); tries++) {
      second = pick(data.warm());
    }
    long third = random.nextInt(4) == 0 ? pick(data.warm()) : first;
    return LongStream.of(first, second, third).distinct().toArray();
  }

  private long[] keys(int count) {
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      keys[i] =
          pick(
              switch (random.nextInt(16)) {
                case 0, 1 -> data.hot();
                case 2 -> data.registers();
                case 3 -> data.lockable();
                case 4, 5 -> data.cold();
                default -> data.warm();
              });
    }
    return keys;
  }

  private long pick(long[] keys) {
    return keys[random.nextInt(keys.length)];
  }

  /** Up to this many different ones. */
  long[] pick(long[] keys, int count) {
    return LongStream.generate(() -> pick(keys)).limit(count).distinct().toArray();
  }
}
