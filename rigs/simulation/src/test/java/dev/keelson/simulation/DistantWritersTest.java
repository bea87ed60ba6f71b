package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A hot object on five nodes whose round trip is 4 ms, on the simulation's clock. */
final class DistantWritersTest {
  private static final Conditions DISTANT = new Conditions(1600, 1200, 0, 0, 0, true);

  private final Scene scene = new Scene(5, 1 << 16, DISTANT, 32 << 20);
  private final World world = scene.world;
  private final List<User> planners = Stream.generate(scene::connectAnywhere).limit(4).toList();
  private final long plan = planners.getFirst().create(1)[0];

  @Test
  void writersThatAreNeverIdleMoveToTheLeader() {
    List<Supplier<Long>> changes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      changes.add(planners.get(i % planners.size()).startIncrement(plan));
      world.run(4 * MILLIS);
    }
    var _ = changes.get(80).get();

    assertThat(planners)
        .allMatch(
            planner ->
                scene.cluster.connections(planner.workstation.site()).stream()
                    .allMatch(connection -> connection.gateway().equals(scene.leader())));
    assertThat(changes.stream().map(Supplier::get)).doesNotHaveDuplicates();
    assertThat(planners.getFirst().read(plan)).isEqualTo(100);
  }

  @Test
  void aThousandReadersASecondAndThePlansWritersAllCommit() {
    List<User> engineers = Stream.generate(scene::connectAnywhere).limit(100).toList();
    List<Supplier<Long>> updates = new ArrayList<>();
    for (int millis = 0; millis < 2000; millis++) {
      if (millis % 20 == 0) {
        updates.add(world.pick(planners).startIncrement(plan));
      }
      updates.add(world.pick(engineers).start(db -> db.write(tx -> tx.create(tx.get(plan)))));
      world.run(MILLIS);
    }

    assertThat(updates.stream().map(Supplier::get)).doesNotHaveDuplicates();
    assertThat(planners.getFirst().read(plan)).isEqualTo(100);
  }
}
