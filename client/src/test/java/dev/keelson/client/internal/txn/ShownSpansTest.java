package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.txn.ShownSpans.Span;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShownSpansTest {
  private static final long PART = 77;

  @Test
  void aPartCountsAsShownExactlyIfOneOfItsKeysWas() {
    Random random = new Random(5);
    ShownSpans spans = new ShownSpans();
    BitSet shown = new BitSet();
    for (int round = 0; round < 2000; round++) {
      int from = random.nextInt(20_000);
      int to = from + 1 + random.nextInt(40);
      assertThat(spans.numberOf(PART, new Span(1, from, to)))
          .isEqualTo(shown.get(from, to).isEmpty() ? OptionalLong.empty() : OptionalLong.of(9));
      assertThat(spans.numberOf(PART, new Span(2, null, "z"))).isEmpty();
      spans.add(new Span(1, from, to), 9);
      shown.set(from, to);
    }
  }

  @Test
  void whatIsForgottenStillCountsAsShown() {
    ShownSpans spans = new ShownSpans(4096);
    for (int key = 0; key < 1000; key++) {
      spans.add(new Span(1, key, key + 1), 10 + key);
      assertThat(spans.bytes()).isLessThanOrEqualTo(4096);
      assertThat(spans.numberOf(PART, new Span(1, 0, 1))).hasValue(10);
    }
  }
}
