package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Transaction;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A plan that keeps changing, and updates that read it, on the simulation's clock. */
final class HotObjectTest {
  /** What became of one update. {@code plan} is the plan's count as its last attempt read it. */
  private record Done(int attempts, long micros, int plan, long commitNumber) {}

  private final Scene scene = new Scene();
  private final World world = scene.world;
  private final User owner = scene.connect(scene.leader());
  private final long plan = owner.call(db -> db.update(tx -> tx.createApart(new byte[4096])));
  private final List<Supplier<Done>> changes = new ArrayList<>();
  private final List<Supplier<Done>> copies = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"50, 2, 40", "90, 200, 40", "50, 8, 1"})
  void shortUpdatesRarelyLoseToThePlan(int changesPerSecond, int writers, int readers) {
    List<User> planners = connect(writers);
    List<User> engineers = connect(readers);
    offer(8 * SECONDS, planners, changesPerSecond, engineers, 300, () -> MILLIS);
    List<Done> settled = secondHalf(copies);
    assertThat(settled.stream().filter(done -> done.attempts > 1).count())
        .isLessThan(settled.size() / 20);
    assertThat(p99(settled)).isLessThan(50 * MILLIS);
    assertThat(p99(secondHalf(changes))).isLessThan(50 * MILLIS);
    assertSerial();
  }

  @Test
  void besideLongReadersAChangeWaitsForTheLongestOnlyOnce() {
    List<User> planners = connect(8);
    List<User> engineers = connect(60);
    offer(12 * SECONDS, planners, 50, engineers, 60, () -> world.random().nextLong(500 * MILLIS));
    assertThat(p99(secondHalf(changes))).isLessThan(550 * MILLIS);
    assertThat(secondHalf(copies)).allMatch(done -> done.attempts <= 3);
    assertSerial();
  }

  @Test
  void aFrozenReaderHoldsUpAChangeOnlyForItsUsualLength() {
    List<User> planners = connect(2);
    User engineer = connect(1).getFirst();
    offer(2 * SECONDS, planners, 50, List.of(engineer), 20, () -> MILLIS);
    assertSerial();
    copies.add(startCopy(engineer, 5 * SECONDS));
    world.run(5 * MILLIS);
    engineer.workstation.program().freeze();
    long parked = scene.total("commits_parked");
    changes.add(startChange(planners.getFirst()));
    assertThat(changes.getLast().get().micros).isLessThan(50 * MILLIS);
    assertThat(scene.total("commits_parked") - parked).isLessThanOrEqualTo(1);
    engineer.workstation.program().thaw();
    assertThat(copies.getLast().get().attempts).isEqualTo(2);
    assertSerial();
  }

  static Stream<Arguments> steps() {
    return Stream.of(
            PeerMessage.Forward.class,
            PeerMessage.CommitResult.class,
            PeerMessage.Decide.class,
            PeerMessage.Append.class,
            PeerMessage.Appended.class)
        .flatMap(kind -> Stream.of(Arguments.of(kind, true), Arguments.of(kind, false)));
  }

  @ParameterizedTest
  @MethodSource("steps")
  void aNodeMayDieAtAnyStepOfARound(Class<? extends PeerMessage> step, boolean leaderDies) {
    List<User> planners = connect(6);
    List<User> engineers = connect(12);
    offer(SECONDS, planners, 90, engineers, 200, () -> 3 * MILLIS);
    Machine victim = leaderDies ? scene.leader() : scene.followers().getFirst();
    scene.loseNext(step, victim::crash);
    offer(2 * SECONDS, planners, 50, engineers, 100, () -> 3 * MILLIS);
    assertThat(scene.cluster.running()).hasSize(2);
    assertSerial();
    assertThat(Stream.concat(changes.stream(), copies.stream()).map(Supplier::get))
        .allMatch(done -> done.micros < 3 * SECONDS);
  }

  @Test
  void aBodyThatOutlastsAReservationFailsEarlyAndHoldsNobodyUp() {
    List<User> planners = connect(2);
    User slow = connect(1).getFirst();
    int[] attempts = {0};
    Supplier<String> outcome =
        slow.start(
            db -> {
              try {
                db.write(
                    tx -> {
                      attempts[0]++;
                      tx.create(tx.get(plan));
                      slow.workstation.sleep(11 * SECONDS);
                    });
                return "committed";
              } catch (ConflictException e) {
                return String.valueOf(e.getMessage());
              }
            });
    offer(23 * SECONDS, planners, 5, List.of(), 0, () -> 0L);
    assertThat(outcome.get()).contains("longer than the 10 s", "Lock the objects first");
    assertThat(attempts[0]).isEqualTo(2);
    assertThat(changes.stream().map(Supplier::get)).allMatch(done -> done.micros < 100 * MILLIS);
  }

  /** Starts changes and copies at random times, at these rates. */
  private void offer(
      long micros,
      List<User> planners,
      int changesPerSecond,
      List<User> engineers,
      int copiesPerSecond,
      Supplier<Long> computeMicros) {
    int rate = changesPerSecond + copiesPerSecond;
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      if (world.random().nextInt(rate) < changesPerSecond) {
        changes.add(startChange(world.pick(planners)));
      } else {
        copies.add(startCopy(world.pick(engineers), computeMicros.get()));
      }
      world.run((long) (world.random().nextExponential() * SECONDS / rate));
    }
  }

  private Supplier<Done> startChange(User user) {
    return start(
        user,
        (tx, value) -> tx.put(plan, ByteBuffer.wrap(value).putInt(0, count(value) + 1).array()));
  }

  private Supplier<Done> startCopy(User user, long computeMicros) {
    return start(
        user,
        (tx, _) -> {
          user.workstation.sleep(computeMicros);
          tx.create(new byte[1]);
        });
  }

  private Supplier<Done> start(User user, BiConsumer<Transaction, byte[]> body) {
    long began = world.nowMicros();
    int[] attempts = {0};
    int[] seen = {0};
    return user.start(
        db -> {
          long number =
              db.write(
                  tx -> {
                    attempts[0]++;
                    byte[] value = tx.get(plan);
                    seen[0] = count(value);
                    body.accept(tx, value);
                  });
          return new Done(attempts[0], world.nowMicros() - began, seen[0], number);
        });
  }

  /** Every update has read the count of the changes that committed before it. */
  private void assertSerial() {
    List<Long> numbers = changes.stream().map(change -> change.get().commitNumber).toList();
    assertThat(Stream.concat(changes.stream(), copies.stream()).map(Supplier::get))
        .allMatch(done -> done.plan == numbers.stream().filter(n -> n < done.commitNumber).count());
  }

  private List<User> connect(int count) {
    return IntStream.range(0, count)
        .mapToObj(seat -> scene.connect(scene.cluster.machines().get(seat % 3)))
        .toList();
  }

  private static int count(byte[] value) {
    return ByteBuffer.wrap(value).getInt();
  }

  /** By then the clients have learned that the plan is hot. */
  private static List<Done> secondHalf(List<Supplier<Done>> updates) {
    return updates.stream().skip(updates.size() / 2).map(Supplier::get).toList();
  }

  private static long p99(List<Done> updates) {
    return updates.stream().map(Done::micros).sorted().toList().get(updates.size() * 99 / 100);
  }
}
