package dev.keelson.client.internal.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DistanceTest {
  private final Distance distance = new Distance();
  private final Random random = new Random(1);

  @Test
  void anUnevenLinkIsNoQueue() {
    assertThat(callsThatQueue(2000, 0)).isLessThan(40);
  }

  @Test
  void aQueueOnAnUnevenLinkIsSeenForAsLongAsItLasts() {
    callsThatQueue(500, 0);
    assertThat(callsThatQueue(200, 40)).isGreaterThan(190);
    assertThat(callsThatQueue(200, 0)).isLessThan(20);
  }

  /** Makes calls whose median is 7 ms and whose p99 is 42, after a wait. */
  private int callsThatQueue(int calls, int waitMillis) {
    int queueing = 0;
    for (int i = 0; i < calls; i++) {
      distance.onRoundTrip(
          (long) (1e6 * (waitMillis + 7 * Math.exp(0.77 * random.nextGaussian()))));
      queueing += distance.isQueueing() ? 1 : 0;
    }
    return queueing;
  }
}
