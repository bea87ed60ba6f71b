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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A plan that is offered 50 changes a second, beside 200 updates of separate objects. */
final class PlanFallsBehindTest {
  private static final int NODES = 5;
  private static final int CHANGES = 500;
  private static final int UPDATES_A_CHANGE = 4;

  private static final class FellBehind extends RuntimeException {
    FellBehind(int made) {
      super("The plan got " + made + " of its " + CHANGES + " changes");
    }
  }

  private final Scene scene =
      new Scene(NODES, 1 << 16, new Conditions(200, 1000, 0, 0, 0, true), 32 << 20);
  private final World world = scene.world;
  private final List<User> planners = Stream.generate(scene::connectAnywhere).limit(8).toList();
  private final List<User> engineers = Stream.generate(scene::connectAnywhere).limit(40).toList();
  private final long[] parts = engineers.getFirst().create(engineers.size());
  private final long plan =
      planners.getFirst().call(db -> db.update(tx -> tx.createApart(new byte[4])));
  private int changesMade;
  private int updatesMade;

  @Test
  void thePlanKeepsUpOnQuickLinks() {
    checkThatThePlanKeepsUp(3 * MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "Its changes follow one another at two round trips and an fsync",
      withExceptions = FellBehind.class)
  void thePlanKeepsUpOnSlowLinksThatCarryAllOtherUpdates() {
    checkThatThePlanKeepsUp(16 * MILLIS);
  }

  private void checkThatThePlanKeepsUp(long roundTripMicros) {
    scene.cluster.network().addUnevenDelays(NODES, roundTripMicros);
    List<Supplier<Integer>> calls = new ArrayList<>();
    int updates = CHANGES * UPDATES_A_CHANGE;
    for (int i = 0; i < updates; i++) {
      if (i % UPDATES_A_CHANGE == 0) {
        calls.add(change(planners.get(i / UPDATES_A_CHANGE % planners.size())));
      }
      calls.add(update(i % engineers.size()));
      world.run(SECONDS / 50 / UPDATES_A_CHANGE);
    }
    int changesInTime = changesMade;

    assertThat(updatesMade).isGreaterThan(updates * 97 / 100);
    assertThat(calls.stream().map(Supplier::get).toList()).hasSize(CHANGES + updates);
    int stored = planners.getFirst().call(db -> db.read(view -> count(view.get(plan))));
    assertThat(stored).isEqualTo(CHANGES);
    if (changesInTime < CHANGES * 9 / 10) {
      throw new FellBehind(changesInTime);
    }
  }

  private Supplier<Integer> change(User planner) {
    return planner.start(
        db -> {
          db.write(
              tx -> tx.put(plan, ByteBuffer.allocate(4).putInt(count(tx.get(plan)) + 1).array()));
          return ++changesMade;
        });
  }

  private Supplier<Integer> update(int engineer) {
    long part = parts[engineer];
    return engineers
        .get(engineer)
        .start(
            db -> {
              db.write(tx -> tx.put(part, new byte[] {(byte) (tx.get(part)[0] + 1)}));
              return ++updatesMade;
            });
  }

  private static int count(byte[] plan) {
    return ByteBuffer.wrap(plan).getInt();
  }
}
