package dev.keelson.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchingTest {
  private final Batching batching = new Batching();
  private long now = 1_000_000;

  @Test
  void threadThatWasIdleTakesALoneCommitWithoutWaiting() {
    for (int step = 0; step < 16; step++) {
      assertThat(batching.batches().dueMicros()).isLessThanOrEqualTo(now);
      batching.batches().begin(now);
    }
  }

  @Test
  void busyThreadLetsWorkGatherForLongerTheMoreItHas() {
    assertThat(steadyInterval(batching.batches(), 20)).isEqualTo(400);
    assertThat(steadyInterval(batching.batches(), 500)).isEqualTo(550);
  }

  @Test
  void batchesOfUpdatesGatherForTwiceAsLongAndTheLogKeepsItsBound() {
    batching.setStretched(true);
    assertThat(steadyInterval(batching.batches(), 20)).isEqualTo(800);
    assertThat(steadyInterval(batching.batches(), 500)).isEqualTo(1100);
    assertThat(steadyInterval(batching.syncs(), 500)).isEqualTo(3000);

    batching.setStretched(false);
    assertThat(steadyInterval(batching.batches(), 500)).isEqualTo(550);
  }

  @Test
  void logIsWrittenLessOftenAndItsIntervalGrowsFurther() {
    assertThat(steadyInterval(batching.syncs(), 20)).isEqualTo(1200);
    assertThat(steadyInterval(batching.syncs(), 500)).isEqualTo(3000);
  }

  @Test
  void urgentBatchesBeginSoonerButNoMoreOften() {
    Batching.Pace pace = batching.batches();
    long interval = steadyInterval(pace, 20);
    long start = now;
    for (int batch = 0; batch < 10; batch++) {
      now = Math.max(now, pace.earliestMicros());
      assertThat(now).isEqualTo(start + batch * interval);
      pace.begin(now);
    }
  }

  @Test
  void aForcedBatchIsDueAtOnceAndPutsOffTheNextByTwoIntervalsAtMost() {
    Batching.Pace syncs = batching.syncs();
    for (int i = 0; i < 100; i++) {
      syncs.force();
      assertThat(syncs.dueMicros()).isNegative();
      syncs.begin(0);
    }

    assertThat(syncs.dueMicros()).isEqualTo(2 * syncs.intervalMicros());
  }

  private long steadyInterval(Batching.Pace pace, long workMicros) {
    for (int batch = 0; batch < 500; batch++) {
      now = Math.max(now, pace.dueMicros());
      pace.begin(now);
      batching.onWorked(workMicros);
    }
    return pace.dueMicros() - now;
  }
}
