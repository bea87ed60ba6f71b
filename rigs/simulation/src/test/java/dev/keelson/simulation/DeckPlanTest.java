package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Transaction;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A plan that changes 50 times a second, and near and distant updates, on the simulation's clock.
 */
final class DeckPlanTest {
  /** {@code plan} is the plan's count as the last attempt read it, or -1. */
  private record Done(long micros, int attempts, int plan, long number) {}

  private record Engineer(User user, long[] parts) {}

  private final Scene scene =
      new Scene(5, 1 << 16, new Conditions(800, 500, 0, 0, 0, true), 32 << 20);
  private final World world = scene.world;
  private final List<User> planners = Stream.generate(scene::connectAnywhere).limit(8).toList();
  private final long plan =
      planners.getFirst().call(db -> db.update(tx -> tx.createApart(new byte[4])));
  private final List<Engineer> near = engineers(30, 0);
  private final List<Supplier<Done>> changes = new ArrayList<>();
  private final List<Supplier<Done>> distantChanges = new ArrayList<>();
  private final List<Supplier<Done>> copies = new ArrayList<>();
  private final List<Supplier<Done>> others = new ArrayList<>();
  private long[] stamps = {};

  @Test
  void shortReadersSeldomLose() {
    offer(4, 0, () -> {});

    assertThat(settled(copies).filter(done -> done.attempts > 1).count())
        .isLessThan(copies.size() / 40);
    assertSerial();
  }

  @ParameterizedTest
  @ValueSource(longs = {30 * MILLIS, 500 * MILLIS, 3 * SECONDS})
  void aLongUpdateAfterShortOnesCommitsWithinAFewAttempts(long bodyMicros) {
    Engineer engineer = near.getFirst();
    offer(3, 0, () -> {});
    boolean[] ended = {false};
    int[] attempts = {0};
    Supplier<Boolean> update =
        engineer.user.start(
            db -> {
              try {
                return db.write(
                        tx -> {
                          attempts[0]++;
                          tx.create(tx.get(plan));
                          engineer.user.workstation.sleep(bodyMicros);
                        })
                    > 0;
              } finally {
                ended[0] = true;
              }
            });
    while (!ended[0]) {
      offer(1, 0, () -> {});
    }
    assertThat(update.get()).isTrue();
    assertThat(attempts[0]).isLessThanOrEqualTo(3);
    assertSerial();
  }

  @ParameterizedTest
  @ValueSource(longs = {80 * MILLIS, 240 * MILLIS})
  void distantReadersGoInRounds(long roundTrip) {
    List<Engineer> far = engineers(20, roundTrip);
    offer(4, 0, () -> {});
    long usual = percentile(changes, 50);
    offer(12, 20, () -> others.add(save(world.pick(far))));

    assertThat(percentile(changes, 50)).isLessThan(usual * 3 / 2);
    assertThat(percentile(changes, 99)).isLessThan(2 * roundTrip);
    assertThat(percentile(copies, 99)).isLessThan(50 * MILLIS);
    assertThat(percentile(others, 95)).isLessThan(8 * roundTrip);
    assertSerial();
  }

  /** A move takes two round trips, so the reader would miss its round, and make that longer. */
  @Test
  void aDistantReaderFollowsNoReferralWhileItWaitsForItsRound() {
    List<Engineer> far = engineers(20, 240 * MILLIS);
    List<Long> asked = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (request instanceof Request.Reserve reserve && reserve.slowMillis() > 0) {
              asked.add(reserve.reservation());
            }
          }
        });
    offer(4, 0, () -> {});
    offer(12, 20, () -> others.add(save(world.pick(far))));

    assertThat(asked).isNotEmpty().doesNotHaveDuplicates();
  }

  /** Each engineer's saves read one another's writes, and come faster than the distance allows. */
  @Test
  void aBacklogOfDistantReadersLeavesMostChangesAlone() {
    long roundTrip = 240 * MILLIS;
    List<Engineer> far =
        Stream.of(roundTrip / 3, roundTrip)
            .flatMap(micros -> engineers(10, micros).stream())
            .toList();
    offer(4, 0, () -> {});
    offer(
        8,
        40,
        () -> {
          Engineer engineer = world.pick(far);
          others.add(
              start(
                  engineer.user, true, tx -> tx.put(engineer.parts[0], tx.get(engineer.parts[0]))));
        });

    assertThat(percentile(changes, 50)).isLessThan(roundTrip / 4);
    assertThat(percentile(changes, 99)).isLessThan(2 * roundTrip);
    assertSerial();
  }

  @Test
  void aDistantSaveIsLateOnlyOnceWhenItsLinkHasBecomeMuchSlower() {
    Engineer far = engineers(1, 30 * MILLIS).getFirst();
    offer(5, 4, () -> others.add(save(far)));
    offer(1, 0, () -> {});
    scene.cluster.moveAway(far.user.workstation, 280 * MILLIS);

    Supplier<Done> save = save(far);
    offer(5, 0, () -> {});

    assertThat(save.get().attempts).isLessThanOrEqualTo(3);
    assertSerial();
  }

  /** Each change also copies the plan's count to one of many stamps, none of which is hot. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenADiscardedRunSeesEachChangeWhole(boolean planFirst) {
    User user = scene.connectAnywhere();
    stamps =
        user.call(
            db ->
                db.update(
                    tx -> LongStream.range(0, 128).map(_ -> tx.create(new byte[4])).toArray()));
    List<Integer> differences = new ArrayList<>();
    Consumer<Transaction> body =
        tx -> {
          int newest =
              LongStream.of(stamps)
                  .mapToInt(id -> ByteBuffer.wrap(tx.get(id)).getInt())
                  .max()
                  .orElseThrow();
          differences.add(count(tx) - newest);
          tx.create(new byte[1]);
        };
    offer(3, 20, () -> others.add(start(user, planFirst, body)));
    scene.leader().crash();
    offer(3, 20, () -> others.add(start(user, planFirst, body)));

    assertThat(others.stream().map(Supplier::get)).anyMatch(done -> done.attempts > 1);
    assertThat(differences).containsOnly(0);
    others.clear(); // Some have read the plan without recording it.
    assertSerial();
  }

  @Test
  void distantWritersGetThroughAndLeaveMostChangesAlone() {
    long roundTrip = 240 * MILLIS;
    List<Engineer> far = engineers(2, roundTrip);
    offer(4, 0, () -> {});
    offer(10, 1, () -> distantChanges.add(change(world.pick(far).user)));

    assertThat(percentile(changes, 50)).isLessThan(roundTrip / 3);
    assertThat(percentile(distantChanges, 50)).isLessThan(8 * roundTrip);
    assertSerial();
  }

  /** Random arrivals of one a second bring such a burst on about one seed in thirty. */
  @Test
  @ExpectedToFail(
      value = "Each writer takes a round and a pause of its own",
      withExceptions = AssertionError.class)
  void aBurstOfDistantWritersGetsThroughInEightRoundTrips() {
    long roundTrip = 240 * MILLIS;
    List<Engineer> far = engineers(2, roundTrip);
    offer(4, 0, () -> {});
    for (int i = 0; i < 12; i++) {
      User user = far.get(i % 2).user;
      world.after(i * 200L * MILLIS, () -> distantChanges.add(change(user)));
    }
    offer(8, 0, () -> {});

    assertThat(percentile(distantChanges, 50)).isLessThan(8 * roundTrip);
  }

  @Test
  void aDistantReadOfThePlanTakesOneRoundTripBesideItsCommit() {
    User far = engineers(1, 240 * MILLIS).getFirst().user;
    offer(
        5,
        4,
        () -> {
          long began = world.nowMicros();
          others.add(
              far.start(
                  db -> {
                    var _ = db.read(view -> view.get(plan));
                    return new Done(world.nowMicros() - began, 1, -1, 0);
                  }));
        });
    assertThat(percentile(others, 50)).isLessThan((240 + 270) * MILLIS);
  }

  @Test
  void aDistantSaveAfterAPauseTakesOneRoundTrip() {
    Engineer far = engineers(1, 240 * MILLIS).getFirst();
    for (int i = 0; i < 8; i++) {
      others.add(start(far.user, false, tx -> tx.put(far.parts[0], new byte[1])));
      world.run(1500 * MILLIS);
    }
    assertThat(percentile(others, 99)).isLessThan(270 * MILLIS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"version", "commitNumber", "nothing"})
  void aBodyThatCannotUseDeferredValuesSoonStopsTrying(String asks) {
    User user = scene.connectAnywhere();
    Consumer<Transaction> body =
        tx -> {
          if (!asks.equals("nothing")) {
            assertThat(asks.equals("version") ? tx.version(plan) : tx.commitNumber()).isPositive();
            tx.create(new byte[1]);
          }
        };
    offer(3, 10, () -> others.add(start(user, true, body)));

    assertThat(settled(others).filter(done -> done.attempts > 1).count())
        .isLessThan(others.size() / 6);
    assertThat(settled(others)).allMatch(done -> done.attempts <= 3);
    assertSerial();
  }

  /** Starts changes and near updates that read the plan, and this task at its own rate. */
  private void offer(int seconds, int tasksPerSecond, Runnable task) {
    int rate = 450 + tasksPerSecond;
    for (long end = world.nowMicros() + seconds * SECONDS; world.nowMicros() < end; ) {
      int draw = world.random().nextInt(rate);
      if (draw < 50) {
        changes.add(change(world.pick(planners)));
      } else if (draw < 450) {
        copies.add(save(world.pick(near)));
      } else {
        task.run();
      }
      world.run((long) (world.random().nextExponential() * SECONDS / rate));
    }
  }

  private Supplier<Done> save(Engineer engineer) {
    long part = engineer.parts[world.random().nextInt(engineer.parts.length)];
    boolean creates = world.chance(0.1);
    return start(
        engineer.user,
        true,
        tx -> {
          tx.put(part, new byte[1]);
          if (creates) {
            tx.createApart(new byte[1]);
          }
        });
  }

  private Supplier<Done> change(User user) {
    int turn = changes.size();
    return start(
        user,
        true,
        tx -> {
          int next = count(tx) + 1;
          byte[] value = ByteBuffer.allocate(4).putInt(next).array();
          tx.put(plan, value);
          if (stamps.length > 0) {
            tx.put(stamps[turn % stamps.length], value);
          }
        });
  }

  private Supplier<Done> start(User user, boolean readsPlan, Consumer<Transaction> body) {
    long began = world.nowMicros();
    int[] attempts = {0};
    int[] seen = {0};
    return user.start(
        db -> {
          long number =
              db.write(
                  tx -> {
                    attempts[0]++;
                    seen[0] = readsPlan ? count(tx) : -1;
                    body.accept(tx);
                  });
          return new Done(world.nowMicros() - began, attempts[0], seen[0], number);
        });
  }

  /** Every update that wrote has read the count of the changes that committed before it. */
  private void assertSerial() {
    List<Long> numbers =
        Stream.concat(changes.stream(), distantChanges.stream())
            .map(one -> one.get().number)
            .toList();
    assertThat(
            Stream.of(changes, distantChanges, copies, others)
                .flatMap(List::stream)
                .map(Supplier::get))
        .filteredOn(done -> done.number > 0)
        .allMatch(done -> done.plan == numbers.stream().filter(n -> n < done.number).count());
  }

  private int count(Transaction tx) {
    return ByteBuffer.wrap(tx.get(plan)).getInt();
  }

  private List<Engineer> engineers(int count, long roundTrip) {
    List<Engineer> all =
        Stream.generate(scene::connectAnywhere)
            .limit(count)
            .map(user -> new Engineer(user, user.create(16)))
            .toList();
    all.forEach(one -> one.user.call(db -> db.read(view -> view.getMany(one.parts))));
    all.forEach(one -> scene.cluster.moveAway(one.user.workstation, roundTrip));
    return all;
  }

  /** By the second half the clients know what is hot, and how far away they are. */
  private static Stream<Done> settled(List<Supplier<Done>> updates) {
    return updates.stream().skip(updates.size() / 2).map(Supplier::get);
  }

  private static long percentile(List<Supplier<Done>> updates, int percent) {
    List<Long> micros = settled(updates).map(Done::micros).sorted().toList();
    return micros.get(micros.size() * percent / 100);
  }
}
