package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GapsTest {
  private final Gaps gaps = new Gaps();

  @Test
  void numbersBeforeBetweenAndAfterTheGapsAreWhole() {
    gaps.add(2, 5);
    gaps.add(3, 4);
    gaps.add(6, 6);
    gaps.add(7, 9);
    assertThat(LongStream.range(0, 11).filter(gaps::contains)).containsExactly(2L, 3L, 4L, 7L, 8L);
  }

  @Test
  void noGapIsForgottenPastTheBound() {
    LongStream.range(0, 1000).forEach(i -> gaps.add(2 * i, 2 * i + 1));
    assertThat(LongStream.range(0, 1000)).allMatch(i -> gaps.contains(2 * i));
    assertThat(gaps.contains(1997)).isFalse();
  }
}
