package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that lack writes for which their disks have no room. */
class FailedReplicasTest {
  private static final int VALUE_BYTES = 50_000;

  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());
  private final Machine first = scene.followers().getFirst();
  private final Machine second = scene.followers().getLast();

  @BeforeEach
  void failWhenFull() {
    first.failWhenFull();
    second.failWhenFull();
  }

  @Test
  void twoFullReplicasThatLackDifferentWritesBothReachTheDeletions() {
    long one = create();
    long other = create();
    long kept = create();
    scene.world.run(3 * SECONDS);
    first.setCapacity(VALUE_BYTES / 2);
    long missedByFirst = create();
    scene.world.run(3 * SECONDS);

    second.crash();
    second.setCapacity(VALUE_BYTES * 3 / 2);
    delete(one);
    second.start();
    delete(other);
    scene.await("the deletions", () -> second.disk().liveBytes() < 3 * VALUE_BYTES);
    assertThat(first.isOverCapacity()).isTrue();

    delete(kept);
    delete(missedByFirst);

    scene.await(
        "recovery",
        () ->
            scene.cluster.machines().stream()
                .allMatch(machine -> machine.status().waiting().isEmpty()));
    assertThat(second.disk().liveBytes()).isLessThan(VALUE_BYTES);
  }

  @Test
  void aFullReplicaFetchesNothingThatItRefusedAndSaysWhatItWaitsFor() {
    create();
    scene.world.run(3 * SECONDS);
    long held = first.disk().liveBytes();
    first.setCapacity(held - 1);
    create();
    scene.world.run(10 * SECONDS);

    assertThat(first.disk().liveBytes()).isEqualTo(held);
    assertThat(first.status().waiting()).anyMatch(line -> line.contains("waits for disk space"));

    first.setCapacity(Long.MAX_VALUE);
    scene.await("recovery", () -> first.status().waiting().isEmpty());
    assertThat(first.disk().liveBytes()).isEqualTo(held + VALUE_BYTES);
  }

  @Test
  void aFullReplicaReachesTheDeletionsThoughAPeerDiesBeforeItHasSavedWhatThatLacks() {
    long one = create();
    long other = create();
    scene.world.run(3 * SECONDS);
    first.setCapacity(VALUE_BYTES * 3 / 2);
    long missed = create();
    second.crash();
    scene.world.run(3 * SECONDS);

    delete(one);
    delete(other);
    delete(missed);

    scene.await("room", () -> !first.isOverCapacity());
    create();
  }

  /** The deletions also overwrite, and for a while the failed replica is needed for a majority. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFailedReplicaShowsNothingStaleAndKeepsWhatItCountedFor(int seed) {
    Random random = new Random(seed);
    Machine third = scene.leader();
    long[] counters = user.create(4);
    int[] counts = new int[counters.length];
    List<Long> fillers = new ArrayList<>(Stream.generate(this::create).limit(12).toList());
    user.call(db -> db.history().keep("before"));
    scene.world.run(3 * SECONDS);
    first.growReserve(20 * VALUE_BYTES);
    first.setCapacity(1);
    fillers.add(create());

    for (long filler : fillers) {
      if (filler == fillers.get(6)) {
        scene.world.run(5 * SECONDS); // A restarted node needs both others before it votes.
        assertThat(first.status().waiting()).anyMatch(line -> line.contains("for disk space"));
        second.crash();
      } else if (scene.cluster.running().contains(second) && random.nextInt(3) == 0) {
        Machine restarted = random.nextBoolean() ? first : third;
        restarted.crash();
        restarted.start();
      }
      scene.world.run(random.nextLong(2 * SECONDS));
      int i = random.nextInt(counters.length);
      byte[] next = {(byte) ++counts[i]};
      scene
          .connect(random.nextBoolean() ? first : third)
          .call(
              db ->
                  db.write(
                      tx -> {
                        tx.delete(filler);
                        tx.put(counters[i], next);
                      }));
      assertCounts(first, counters, counts);
    }

    // Only the failed replica has the last commits now.
    third.crash();
    second.start();
    second.vouch();
    first.setCapacity(Long.MAX_VALUE);
    assertCounts(second, counters, counts);
    assertCounts(first, counters, counts);
    third.start();
    for (long id : counters) {
      byte[] before =
          scene
              .connect(first)
              .call(
                  db -> {
                    try (Snapshot past = db.history().asOf("before")) {
                      return past.get(id);
                    }
                  });
      assertThat(before).containsExactly(0);
    }
  }

  private void assertCounts(Machine gateway, long[] counters, int[] counts) {
    User reader = scene.connect(gateway);
    assertThat(LongStream.of(counters).mapToInt(reader::read).toArray()).isEqualTo(counts);
  }

  private long create() {
    return user.call(db -> db.update(tx -> tx.create(new byte[VALUE_BYTES])));
  }

  private void delete(long id) {
    user.call(db -> db.write(tx -> tx.delete(id)));
  }
}
