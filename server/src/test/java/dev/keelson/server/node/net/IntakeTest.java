package dev.keelson.server.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.flow.Credits;
import org.junit.jupiter.api.Test;

class IntakeTest {
  @Test
  void aSmallHeapTakesOneLargeCommitAtATime() {
    Credits credits = Intake.creditsFor(512 << 20);
    Credits.Claim first = credits.newAccount().await(48 << 20, () -> {});
    Credits.Claim second = credits.newAccount().await(48 << 20, () -> {});
    credits.grant();
    assertThat(first.isHeld()).isTrue();
    assertThat(second.isHeld()).isFalse();

    first.release();
    credits.grant();
    assertThat(second.isHeld()).isTrue();
  }
}
