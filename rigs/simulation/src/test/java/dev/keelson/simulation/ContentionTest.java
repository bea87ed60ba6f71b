package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Transaction;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Abort spirals and silent holders, on the simulation's clock. */
class ContentionTest {
  private static final int NEVER = -1;

  private final Scene scene = new Scene();
  private final World world = scene.world;

  /** Each reader also reads its neighbour's part, so neighbours cannot share a round. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void hotWritersWaitForOneReaderAtMostAndReadersRunTwice(int planCount) {
    long computeMicros = 200 * MILLIS;
    List<User> users = IntStream.range(0, 48).mapToObj(this::connect).toList();
    long[] plans = users.getFirst().create(planCount);
    long[] parts = users.getFirst().create(41);
    List<Supplier<Integer>> attempts = new ArrayList<>();
    List<Supplier<Long>> waits = new ArrayList<>();
    for (int step = 0; step < 500; step++) {
      int first = world.random().nextInt(planCount);
      long[] pair = {plans[first], plans[(first + 1) % planCount]};
      int seat = world.random().nextInt(step % 2 == 0 ? 40 : 8);
      if (step % 2 == 0) {
        User reader = users.get(seat);
        int[] runs = {0};
        attempts.add(
            reader.start(
                db ->
                    db.update(
                        tx -> {
                          tx.getMany(pair[0], pair[1], parts[seat + 1]);
                          reader.workstation.sleep(computeMicros);
                          increment(tx, parts[seat]);
                          return ++runs[0];
                        })));
      } else {
        long began = world.nowMicros();
        waits.add(
            users
                .get(40 + seat)
                .start(
                    db -> {
                      db.write(
                          tx -> {
                            increment(tx, pair[0]);
                            increment(tx, pair[1]);
                          });
                      return world.nowMicros() - began;
                    }));
      }
      world.run(20 * MILLIS);
    }
    assertThat(attempts.stream().map(Supplier::get)).contains(2).allMatch(runs -> runs <= 2);
    // The first few do not know yet that the plans are hot.
    assertThat(waits.stream().map(Supplier::get).skip(50)).allMatch(w -> w < 2 * computeMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {NEVER, 0, 300, 600, 900})
  void aFrozenHolderDelaysAWriterUnderTwoSecondsAndCannotUseWhatItLost(int failOverMillis) {
    User writer = scene.connect(scene.followers().getLast());
    long[] ids = writer.create(2);
    User holder = scene.connect(scene.followers().getFirst());
    int[] runs = {0};
    Supplier<Long> copying = startCopying(holder, ids, 500 * MILLIS, runs);
    world.run(100 * MILLIS);
    writer.increment(ids[0]);
    scene.await("rerun", () -> runs[0] == 2);
    world.run(100 * MILLIS);
    holder.workstation.program().freeze();
    if (failOverMillis != NEVER) {
      world.after(failOverMillis * MILLIS, scene.leader()::crash);
    }
    long began = world.nowMicros();
    long written = writer.increment(ids[0]);
    // The reservation stands until most of its lease has run, or until its leader dies.
    long heldMillis = failOverMillis == NEVER ? 700 : Math.min(failOverMillis, 700);
    assertThat(world.nowMicros() - began).isBetween((heldMillis + 10) * MILLIS, 2 * SECONDS);
    holder.workstation.program().thaw();
    assertThat(copying.get()).isGreaterThan(written);
    assertThat(writer.read(ids[1])).isEqualTo(2);
  }

  @Test
  void aCommitOutwaitsALiveHolderForLongerThanItsGatewayWaitsForACommitResult() {
    User writer = connect(0);
    long[] ids = writer.create(2);
    User holder = connect(1);
    int[] runs = {0};
    Supplier<Long> copying = startCopying(holder, ids, 6 * SECONDS, runs);
    world.run(100 * MILLIS);
    writer.increment(ids[0]);
    scene.await("rerun", () -> runs[0] == 2);
    assertThat(writer.increment(ids[0])).isGreaterThan(copying.get());
    assertThat(runs[0]).isEqualTo(2);
    assertThat(writer.read(ids[0])).isEqualTo(2);
  }

  /** Starts a slow copy of the first counter to the second. */
  private static Supplier<Long> startCopying(User user, long[] ids, long micros, int[] runs) {
    return user.start(
        db ->
            db.write(
                tx -> {
                  runs[0]++;
                  tx.put(ids[1], tx.get(ids[0]));
                  user.workstation.sleep(micros);
                }));
  }

  private User connect(int seat) {
    return scene.connect(scene.cluster.machines().get(seat % 3));
  }

  private static void increment(Transaction tx, long id) {
    tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)});
  }
}
