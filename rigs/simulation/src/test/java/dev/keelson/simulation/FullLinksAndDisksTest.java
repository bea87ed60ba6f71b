package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.OverloadedException;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Staged;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three times what a link or a disk carries is offered, by callers who give up after 4 s. */
class FullLinksAndDisksTest {
  private static final int OBJECTS = 200;

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 29));
  private final Network network = scene.cluster.network();
  private final List<Scene.User> users = new ArrayList<>();
  private long[] ids = {};
  private int next;
  private long convictedInFlood;

  /** How many calls a second the narrow place carries. */
  private int capacity = 10;

  // Of the calls that have ended since the last offer began.
  private int done;
  private int refused;
  private int unanswered;

  @ParameterizedTest
  @CsvSource({"40000, false", "40000, true", "200000, false"})
  void aWorkstationsLinkIsFullOfCommits(int bytes, boolean isOpen) {
    connect(1, 1);
    network.narrow(site(), gateway(0).id(), (long) capacity * bytes);

    checkFlood(isOpen ? openWrite(bytes) : write(bytes));
  }

  /** All that waited to begin used to pass in one gap of the link. */
  @Test
  void aFloodOfOpenTransactionsEndsInTimeOnAnySeed() {
    Scene.onSeeds(
        12, () -> new FullLinksAndDisksTest().aWorkstationsLinkIsFullOfCommits(40_000, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aWorkstationsLinkIsFullOfAnswers(int fetches) {
    connect(1, 40_000);
    network.narrow(gateway(0).id(), site(), capacity * 40_000L * fetches);

    checkFlood(
        (db, call) ->
            db.read(
                view ->
                    IntStream.range(0, fetches)
                        .map(i -> view.get(ids[(call * fetches + i) % OBJECTS]).length)
                        .sum()));
  }

  @ParameterizedTest
  @CsvSource({"40000, 40", "100000, 30", "200000, 15"})
  void theLinksBetweenNodesAreFull(int bytes, int perSecond) {
    capacity = perSecond;
    connect(12, 1);
    for (Machine from : scene.cluster.machines()) {
      for (Machine to : scene.cluster.machines()) {
        // A log carries every value on one link, and staging a third of them.
        network.narrow(from.id(), to.id(), capacity * bytes / (bytes < 64 << 10 ? 1 : 3));
      }
    }

    checkFlood(write(bytes));

    // A leader whose link alone is full of the log cannot be told from one with a slow link.
    assertThat(convictedInFlood).isLessThanOrEqualTo(bytes < 64 << 10 ? 1 : 0);
  }

  @Test
  void writesThatAMajorityTakesDoNotBuryTheFeedOfTheThirdNode() {
    connect(3, 1);
    Machine behind = scene.followers().getFirst();
    network.narrow(scene.leader().id(), behind.id(), 1_000_000);
    users.clear();
    users.add(scene.connect(scene.leader()));
    offer(30, 3, write(100_000));
    long[] lateBytes = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onHeard(int from, int to, PeerMessage message, long nowMicros) {
            if (to == behind.id() && message instanceof PeerMessage.Stage stage) {
              lateBytes[0] += stage.parts().stream().mapToLong(Staged::weight).sum();
            }
          }
        });
    scene.world.run(5 * SECONDS);

    assertThat(done).isEqualTo(next);
    assertThat(lateBytes[0]).as("queued for the narrow link").isLessThan(2_000_000);
  }

  @Test
  void aLeaderWhoseLinkAloneIsFullHandsOverAndNoCallFails() {
    connect(12, 1);
    scene.world.run(10 * SECONDS);
    Machine narrow = scene.leader();
    scene.followers().forEach(to -> network.narrow(narrow.id(), to.id(), capacity * 40_000L));

    offer(3 * capacity, 20, write(40_000));
    scene.await("end of the calls", () -> done + refused + unanswered == next);

    assertThat(done).isEqualTo(next);
    assertThat(scene.leader()).isNotEqualTo(narrow);
    assertThat(scene.total("handovers")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"40000, 40", "100000, 20", "200000, 10"})
  void theDisksAreFull(int bytes, int perSecond) {
    checkFloodOfDisks(bytes, perSecond);
  }

  /** Commits that waited for one node used to go all at once when it was passed over. */
  @Test
  void theDisksAreFullOfLargeWritesOnAnySeed() {
    Scene.onSeeds(24, () -> new FullLinksAndDisksTest().checkFloodOfDisks(200_000, 10));
  }

  static final class TooManyUnanswered extends RuntimeException {
    TooManyUnanswered(int unanswered, int refused) {
      super(unanswered + " were unavailable or in doubt, and " + refused + " refused");
    }
  }

  /** It begins at the one seed of the first 200 that failed. */
  @Test
  @ExpectedToFail(value = "Not traced", withExceptions = TooManyUnanswered.class)
  void aFloodOfLargeWritesMostlyGetsRefusalsOnRareSeedsToo() {
    Scene.onSeedsFrom(195, 1000, () -> new FullLinksAndDisksTest().checkFloodOfDisks(200_000, 10));
  }

  private void checkFloodOfDisks(int bytes, int perSecond) {
    capacity = perSecond;
    connect(12, 1);
    scene.cluster.machines().forEach(machine -> machine.narrowDisk((long) capacity * bytes));

    checkFlood(write(bytes));
  }

  private void checkFlood(BiConsumer<Database, Integer> call) {
    offer(3 * capacity, 2, call);
    convictedInFlood = -scene.total("times_slow");
    offer(3 * capacity, 10, call);
    offer(3 * capacity, 8, call);
    convictedInFlood += scene.total("times_slow");
    assertThat(done).as("served in the flood").isGreaterThan(8 * capacity / 3);
    if (unanswered >= refused / 2) {
      throw new TooManyUnanswered(unanswered, refused);
    }

    offer(capacity / 2, 10, call);
    offer(capacity / 2, 4, call);
    assertThat(refused + unanswered).as("failed after the flood").isZero();
    assertThat(done).isGreaterThan(3 * capacity / 2);
  }

  private void offer(int perSecond, int seconds, BiConsumer<Database, Integer> call) {
    done = 0;
    refused = 0;
    unanswered = 0;
    for (int i = 0; i < perSecond * seconds; i++) {
      int number = next++;
      var _ = users.get(number % users.size()).start(db -> count(() -> call.accept(db, number)));
      scene.world.run(SECONDS / perSecond);
    }
  }

  private int count(Runnable call) {
    try {
      call.run();
      return done++;
    } catch (OverloadedException e) {
      return refused++;
    } catch (KeelsonException e) {
      return unanswered++;
    }
  }

  private BiConsumer<Database, Integer> write(int bytes) {
    return (db, call) -> db.write(tx -> tx.overwrite(ids[call % OBJECTS], value(bytes, call)));
  }

  private BiConsumer<Database, Integer> openWrite(int bytes) {
    return (db, call) -> {
      try (OpenTransaction tx = db.begin()) {
        tx.overwrite(ids[call % OBJECTS], value(bytes, call));
        tx.commit();
      }
    };
  }

  private static byte[] value(int bytes, int call) {
    byte[] value = new byte[bytes];
    Arrays.fill(value, (byte) call);
    return value;
  }

  private void connect(int count, int objectBytes) {
    byte[] incompressible = new byte[objectBytes];
    new SplittableRandom(1).nextBytes(incompressible);
    ids =
        scene
            .connect(scene.leader())
            .call(
                db ->
                    db.update(
                        tx ->
                            IntStream.range(0, OBJECTS)
                                .mapToLong(_ -> tx.createApart(incompressible))
                                .toArray()));
    for (int i = 0; i < count; i++) {
      users.add(
          scene.connect(
              gateway(i),
              options -> options.withTimeout(Duration.ofSeconds(4)).withCacheBytes(1 << 18)));
    }
  }

  private Machine gateway(int user) {
    return scene.cluster.machines().get(user % 3);
  }

  private int site() {
    return users.getFirst().workstation.site();
  }
}
