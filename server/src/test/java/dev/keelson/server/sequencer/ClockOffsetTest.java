package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which time some clocks agree on. */
class ClockOffsetTest {
  @Test
  void theAgreedTimeIsThatOfASearchOfEveryMillisecond() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 1000; round++) {
      int nodes = random.nextInt(1, 10);
      int needed = nodes / 2 + 1;
      List<ClockOffset> heard =
          Stream.generate(() -> 50 * random.nextLong(-30, 30))
              .limit(random.nextInt(nodes + 1))
              .map(least -> new ClockOffset(least, least + 50 * random.nextLong(3)))
              .toList();
      LongPredicate isAgreed =
          time ->
              heard.stream()
                      .filter(one -> one.leastMillis() - 500 <= time)
                      .filter(one -> time <= one.mostMillis() + 500)
                      .count()
                  >= needed;

      OptionalLong agreed = ClockOffset.agreedBy(needed, heard);

      assertThat(agreed.isPresent())
          .as("%s of %s", needed, heard)
          .isEqualTo(LongStream.rangeClosed(-2200, 2200).anyMatch(isAgreed));
      assertThat(agreed.stream().allMatch(isAgreed)).isTrue();
      assertThat(agreed.equals(OptionalLong.of(0))).isEqualTo(isAgreed.test(0));
    }
  }

  @Test
  void twoClocksAgreeWithinASecondAndNoFurther() {
    assertThat(ClockOffset.agreedBy(2, List.of(ClockOffset.NONE, new ClockOffset(1000, 1000))))
        .hasValue(500);
    assertThat(ClockOffset.agreedBy(2, List.of(ClockOffset.NONE, new ClockOffset(1001, 1001))))
        .isEmpty();
  }
}
