package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private final Liveness liveness = new Liveness();

  @Test
  void growsWhileEveryGatewayIsSlow() {
    int first = ticksUntilFailure();
    assertThat(ticksUntilFailure()).isGreaterThan(first);
  }

  @Test
  void returnsAfterASecondOfPromptAnswers() {
    int first = ticksUntilFailure();
    liveness.onConnecting();
    for (long nanos = 0; nanos < 1_000_000_000; nanos += Liveness.TICK_NANOS) {
      liveness.onReply(new Reply.Committed(1));
      assertThat(liveness.tick(0, true)).isNull();
    }
    assertThat(ticksUntilFailure()).isEqualTo(first);
  }

  @Test
  void isGreatestWithAClustersOnlyNodeAndStillEnds() {
    assertThat(silentNanosAfterWelcome("a:1", "b:1")).isLessThanOrEqualTo(500_000_000);
    assertThat(silentNanosAfterWelcome("a:1")).isBetween(4_500_000_000L, 5_000_000_000L);
  }

  private long silentNanosAfterWelcome(String... gateways) {
    liveness.onConnecting();
    liveness.onReply(new Reply.Welcome(1, true, List.of(gateways), false));
    return silentTicks() * Liveness.TICK_NANOS;
  }

  private int ticksUntilFailure() {
    liveness.onConnecting();
    return silentTicks();
  }

  private int silentTicks() {
    int ticks = 1;
    while (liveness.tick(Liveness.TICK_NANOS, true) == null && !liveness.isWorthLeaving()) {
      ticks++;
    }
    return ticks;
  }
}
