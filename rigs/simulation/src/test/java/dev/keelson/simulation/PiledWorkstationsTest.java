package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network.Cut;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All six nodes restart, and one of them answers the workstations before the others do. */
final class PiledWorkstationsTest {
  private static final int WORKSTATIONS = 100;
  private static final int SHARE = WORKSTATIONS / 5;

  private static final class StillPiledUp extends RuntimeException {
    StillPiledUp(List<Long> sessions) {
      super("The nodes have " + sessions + " sessions");
    }
  }

  private final Scene scene = new Scene(6, Conditions.CALM, Tuning.forHeap(1 << 30));

  @Test
  @ExpectedToFail(withExceptions = StillPiledUp.class)
  void workstationsThatSeldomWriteSpreadWithinAMinute() {
    scene.cluster.makeThreadsAlike();
    List<User> users = Stream.generate(scene::connectAnywhere).limit(WORKSTATIONS).toList();
    long[] ids = users.getFirst().create(WORKSTATIONS);
    Machine first = scene.followers().getFirst();

    scene.cluster.machines().forEach(Machine::crash);
    for (Machine later : scene.cluster.machines()) {
      if (!later.equals(first)) {
        users.forEach(
            u -> scene.cluster.network().cut(u.workstation.site(), later.id(), Cut.STALLS));
      }
    }
    scene.cluster.machines().forEach(Machine::start);
    writeOnceEach(users, ids);
    scene.cluster.network().mendAll();
    for (int round = 0; round < 3; round++) {
      scene.world.run(20 * SECONDS);
      writeOnceEach(users, ids);
    }

    List<Long> sessions =
        scene.cluster.machines().stream().map(m -> m.measure("sessions")).toList();
    assertThat(scene.total("sessions")).isGreaterThanOrEqualTo(WORKSTATIONS);
    if (sessions.stream().anyMatch(count -> count > 2 * SHARE)) {
      throw new StillPiledUp(sessions);
    }
  }

  private static void writeOnceEach(List<User> users, long[] ids) {
    List<Supplier<Long>> commits =
        users.stream().map(user -> user.startIncrement(ids[users.indexOf(user)])).toList();
    assertThat(commits.stream().map(Supplier::get)).doesNotHaveDuplicates();
  }
}
