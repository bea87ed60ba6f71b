package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeHotObjectTest {
  /**
   * Each exceeds some credit. Only on the smaller heap do the largest not all fit while waiting.
   */
  @ParameterizedTest
  @CsvSource({"140000, 12, 512, 0", "6000000, 3, 512, 2", "6000000, 3, 2048, 0"})
  void commitsThatWaitForAReservationKeepNoCreditFromOthers(
      int bytes, int writers, long heapMebibytes, int sentBack) {
    Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(heapMebibytes << 20));
    Scene.User other = scene.connect(scene.leader());
    long[] ids = other.create(2);
    List<Scene.User> users = Stream.generate(scene::connectAnywhere).limit(writers).toList();
    Probe reader = scene.open(scene.leader());
    Request reserve =
        new Request.Reserve(1, ObjectSet.of(ids[0]), ObjectSet.EMPTY, 900, 2000, List.of(), false);
    scene.ask(reader, reserve);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    List<Supplier<Long>> parked =
        users.stream()
            .map(user -> user.start(db -> db.write(tx -> tx.overwrite(ids[0], new byte[bytes]))))
            .toList();
    scene.world.run(100 * MILLIS);

    other.call(db -> db.write(tx -> tx.overwrite(ids[1], new byte[bytes])));

    assertThat(replies).filteredOn(Reply.MustWait.class::isInstance).hasSize(sentBack);
    assertThat(replies).as("answered while the reader holds").hasSize(sentBack + 1);
    assertThat(parked.stream().map(Supplier::get)).doesNotHaveDuplicates();
  }
}
