package dev.keelson.server.gateway.read;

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
    missedBy(5, 80, 0);
    assertThat(trends.takeNews(listener, 0)).isEmpty();
    missedBy(40, 80, 0);
    assertThat(trends.takeNews(listener, 0)).containsExactly(PAGE);
    missedBy(40, 80, 0);
    assertThat(trends.takeNews(listener, 0)).isEmpty();
  }

  @Test
  void oneSessionAloneMakesNoTrend() {
    missedBy(1, 1, 0);
    missedBy(1, 1, 0);
    assertThat(trends.takeNews(listener, 0)).isEmpty();
  }

  @Test
  void oldMissesAndOldNewsAreForgotten() {
    trends.onMiss(TestSessions.unheard(9), PAGE, 2, 0);
    missedBy(1, 2, MINUTE);
    assertThat(trends.takeNews(listener, MINUTE)).isEmpty();
    missedBy(2, 2, MINUTE);
    assertThat(trends.takeNews(listener, 2 * MINUTE)).isEmpty();
  }

  private void missedBy(int missing, int sessions, long now) {
    IntStream.rangeClosed(1, missing)
        .forEach(number -> trends.onMiss(TestSessions.unheard(number), PAGE, sessions, now));
  }
}
