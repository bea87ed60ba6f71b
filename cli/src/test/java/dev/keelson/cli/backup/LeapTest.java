package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LeapTest {
  @Test
  void theNumbersLastForHundredsOfRestoresOfRestores() {
    Random random = new Random(1);
    long number = 0;
    for (int restores = 0; restores < 250; restores++) {
      long next = Leap.past(number, random);
      assertThat(next)
          .isBetween(number + Limits.COMMITS_SINCE_BACKUP, Limits.HIGHEST_SKIPPED_COMMIT);
      number = next;
    }
  }
}
