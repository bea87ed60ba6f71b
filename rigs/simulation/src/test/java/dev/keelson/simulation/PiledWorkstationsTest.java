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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All six nodes restart, and one of them answers the workstations before the others do. */
final class PiledWorkstationsTest {
  private final Scene scene = new Scene(6, Conditions.CALM, Tuning.forHeap(1 << 30));
  private List<User> users;
  private long[] ids;

  @Test
  void workstationsThatSeldomWriteSpreadWithinAMinute() {
    connect(100);

    pileOnto(scene.followers().getFirst());
    for (int round = 0; round < 3; round++) {
      scene.world.run(20 * SECONDS);
      writeOnceEach();
    }

    assertThatNoNodeHasTwiceItsShare("sessions");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void aPileIsGoneFiveSecondsAfterTheOtherNodesCanBeReached(int first) {
    connect(300);

    pileOnto(scene.cluster.machine(first));
    scene.world.run(5 * SECONDS);

    assertThatNoNodeHasTwiceItsShare("sessions");
    writeOnceEach();
  }

  @Test
  void theQueueAtTheNodeThatListensFirstIsSharedBeforeItsSessionsOpen() {
    connect(300);
    Machine first = scene.followers().getFirst();
    scene.cluster.machines().forEach(Machine::crash);
    first.start();
    scene.world.run(2 * SECONDS);

    scene.cluster.machines().stream().filter(node -> !node.isUp()).forEach(Machine::start);
    writeOnceEach();
    scene.world.run(SECONDS);

    assertThatNoNodeHasTwiceItsShare("sessions_opened");
  }

  private void connect(int workstations) {
    scene.cluster.makeThreadsAlike();
    users = Stream.generate(scene::connectAnywhere).limit(workstations).toList();
    ids = users.getFirst().create(workstations);
  }

  private void pileOnto(Machine first) {
    scene.cluster.machines().forEach(Machine::crash);
    for (Machine later : scene.cluster.machines()) {
      if (!later.equals(first)) {
        users.forEach(
            u -> scene.cluster.network().cut(u.workstation.site(), later.id(), Cut.STALLS));
      }
    }
    scene.cluster.machines().forEach(Machine::start);
    writeOnceEach();
    scene.cluster.network().mendAll();
  }

  private void assertThatNoNodeHasTwiceItsShare(String measure) {
    assertThat(scene.total(measure)).isGreaterThanOrEqualTo(users.size());
    assertThat(scene.cluster.machines().stream().map(node -> node.measure(measure)))
        .allMatch(count -> count <= 2 * users.size() / 5);
  }

  private void writeOnceEach() {
    List<Supplier<Long>> commits =
        users.stream().map(user -> user.startIncrement(ids[users.indexOf(user)])).toList();
    assertThat(commits.stream().map(Supplier::get)).doesNotHaveDuplicates();
  }
}
