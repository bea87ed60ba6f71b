package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CommitLimitTest {
  private final CommitLimit limit = new CommitLimit();
  private long now;

  @Test
  void fallsWhileEveryCommitIsSlowAndRisesAgain() {
    int quiet = limit.get();
    runForSeconds(1, 400_000);
    assertThat(limit.get()).isPositive().isLessThan(quiet / 2);
    runForSeconds(2, 5_000);
    assertThat(limit.get()).isGreaterThanOrEqualTo(quiet);
  }

  @Test
  void makesRoomBesideCommitsThatOthersOvertake() {
    runForSeconds(3, 2_000_000, 5_000);
    assertThat(limit.get()).isEqualTo(CommitLimit.MOST);
  }

  /** With the gateway full throughout. */
  private void runForSeconds(int seconds, long... latenciesMicros) {
    for (long end = now + seconds * 1_000_000L; now < end; now += 10_000) {
      Arrays.stream(latenciesMicros).forEach(limit::onCommitted);
      limit.tick(now, limit.get());
    }
  }
}
