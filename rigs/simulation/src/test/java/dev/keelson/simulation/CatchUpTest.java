package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node returns to a load that is more than its links carry. */
class CatchUpTest {
  private static final int VALUE_BYTES = 10_000;
  private static final int COMMITS_A_SECOND = 50;
  private static final String NO_ROOM = "Commits wait only for a majority, and leave it no room";

  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());
  private final Random random = new Random(1);
  private final Machine returning = scene.followers().getFirst();

  @Test
  @ExpectedToFail(value = NO_ROOM, withExceptions = AssertionError.class)
  void itCountsOnLinksForAThirdOfTheLoad() {
    assertItCountsWhileTheLoadLasts(35);
  }

  @Test
  @ExpectedToFail(value = NO_ROOM, withExceptions = AssertionError.class)
  void itCountsOnLinksForHalfTheLoad() {
    assertItCountsWhileTheLoadLasts(50);
  }

  @Test
  @ExpectedToFail(value = NO_ROOM, withExceptions = AssertionError.class)
  void itCountsWithinAMinute() {
    restartWithLinksOf(50);

    assertThat(countsWithin(60)).isTrue();
  }

  @Test
  void smallCommitsAreNotHeldToThePaceOfEarlierLargeOnes() {
    long[] counters = user.create(200);
    restartWithLinksOf(50);
    writeFor(20);

    long start = scene.world.nowMicros();
    Arrays.stream(counters).forEach(user::increment);

    assertThat(scene.world.nowMicros() - start).isLessThan(10 * SECONDS);
  }

  @Test
  void oneThatIsFarTooSlowHoldsNobodyUp() {
    restartWithLinksOf(10);
    writeFor(30);

    assertWritersAreFree();
  }

  @Test
  void aBurstIsCommittedOnceAndWritersAreFreeIfItDiesAgain() {
    long[] counters = user.create(40);
    restartWithLinksOf(50);
    writeFor(20);

    var increments = Arrays.stream(counters).mapToObj(user::startIncrement).toList();
    assertThat(increments.stream().map(Supplier::get)).doesNotHaveDuplicates();
    for (long id : counters) {
      assertThat(user.<byte[]>call(db -> db.read(tx -> tx.get(id)))).containsExactly(1);
    }

    returning.crash();
    assertWritersAreFree();
  }

  private void assertItCountsWhileTheLoadLasts(int linkPercent) {
    restartWithLinksOf(linkPercent);

    assertThat(countsWithin(240)).isTrue();
    assertWritersAreFree();
  }

  private void restartWithLinksOf(long percentOfLoad) {
    writeFor(2);
    returning.crash();
    writeFor(10);
    long bytesPerSecond = percentOfLoad * COMMITS_A_SECOND * VALUE_BYTES / 100;
    for (Machine peer : scene.cluster.running()) {
      scene.cluster.network().narrow(peer.id(), returning.id(), bytesPerSecond);
    }
    returning.start();
  }

  private boolean countsWithin(int seconds) {
    for (int i = 0; i < seconds; i++) {
      writeFor(1);
      var standing = returning.status().standing();
      if (!standing.rejoining() && standing.shardsBehind().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void assertWritersAreFree() {
    writeFor(3);
    assertThat(writeFor(1)).isEqualTo(COMMITS_A_SECOND);
  }

  private int writeFor(int seconds) {
    int commits = 0;
    for (long end = scene.world.nowMicros() + seconds * SECONDS;
        scene.world.nowMicros() < end;
        commits++) {
      long nextMicros = scene.world.nowMicros() + SECONDS / COMMITS_A_SECOND;
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      user.call(db -> db.update(tx -> tx.createApart(value)));
      scene.world.run(Math.max(0, nextMicros - scene.world.nowMicros()));
    }
    return commits;
  }
}
