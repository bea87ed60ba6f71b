package dev.keelson.bench.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JitterTest {
  @ParameterizedTest
  @CsvSource({"1, 500000", "2, 3000000", "3, 80000000"})
  void aRoundTripKeepsItsMedianAndHasAP99OfSixTimesThat(long seed, long median) {
    var random = new SplittableRandom(seed);
    var there = new Jitter(median, 0, random.split());
    var back = new Jitter(median, 0, random.split());

    long[] roundTrips =
        random
            .longs(200_000, 0, 3 * median * Jitter.PERIODS)
            .map(sent -> back.arrival(there.arrival(sent)) - sent)
            .sorted()
            .toArray();

    assertThat(roundTrips[100_000]).isCloseTo(median, withinPercentage(2));
    assertThat(roundTrips[198_000]).isCloseTo(6 * median, withinPercentage(4));
  }

  @Test
  void nothingOvertakesEvenWhereTheDelaysRepeat() {
    var jitter = new Jitter(1000, 0, new SplittableRandom(1));

    long[] arrivals =
        LongStream.range(0, 4L * Jitter.PERIODS).map(i -> jitter.arrival(i * 1000)).toArray();

    assertThat(arrivals).isSorted();
  }

  @Test
  void theSeedChoosesTheDelays() {
    assertThat(delays(1)).isEqualTo(delays(1)).isNotEqualTo(delays(2));
  }

  private static long[] delays(long seed) {
    var jitter = new Jitter(1000, 0, new SplittableRandom(seed));
    return LongStream.range(0, 100).map(i -> jitter.arrival(i * 1000)).toArray();
  }
}
