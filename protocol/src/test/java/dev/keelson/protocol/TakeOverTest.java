package dev.keelson.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeOverTest {
  /** The log has the lines 1 to 5, 100 to 102, and 200 onwards. */
  private static final List<TakeOver> TWO =
      List.of(new TakeOver(1, 5, 100, 0), new TakeOver(2, 102, 200, 0));

  @ParameterizedTest
  @CsvSource({"203,3,200", "203,4,102", "203,6,100", "203,8,4", "203,20,-8", "150,1,101", "4,2,2"})
  void countingBackSkipsTheLostNumbers(long from, long lines, long expected) {
    assertThat(TakeOver.countBack(from, lines, TWO)).isEqualTo(expected);
  }
}
