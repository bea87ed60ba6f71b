package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryPaceTest {
  private final EntryPace pace = new EntryPace();

  @Test
  void afterALullAFewEntriesWaitForNothing() {
    for (int entry = 0; entry < 4; entry++) {
      assertThat(pace.dueMicros()).isNotPositive();
      pace.onProposed(1, 1200, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1200, 1200", "80, 1200, 2000", "80, 3000, 3000"})
  void roundsFollowTheLeadersFsyncsAndFullOnesAreLonger(int answers, long sync, long round) {
    long now = 0;
    for (int entry = 0; entry < 200; entry++) {
      now = Math.max(now, pace.dueMicros());
      pace.onProposed(answers, sync, now);
    }

    assertThat(pace.dueMicros() - now).isEqualTo(round);
  }

  @Test
  void urgentEntriesPutOffTheNextByOneRoundAtMost() {
    for (int entry = 0; entry < 100; entry++) {
      pace.onProposed(1, 1200, 0);
    }

    assertThat(pace.dueMicros()).isEqualTo(1200);
  }
}
