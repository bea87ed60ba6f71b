package dev.keelson.torture.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.torture.history.Event.NoGrowth;
import dev.keelson.torture.history.Event.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FullShardsTest {
  @Test
  void eachShardIsExcusedOnlyBetweenTheLooksThatFoundItRoomy() {
    List<NoGrowth> recorded = new ArrayList<>();
    FullShards shards = new FullShards(0, recorded::add);

    shards.onLook(new Span(10, 11), Set.of());
    shards.onLook(new Span(20, 21), Set.of(0, 1));
    shards.onLook(new Span(30, 31), Set.of(1));
    shards.onLook(new Span(40, 41), Set.of(1));
    shards.onLook(new Span(50, 51), Set.of(0, 1));
    shards.onLook(new Span(60, 61), Set.of());

    assertThat(recorded)
        .containsExactly(
            new NoGrowth(new Span(10, 31), 0),
            new NoGrowth(new Span(40, 61), 0),
            new NoGrowth(new Span(10, 61), 1));
  }
}
