package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two writers of the plan that each begin a change when the last has ended, among updates that read
 * it. The delays are uneven, and the clock is the simulation's.
 */
final class SerialWritersTest {
  private static final int NODES = 5;
  private static final int MEASURED_SECONDS = 8;

  private record Copy(long micros, int attempts) {}

  private final Scene scene =
      new Scene(NODES, 1 << 16, new Conditions(200, 1000, 0, 0, 0, true), 32 << 20);
  private final World world = scene.world;
  private final List<User> readers = Stream.generate(scene::connectAnywhere).limit(40).toList();
  private final long plan =
      readers.getFirst().call(db -> db.update(tx -> tx.createApart(new byte[4])));
  private final List<Supplier<Copy>> copies = new ArrayList<>();
  private int changes;
  private boolean hasEnded;

  @ParameterizedTest
  @ValueSource(longs = {0, 30})
  void theyMakeFiftyChangesASecondAndReadersStillGetThrough(long computeMillis) {
    scene.cluster.network().addUnevenDelays(NODES, 3 * MILLIS);
    List<Supplier<Integer>> writers = List.of(keepChanging(), keepChanging());
    offer(4, computeMillis);
    int changesBefore = changes;
    copies.clear();
    offer(MEASURED_SECONDS, computeMillis);
    int changesASecond = (changes - changesBefore) / MEASURED_SECONDS;
    hasEnded = true;

    assertThat(changesASecond).isGreaterThanOrEqualTo(50);
    List<Copy> done = copies.stream().map(Supplier::get).toList();
    assertThat(done).allMatch(copy -> copy.attempts <= 3 && copy.micros < 500 * MILLIS);
    assertThat(done.stream().filter(copy -> copy.attempts > 1).count())
        .isLessThan(done.size() / 20);
    int acknowledged = writers.stream().mapToInt(Supplier::get).sum();
    int stored = readers.getFirst().call(db -> db.read(view -> count(view.get(plan))));
    assertThat(stored).isEqualTo(acknowledged);
  }

  private Supplier<Integer> keepChanging() {
    return scene
        .connectAnywhere()
        .start(
            db -> {
              int own = 0;
              for (; !hasEnded; own++, changes++) {
                db.write(
                    tx ->
                        tx.put(
                            plan, ByteBuffer.allocate(4).putInt(count(tx.get(plan)) + 1).array()));
              }
              return own;
            });
  }

  private void offer(int seconds, long computeMillis) {
    for (long end = world.nowMicros() + seconds * SECONDS; world.nowMicros() < end; ) {
      User user = world.pick(readers);
      long began = world.nowMicros();
      int[] attempts = {0};
      copies.add(
          user.start(
              db -> {
                db.write(
                    tx -> {
                      attempts[0]++;
                      byte[] value = tx.get(plan);
                      user.workstation.sleep(computeMillis * MILLIS);
                      tx.create(value);
                    });
                return new Copy(world.nowMicros() - began, attempts[0]);
              }));
      world.run((long) (world.random().nextExponential() * SECONDS / 300));
    }
  }

  private static int count(byte[] plan) {
    return ByteBuffer.wrap(plan).getInt();
  }
}
