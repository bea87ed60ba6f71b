package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.Transaction;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What counts as hot, and what a hot object's readers and writers may cost one another. */
final class HeatTest {
  private final Scene scene = new Scene(5, 1 << 16);
  private final World world = scene.world;
  private final User owner = connect();
  private final long[] ids = owner.create(8);
  private final long plan = ids[0];

  @Test
  void anObjectThatCostAnAttemptIsNotReservedForThat() {
    User other = connect();
    for (int round = 0; round < 5; round++) {
      owner.increment(ids[1]);
      world.run(450 * MILLIS);
      other.increment(ids[1]);
      world.run(450 * MILLIS);
    }

    assertThat(scene.total("conflicts")).isPositive();
    assertThat(scene.total("reservations")).isZero();
  }

  @Test
  void anUpdateThatItsOwnClientsCommitDoomsIsNotSent() {
    owner.increment(ids[1]);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    Supplier<Long> first = owner.startIncrement(ids[1]);
    Supplier<Long> second = owner.startIncrement(ids[1]);
    assertThat(first.get()).isNotEqualTo(second.get());
    assertThat(replies).hasSize(2).allMatch(Reply.Committed.class::isInstance);
    assertThat(owner.read(ids[1])).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1 2 3, 0", "1 2 3 4, 1", "1 1, 1", "1 2 3 1, 1", "1+2 2+3 3+4, 0", "1+2 3+4 2+3, 1"})
  void aQuickUpdateReservesOnceALossBringsNoNewObject(String changed, int reservations) {
    List<long[]> losses =
        Stream.of(changed.split(" "))
            .map(
                places ->
                    Stream.of(places.split("\\+"))
                        .mapToLong(place -> ids[Integer.parseInt(place)])
                        .toArray())
            .toList();

    assertThat(runsAfterLosing(ids, losses, 0)).isEqualTo(losses.size() + 1);
    assertThat(scene.total("reservations")).isEqualTo(reservations);
  }

  @ParameterizedTest
  @CsvSource({"3, 0, 0", "4, 0, 1", "3, 150, 0", "4, 150, 1"})
  void aRaceEndsAfterFourLosses(int count, int lossMillis, int reservations) {
    long[] read = owner.create(count);
    List<long[]> losses = Arrays.stream(read).mapToObj(id -> new long[] {id}).toList();

    assertThat(runsAfterLosing(read, losses, lossMillis * MILLIS)).isEqualTo(count + 1);
    assertThat(scene.total("reservations")).isEqualTo(reservations);
  }

  @Test
  void aFamiliarChangeOfAHotObjectTakesTwoRequests() {
    User colleague = connect();
    Runnable changeInTurn =
        () -> {
          for (int i = 0; i < 50; i++) {
            colleague.increment(plan);
            owner.increment(plan);
            world.run(20 * MILLIS);
          }
        };
    changeInTurn.run();
    List<Reply> grants = scene.repliesTo(Request.Reserve.class);
    List<Reply> commits = scene.repliesTo(Request.Commit.class);
    List<Reply> refreshes = scene.repliesTo(Request.Refresh.class);
    List<Reply> fetches = scene.repliesTo(Request.Fetch.class);
    changeInTurn.run();

    assertThat(grants).hasSize(100);
    assertThat(commits).hasSize(100);
    assertThat(refreshes).isEmpty();
    assertThat(fetches).isEmpty();

    // The next updates are not what their first read suggests.
    owner.call(db -> db.write(tx -> tx.put(ids[1], tx.get(plan))));
    colleague.call(
        db ->
            db.write(
                tx -> {
                  increment(tx, plan);
                  increment(tx, ids[1]);
                }));
    assertThat(owner.read(plan)).isEqualTo((byte) 201);
    assertThat(owner.read(ids[1])).isEqualTo((byte) 201);
  }

  @Test
  void aLoneWriterReservesNothingHoweverOftenItWrites() {
    for (int i = 0; i < 100; i++) {
      owner.increment(plan);
    }

    assertThat(scene.total("reservations")).isZero();
  }

  @Test
  void aCommitThatMustReserveIsToldOnlyOfWhatIsBeingRead() {
    long end = world.nowMicros() + 3 * SECONDS;
    User reader = connect();
    int[] begun = {0};
    // The reader's first attempt begins while the object is cold, so it loses if it is sent.
    List<Reply> replies =
        scene.repliesTo(
            Request.Commit.class, caller -> !caller.equals(reader.workstation) || begun[0] > 1);
    Supplier<Integer> reading = readUntil(reader, 50 * MILLIS, end, () -> begun[0]++);
    while (world.nowMicros() < end) {
      owner.call(
          db ->
              db.write(
                  tx -> {
                    increment(tx, plan);
                    increment(tx, ids[1]);
                    tx.create(new byte[1]);
                  }));
    }

    assertThat(replies).noneMatch(Reply.Conflict.class::isInstance);
    assertThat(reading.get()).isLessThanOrEqualTo(3);
    assertThat(
            replies.stream()
                .filter(Reply.MustReserve.class::isInstance)
                .flatMap(
                    reply -> Arrays.stream(((Reply.MustReserve) reply).held().toArray()).boxed()))
        .containsOnly(plan);
    assertThat(scene.total("commits_deferred")).isGreaterThan(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {950, 1400, 2500})
  void allWaitingChangesPassBetweenTwoGroupsOfReaders(int readerMillis) {
    long end = world.nowMicros() + 12L * readerMillis * MILLIS;
    List<Supplier<Integer>> readers =
        Stream.generate(this::connect)
            .limit(3)
            .map(user -> readUntil(user, readerMillis * MILLIS, end))
            .toList();
    List<Supplier<Long>> worstWaits = new ArrayList<>();
    for (User writer : Stream.generate(this::connect).limit(30).toList()) {
      worstWaits.add(
          writer.start(
              db -> {
                long worst = 0;
                for (long began; (began = world.nowMicros()) < end; ) {
                  db.write(tx -> increment(tx, plan));
                  worst = Math.max(worst, world.nowMicros() - began);
                  writer.workstation.sleep(300 * MILLIS);
                }
                return worst;
              }));
    }

    assertThat(worstWaits.stream().map(Supplier::get))
        .allMatch(micros -> micros < 2.5 * readerMillis * MILLIS);
    assertThat(readers.stream().map(Supplier::get)).allMatch(attempts -> attempts <= 3);
  }

  @Test
  void aWriterThatGivesUpCostsALongReaderFewAttempts() {
    long end = world.nowMicros() + 10 * SECONDS;
    User hasty = scene.connect(scene.leader(), Duration.ofMillis(300));
    Supplier<Integer> givenUp =
        hasty.start(
            db -> {
              int failures = 0;
              while (world.nowMicros() < end) {
                try {
                  db.write(tx -> increment(tx, plan));
                } catch (KeelsonException e) {
                  failures++;
                }
                hasty.workstation.sleep(20 * MILLIS);
              }
              return failures;
            });

    assertThat(readUntil(connect(), 600 * MILLIS, end).get()).isLessThanOrEqualTo(3);
    assertThat(givenUp.get()).isPositive();
  }

  /** Has an update that reads these objects lose on each group in turn, and counts its runs. */
  private int runsAfterLosing(long[] read, List<long[]> groups, long lossMicros) {
    User rival = connect();
    Arrays.stream(read).forEach(owner::read);
    Arrays.stream(read).forEach(rival::read);
    Iterator<long[]> losses = groups.iterator();
    int[] runs = {0};
    owner.call(
        db ->
            db.write(
                tx -> {
                  runs[0]++;
                  Arrays.stream(read).forEach(tx::get);
                  increment(tx, plan);
                  if (losses.hasNext()) {
                    overtakeOwner(rival, losses.next(), lossMicros);
                  }
                }));
    return runs[0];
  }

  /** Holds up all that the owner sends, until so long after the rival has changed the objects. */
  private void overtakeOwner(User rival, long[] changed, long micros) {
    Network network = scene.cluster.network();
    int site = owner.workstation.site();
    scene.cluster.machines().forEach(node -> network.cut(site, node.id(), Network.Cut.STALLS));
    var _ =
        rival.start(
            db -> {
              long number = db.write(tx -> Arrays.stream(changed).forEach(id -> increment(tx, id)));
              world.after(micros, network::mendAll);
              return number;
            });
  }

  /** Runs updates that read the plan for so long. The result is the most attempts that one took. */
  private Supplier<Integer> readUntil(User user, long computeMicros, long endMicros) {
    return readUntil(user, computeMicros, endMicros, () -> {});
  }

  private Supplier<Integer> readUntil(
      User user, long computeMicros, long endMicros, Runnable onAttempt) {
    return user.start(
        db -> {
          int most = 0;
          while (world.nowMicros() < endMicros) {
            int[] attempts = {0};
            db.write(
                tx -> {
                  attempts[0]++;
                  onAttempt.run();
                  tx.create(tx.get(plan));
                  user.workstation.sleep(computeMicros);
                });
            most = Math.max(most, attempts[0]);
          }
          return most;
        });
  }

  private User connect() {
    return scene.connect(world.pick(scene.cluster.machines()));
  }

  private static void increment(Transaction tx, long id) {
    tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)});
  }
}
