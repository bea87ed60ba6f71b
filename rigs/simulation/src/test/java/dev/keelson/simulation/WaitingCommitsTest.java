package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What waits for a reservation does not hold the room that its holder needs. */
class WaitingCommitsTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(96 << 20));
  private final Scene.User other = scene.connect(scene.leader());
  private final long[] ids = other.create(2);
  private final long busy = ids[0];

  @ParameterizedTest
  @CsvSource({"7000000, 1", "1000000, 8", "120000, 60"})
  void commitsThatWouldFillTheNodesLeaveRoomForOthersAndCommitLater(int bytes, int writers) {
    List<Scene.User> users = Stream.generate(scene::connectAnywhere).limit(writers).toList();
    Probe reader = hold(1);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    List<Supplier<Long>> waiting = users.stream().map(user -> startSave(user, bytes)).toList();
    scene.world.run(500 * MILLIS);

    other.call(db -> db.write(tx -> tx.overwrite(ids[1], new byte[1_000_000])));

    assertThat(replies).filteredOn(Reply.Committed.class::isInstance).hasSize(1);
    reader.send(new Request.Release(1), _ -> {});
    assertThat(waiting.stream().map(Supplier::get)).doesNotHaveDuplicates();
    assertThat(replies).as("none is sent a third time").hasSizeLessThanOrEqualTo(1 + 2 * writers);
  }

  @Test
  void aCommitThatOutlastsItsTurnOnASlowLinkIsNotSentBackAgain() {
    Scene.User writer = scene.connect(scene.leader(), Duration.ofMinutes(2));
    scene.cluster.network().narrow(writer.workstation.site(), scene.leader().id(), 120_000);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    Probe first = hold(1);
    Supplier<Long> save = startSave(writer, 2_000_000);
    for (long id = 2; id < 200 && replies.size() < 2; id++) {
      first.send(read(id), _ -> {});
      scene.world.run(400 * MILLIS);
    }

    assertThat(save.get()).isPositive();
    assertThat(replies).hasExactlyElementsOfTypes(Reply.MustWait.class, Reply.Committed.class);
  }

  @Test
  void aCommitWhosePlaceIsLostWithTheLeaderStillCommits() {
    Scene.User writer = scene.connect(scene.followers().getFirst());
    hold(1);
    Supplier<Long> save = startSave(writer, 2_000_000);
    scene.await("place", () -> scene.total("commits_sent_back") == 1);
    scene.world.run(SECONDS / 10);

    scene.leader().crash();

    assertThat(save.get()).isPositive();
  }

  @Test
  void aFollowerWithASmallerHeapBoundsWhatWaits() {
    Machine small = scene.followers().getFirst();
    small.crash();
    small.setTuning(Tuning.forHeap(24 << 20));
    small.start();
    scene.await("return", () -> small.status().waiting().isEmpty());
    scene.world.run(SECONDS);
    List<Scene.User> users = Stream.generate(() -> scene.connect(small)).limit(10).toList();
    Probe reader = hold(1);
    List<Supplier<Long>> waiting = users.stream().map(user -> startSave(user, 120_000)).toList();
    scene.world.run(500 * MILLIS);

    assertThat(small.measure("commits_in_flight")).isBetween(1L, 3L);
    reader.send(new Request.Release(1), _ -> {});
    assertThat(waiting.stream().map(Supplier::get)).doesNotHaveDuplicates();
  }

  /** In a transaction that cannot run again. */
  private Supplier<Long> startSave(Scene.User user, int bytes) {
    return user.start(
        db -> {
          try (OpenTransaction tx = db.begin()) {
            tx.overwrite(busy, new byte[bytes]);
            return tx.commit();
          }
        });
  }

  private Probe hold(long reservation) {
    Probe reader = scene.open(scene.leader());
    scene.ask(reader, read(reservation));
    return reader;
  }

  private Request read(long reservation) {
    return new Request.Reserve(
        reservation, ObjectSet.of(busy), ObjectSet.EMPTY, 900, 5000, List.of(), false);
  }
}
