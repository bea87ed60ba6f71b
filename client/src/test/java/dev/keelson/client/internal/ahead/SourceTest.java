package dev.keelson.client.internal.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.ahead.Source.Horizon;
import dev.keelson.client.internal.ahead.Source.Size;
import org.junit.jupiter.api.Test;

class SourceTest {
  private static final long MILLIS = 1_000_000;

  private final Distance distance = new Distance();

  @Test
  void whileAnswersQueueOnlyObjectsAreStillGuessedAtEvenOdds() {
    Source pages = halfRead(Size.PAGE, Horizon.SOON, 0);
    Source objects = halfRead(Size.OBJECTS, Horizon.SOON, 0);
    calls(100, MILLIS);
    assertThat(pages.canPay()).isTrue();

    calls(10, 50 * MILLIS);

    assertThat(pages.canPay()).isFalse();
    assertThat(objects.canPay()).isTrue();
  }

  @Test
  void aPageThatIsReadLateEarnsOnlyIfItsSourceIsPatient() {
    assertThat(halfRead(Size.PAGE, Horizon.SOON, 100).canPay()).isFalse();
    assertThat(halfRead(Size.PAGE, Horizon.EVER, 100).canPay()).isTrue();
  }

  private Source halfRead(Size size, Horizon horizon, int transactionsLater) {
    Source source = new Source(distance, size, horizon);
    for (int i = 0; i < 100; i++) {
      source.charge();
      source.charge();
      source.reward(transactionsLater);
    }
    return source;
  }

  private void calls(int count, long nanos) {
    for (int i = 0; i < count; i++) {
      distance.onRoundTrip(nanos);
    }
  }
}
