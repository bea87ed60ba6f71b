package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The benchmark's peak in miniature. Each engineer shares half of a home with either neighbour and
 * runs four transactions at once, of which a fifth read a plan that changes 50 times a second.
 * Arrivals do not wait for answers.
 */
final class Shipyard {
  private static final int LANES = 4;
  private static final int PLANNERS = 16;
  private static final int PLAN_CHANGES_PER_SECOND = 50;
  private static final int HOME_STRIDE = 128;

  // Two updates in one home conflict about two times in five, as in the benchmark.
  private static final int READS = 24;
  private static final int WRITES = 5;

  /** The calls that ended in a stretch of time, with how long each took from its arrival. */
  static final class Tally {
    final List<Long> micros = new ArrayList<>();
    int attempts;
    int failures;

    int done() {
      return micros.size();
    }

    long percentile(int percent) {
      return micros.isEmpty()
          ? Long.MAX_VALUE
          : micros.stream().sorted().toList().get(done() * percent / 100);
    }
  }

  /** What the engineers and the planners got done. */
  record Outcome(Tally engineers, Tally planners) {}

  private final World world;
  private final long plan;
  private final long[] parts;
  private final List<Desk> engineers = new ArrayList<>();
  private final List<Desk> planners = new ArrayList<>();
  private Outcome outcome = new Outcome(new Tally(), new Tally());

  Shipyard(Scene scene, int engineerCount, double updateShare) {
    world = scene.world;
    User owner = scene.connect(scene.leader());
    plan = owner.create(1)[0];
    parts =
        IntStream.rangeClosed(0, engineerCount)
            .mapToObj(_ -> owner.call(db -> db.update(Shipyard::createParts)))
            .flatMapToLong(LongStream::of)
            .toArray();
    for (int seat = 0; seat < engineerCount + PLANNERS; seat++) {
      User user = scene.connect(scene.cluster.machines().get(seat % 3));
      int home = seat * HOME_STRIDE;
      if (seat < engineerCount) {
        long[] ids = IntStream.range(0, 2 * HOME_STRIDE).mapToLong(i -> parts[home + i]).toArray();
        user.call(db -> db.read(view -> view.getMany(ids)));
        engineers.add(new Desk(user, db -> work(db, ids, world.chance(updateShare)), false));
      } else {
        planners.add(new Desk(user, this::changePlan, true));
      }
    }
  }

  /** Lets the engineers' transactions arrive at this rate for a while. */
  Outcome offer(int perSecond, long micros) {
    outcome = new Outcome(new Tally(), new Tally());
    int rate = perSecond + PLAN_CHANGES_PER_SECOND;
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      world.pick(world.random().nextInt(rate) < perSecond ? engineers : planners).arrive();
      world.run(Math.round(world.random().nextExponential() * SECONDS / rate));
    }
    return outcome;
  }

  /** The engineers' transactions that have arrived and not ended. */
  int backlog() {
    return engineers.stream().mapToInt(desk -> desk.arrivals.size() + desk.running).sum();
  }

  private static long[] createParts(Transaction tx) {
    return LongStream.range(0, HOME_STRIDE).map(_ -> tx.create(new byte[1])).toArray();
  }

  private void work(Database db, long[] home, boolean updates) {
    boolean readsPlan = world.chance(0.2);
    long[] ids = world.random().ints(READS, 0, home.length).mapToLong(i -> home[i]).toArray();
    Consumer<View> read =
        view -> {
          outcome.engineers.attempts++;
          if (readsPlan) {
            view.get(plan);
          }
          LongStream.of(ids).forEach(view::get);
        };
    if (updates) {
      db.write(
          tx -> {
            read.accept(tx);
            LongStream.of(ids).limit(WRITES).forEach(id -> tx.put(id, new byte[1]));
          });
    } else {
      db.read(
          view -> {
            read.accept(view);
            return 0;
          });
    }
  }

  private void changePlan(Database db) {
    db.write(
        tx -> {
          outcome.planners.attempts++;
          tx.put(plan, new byte[] {(byte) (tx.get(plan)[0] + 1)});
        });
  }

  private final class Desk {
    private final User user;
    private final Consumer<Database> job;
    private final boolean plans;
    private final ArrayDeque<Long> arrivals = new ArrayDeque<>();
    private int running;

    Desk(User user, Consumer<Database> job, boolean plans) {
      this.user = user;
      this.job = job;
      this.plans = plans;
    }

    void arrive() {
      arrivals.add(world.nowMicros());
      startNext();
    }

    private void startNext() {
      if (running < LANES && arrivals.poll() instanceof Long arrived) {
        running++;
        var _ = user.start(db -> run(db, arrived));
      }
    }

    private int run(Database db, long arrivedMicros) {
      try {
        job.accept(db);
        tally().micros.add(world.nowMicros() - arrivedMicros);
      } catch (KeelsonException e) {
        tally().failures++;
      }
      running--;
      startNext();
      return 0;
    }

    private Tally tally() {
      return plans ? outcome.planners : outcome.engineers;
    }
  }
}
