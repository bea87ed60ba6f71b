package dev.keelson.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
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
      assertThat(liveness.tick(true, true)).isNull();
    }
    assertThat(ticksUntilFailure()).isEqualTo(first);
  }

  private int ticksUntilFailure() {
    liveness.onConnecting();
    int ticks = 1;
    while (liveness.tick(true, true) == null) {
      ticks++;
    }
    return ticks;
  }
}
