package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Distance excuses one round trip a step, and no more. */
class BulkLoadTest {
  @ParameterizedTest
  @CsvSource({
    "0, 12, true",
    "0, 14, false",
    "55, 67, true",
    "55, 69, false",
    "240, 252, true",
    "240, 256, false"
  })
  void aLoadIsHeldToItsOwnRoundTrip(long distanceMillis, long stepMillis, boolean passes) {
    World world = new World(1, null);
    BulkLoad load = new BulkLoad(world, () -> distanceMillis * MILLIS);
    load.forgivePauses();
    load.startPacing();

    for (int step = 0; step < 1000; step++) {
      world.run(stepMillis * MILLIS);
      load.onStep();
    }

    assertThat(load.keepsPace()).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({
    "24000, 24, 12, true",
    "24000, 24, 14, false",
    "1000, 1, 12, false",
    "19200, 24, 12, false"
  })
  void aBatchIsHeldToThatPaceAndToOnePageForEachObject(
      int objects, int pages, long answerMillis, boolean passes) {
    World world = new World(1, null);
    BulkLoad load = new BulkLoad(world, () -> 0);
    load.forgivePauses();
    load.startPacing();
    load.onBatch(objects);

    for (int answer = 0; answer < 1000; answer++) {
      world.run(answerMillis * MILLIS);
      load.onFetched(pages);
    }

    assertThat(load.keepsPace()).isEqualTo(passes);
  }
}
