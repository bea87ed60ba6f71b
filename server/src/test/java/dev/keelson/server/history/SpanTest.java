package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SpanTest {
  private static final int KEPT = 0;
  private static final int ARRIVED = 1;

  @Test
  void aShardThatArrivedLaterIsNotDatedFromTheSpansOpening() {
    Span first = closed(1, 1000, Map.of(CommitLog.SHARD, 15L, KEPT, 14L), 18);
    Span second = closed(2, 5000, Map.of(CommitLog.SHARD, 18L, KEPT, 18L, ARRIVED, 18L), 22);

    first.absorb(second);

    assertThat(first.stretch(KEPT).openedMillis()).isEqualTo(1000);
    assertThat(first.stretch(ARRIVED).from()).isEqualTo(18);
    assertThat(first.stretch(ARRIVED).openedMillis()).isGreaterThanOrEqualTo(5000);
  }

  private static Span closed(long name, long openedMillis, Map<Integer, Long> from, long through) {
    Span span = new Span(name, openedMillis);
    span.from.putAll(from);
    from.keySet().forEach(shard -> span.endBy(shard, through));
    span.close(openedMillis + 4000, 0);
    return span;
  }
}
