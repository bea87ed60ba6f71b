package dev.keelson.server.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CacheChecksTest {
  private static final class Check implements CacheChecks.Check {
    boolean hasBegun;
    boolean hasEnded;

    @Override
    public void begin() {
      hasBegun = true;
    }

    @Override
    public boolean hasEnded() {
      return hasEnded;
    }

    @Override
    public IntStream shards() {
      return IntStream.of(0);
    }

    @Override
    public IntStream awaitedShards() {
      return shards();
    }
  }

  private final ManualHost host = new ManualHost();
  private final CacheChecks checks = new CacheChecks(host.context(Tuning.forHeap(1 << 30)));
  private final List<Check> crowd = Stream.generate(Check::new).limit(20).toList();

  @Test
  void aCrowdStartsTwoAStepAndRunsEightAtOnce() {
    crowd.forEach(checks::offer);
    assertThat(Stream.generate(this::begunAfterAStep).limit(5)).containsExactly(2L, 4L, 6L, 8L, 8L);
    crowd.getFirst().hasEnded = true;
    assertThat(begunAfterAStep()).isEqualTo(9);
  }

  @Test
  void checksOfADeadShardGiveUpTheirPlaces() {
    crowd.forEach(checks::offer);
    assertThat(Stream.generate(this::begunAfterAStep).limit(5)).endsWith(8L, 8L);
    host.now += 250_000;
    assertThat(begunAfterAStep()).isEqualTo(10);
  }

  @Test
  void theQueueHasABound() {
    assertThat(Stream.generate(Check::new).limit(100_000).allMatch(checks::offer)).isFalse();
  }

  private long begunAfterAStep() {
    checks.step();
    return crowd.stream().filter(check -> check.hasBegun).count();
  }
}
