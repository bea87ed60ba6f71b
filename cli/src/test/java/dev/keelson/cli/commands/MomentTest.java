package dev.keelson.cli.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class MomentTest {
  private static final ZoneId OSLO = ZoneId.of("Europe/Oslo");

  @Test
  void theTimeOfALineInANodesLogIsUnderstood() {
    assertThat(Moment.timeOf("2025-10-26_02:30:01.250+01:00", OSLO))
        .isEqualTo("2025-10-26T01:30:01.250Z");
  }

  @Test
  void aLocalTimeThatComesTwiceNeedsItsOffset() {
    assertThatThrownBy(() -> Moment.timeOf("2025-10-26T02:30", OSLO))
        .hasMessageContaining("+02:00 or +01:00");
    assertThat(Moment.timeOf("2025-10-26T02:30+01:00", OSLO)).isEqualTo("2025-10-26T01:30:00Z");
    assertThat(Moment.timeOf("2025-10-26T04:30", OSLO)).isEqualTo("2025-10-26T03:30:00Z");
  }
}
