package dev.keelson.server.gateway.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.TestSessions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrendsTest {
  private static final long PAGE = 77;
  private static final long MINUTE = 60_000_000;

  private final Trends trends = new Trends();
  private final Session listener = TestSessions.unheard(1000);

  @Test
  void aPageThatManyMissIsAnnouncedOnce() {
    missedBy(4, 80, 0);
    assertThat(trends.takeNews(listener, 0)).isNull();
    missedBy(40, 80, 0);
    assertThat(requireNonNull(trends.takeNews(listener, 0)).pages()).containsExactly(PAGE);
    missedBy(40, 80, 0);
    assertThat(trends.takeNews(listener, 0)).isNull();
  }

  @Test
  void theNewsSaysHowLongOneSessionWouldTakeToComeByThePage() {
    for (int i = 0; i < 3; i++) {
      trends.onMiss(TestSessions.unheard(i + 1), PAGE, 20, i * 500_000L);
    }
    assertThat(requireNonNull(trends.takeNews(listener, 1_000_000)).gapMillis())
        .containsExactly(20 * 500);
  }

  @Test
  void oneSessionAloneMakesNoTrend() {
    for (int i = 0; i < 10; i++) {
      missedBy(1, 1, 0);
    }
    assertThat(trends.takeNews(listener, 0)).isNull();
  }

  @Test
  void oldMissesAndOldNewsAreForgotten() {
    trends.onMiss(TestSessions.unheard(9), PAGE, 3, 0);
    missedBy(2, 3, MINUTE);
    assertThat(trends.takeNews(listener, MINUTE)).isNull();
    missedBy(3, 3, MINUTE);
    assertThat(trends.takeNews(listener, 2 * MINUTE)).isNull();
  }

  private void missedBy(int missing, int sessions, long now) {
    IntStream.rangeClosed(1, missing)
        .forEach(number -> trends.onMiss(TestSessions.unheard(number), PAGE, sessions, now));
  }
}
