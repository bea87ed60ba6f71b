package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads that are near or past what one resource can carry, on the simulation's clock. */
final class NearCapacityTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(64 << 20));
  private final World world = scene.world;

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void distantUpdatesThatConflictWithEachOtherDoNotQueueForSeconds() {
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    scene.cluster.moveAway(user.workstation, 240 * MILLIS);
    List<Supplier<Long>> updates = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      updates.add(user.startIncrement(id));
      world.run(125 * MILLIS);
    }
    long lastArrival = world.nowMicros();

    assertThat(updates.stream().map(Supplier::get)).doesNotHaveDuplicates();

    assertThat(world.nowMicros() - lastArrival).isLessThan(5 * SECONDS);
  }

  @Test
  void tooManyWritersOfOneObjectAreRefusedAndDoNotTimeOut() {
    List<User> users =
        Stream.generate(() -> scene.connect(scene.leader(), Duration.ofSeconds(5)))
            .limit(20)
            .toList();
    long id = users.getFirst().create(1)[0];
    List<Supplier<Long>> updates = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      User user = users.get(i % users.size());
      updates.add(
          user.start(
              db ->
                  db.write(
                      tx -> {
                        tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)});
                        user.workstation.sleep(40 * MILLIS);
                      })));
      world.run(15 * MILLIS);
    }

    assertThat(updates.stream().map(update -> catchThrowable(update::get)))
        .filteredOn(thrown -> thrown != null && !(thrown instanceof OverloadedException))
        .map(Throwable::toString)
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueuedUpdateIsRefusedOnlyWhileAQuorumAnswers(boolean losesQuorum) {
    List<User> patient = Stream.generate(() -> scene.connect(scene.leader())).limit(20).toList();
    User hasty = scene.connect(scene.leader(), Duration.ofSeconds(2));
    long id = hasty.create(1)[0];
    patient.forEach(user -> startSlowIncrement(user, id));
    world.run(100 * MILLIS);
    Supplier<Long> last = startSlowIncrement(hasty, id);
    world.run(2 * SECONDS);
    if (losesQuorum) {
      scene.followers().forEach(follower -> follower.program().freeze());
    }

    assertThat(catchThrowable(last::get))
        .isInstanceOf(losesQuorum ? UnavailableException.class : OverloadedException.class);
  }

  private static Supplier<Long> startSlowIncrement(User user, long id) {
    return user.start(
        db ->
            db.write(
                tx -> {
                  tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)});
                  user.workstation.sleep(500 * MILLIS);
                }));
  }
}
