package dev.keelson.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ClientOptionsTest {
  @Test
  void aNameOverTheLimitIsRefusedAtOnce() {
    ClientOptions options = ClientOptions.of("127.0.0.1:7400");
    assertThat(options.withName("w".repeat(256)).name()).hasSize(256);
    assertThatThrownBy(() -> options.withName("w".repeat(257)))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("name");
  }
}
