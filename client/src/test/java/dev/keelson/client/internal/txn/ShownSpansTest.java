package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.txn.ShownSpans.Span;
import java.util.BitSet;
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
      int first = random.nextInt(20_000);
      int last = first + random.nextInt(40);
      assertThat(spans.of(PART, new Span(1, first, last)))
          .isEqualTo(shown.get(first, last + 1).isEmpty() ? Long.MAX_VALUE : 9);
      assertThat(spans.of(PART, new Span(2, "a", "z"))).isEqualTo(Long.MAX_VALUE);
      spans.add(new Span(1, first, last), 9);
      shown.set(first, last + 1);
    }
  }

  @Test
  void whatIsForgottenStillCountsAsShown() {
    ShownSpans spans = new ShownSpans(4096);
    for (int key = 0; key < 1000; key++) {
      spans.add(new Span(1, key, key), 10 + key);
      assertThat(spans.bytes()).isLessThanOrEqualTo(4096);
      assertThat(spans.of(PART, new Span(1, 0, 0))).isEqualTo(10);
    }
  }
}
