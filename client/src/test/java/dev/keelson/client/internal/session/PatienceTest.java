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
      assertThat(liveness.tick(0, true, false)).isNull();
    }
    assertThat(ticksUntilFailure()).isEqualTo(first);
  }

  @Test
  void isGreatestWithAClustersOnlyNodeAndStillEnds() {
    welcome("a:1");
    assertThat(silentTicks() * Liveness.TICK_NANOS).isBetween(4_500_000_000L, 5_000_000_000L);
  }

  @Test
  void isLeastIfAnotherGatewayAnswers() {
    welcome("a:1", "b:1");
    for (long nanos = 0; nanos < 500_000_000; nanos += Liveness.TICK_NANOS) {
      assertThat(liveness.tick(Liveness.TICK_NANOS, true, false)).isNull();
    }
    assertThat(liveness.isWorthLeaving()).isTrue();
  }

  @Test
  void followsTheDelayOfSlowAnswers() {
    welcome("a:1", "b:1");
    liveness.onAnsweredAfter(16);
    for (int tick = 0; tick < 32; tick++) {
      assertThat(liveness.tick(Liveness.TICK_NANOS, true, false)).isNull();
      assertThat(liveness.isSuspect()).isFalse();
    }
  }

  @Test
  void returnsWhileOnlyPingsAreAnsweredPromptly() {
    welcome("a:1", "b:1");
    liveness.onAnsweredAfter(16);
    for (int tick = 0; tick < 100; tick++) {
      assertThat(liveness.tick(Liveness.TICK_NANOS, false, false)).isNull();
      if (liveness.wantsPing()) {
        liveness.onReply(Reply.Stamp.NONE);
      }
    }
    assertThat(silentTicks()).isLessThanOrEqualTo(6);
  }

  @Test
  void aQueueAtThisGatewayAloneDelaysNoSearchForAnother() {
    welcome("a:1", "b:1");

    assertThat(ticksUntilSuspectAfterAnswersIn(5, 10, 10)).isLessThan(12);
  }

  @Test
  void aSearchThatCameToNothingDelaysTheNextUntilARoundTripIsQuick() {
    welcome("a:1", "b:1");
    assertThat(ticksUntilSuspectAfterAnswersIn(5, 20)).isGreaterThan(40);

    liveness.onReply(Reply.Stamp.NONE);
    liveness.onRoundTrip(Liveness.TICK_NANOS);

    assertThat(ticksUntilSuspectAfterAnswersIn()).isLessThan(12);
  }

  /** Ends with a silence that is still under way. */
  private int ticksUntilSuspectAfterAnswersIn(int... delays) {
    for (int delay : delays) {
      for (int tick = 0; tick < delay; tick++) {
        var _ = liveness.tick(tick == 0 ? 0 : Liveness.TICK_NANOS, false, false);
      }
      liveness.onReply(Reply.Stamp.NONE);
    }
    int ticks = 0;
    for (; !liveness.isSuspect(); ticks++) {
      var _ = liveness.tick(Liveness.TICK_NANOS, false, false);
    }
    return ticks;
  }

  private void welcome(String... gateways) {
    liveness.onConnecting();
    liveness.onReply(new Reply.Welcome(1, true, List.of(gateways)));
  }

  private int ticksUntilFailure() {
    liveness.onConnecting();
    return silentTicks();
  }

  /** Until the gateway is left, with no other one to move to. */
  private int silentTicks() {
    int ticks = 1;
    while (liveness.tick(Liveness.TICK_NANOS, true, false) == null) {
      ticks++;
    }
    return ticks;
  }
}
