package dev.keelson.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeapTest {
  private static final class NumberedBackwards extends RuntimeException {}

  @Test
  @ExpectedToFail(
      value = "No leap is past any number of take-overs that nothing tells of",
      withExceptions = NumberedBackwards.class)
  void aRestoreGoesPastManyTakeOversThatNoFolderNotes() {
    long original = 0;
    for (int takeOvers = 0; takeOvers < 40; takeOvers++) {
      original = TakeOver.resumeAfter(original);
    }
    if (Leap.past(0, new Random(1)) <= original) {
      throw new NumberedBackwards();
    }
  }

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
