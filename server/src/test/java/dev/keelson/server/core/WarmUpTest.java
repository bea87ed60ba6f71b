package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void itElectsALeaderThatCommitsEnoughToBeCompiled() {
    assertThat(WarmUp.run()).isGreaterThan(2000);
  }
}
