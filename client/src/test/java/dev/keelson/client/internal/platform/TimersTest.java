package dev.keelson.client.internal.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.session.Liveness;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TimersTest {
  @Test
  void aTimerIsNeverEarlyAndAtMostAnEighthLate() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      long now = random.nextLong();
      long delay = random.nextLong(1L << random.nextInt(1, 50));
      assertThat(Timers.dueNanos(now, delay) - now).isBetween(delay, delay + delay / 8);
    }
  }

  @Test
  void theTicksOfManyClientsShareAFewWakeUps() {
    long tick = Liveness.TICK_NANOS;
    LongStream dues = LongStream.range(0, 2500).map(i -> Timers.dueNanos(i * tick / 2500, tick));
    assertThat(dues.distinct()).hasSizeLessThanOrEqualTo(16);
  }

  @Test
  void everyTaskRunsWhenDueEvenIfItsNeighbourThrows() throws InterruptedException {
    Timers timers = new Timers();
    CountDownLatch left = new CountDownLatch(1000);
    AtomicInteger early = new AtomicInteger();
    for (int i = 0; i < 1000; i++) {
      long due = System.nanoTime() + 20_000_000;
      boolean fails = i % 2 == 0;
      timers.schedule(
          20_000_000,
          () -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, _) -> {});
            early.addAndGet(System.nanoTime() - due < 0 ? 1 : 0);
            left.countDown();
            if (fails) {
              throw new IllegalStateException();
            }
          });
    }
    left.await();
    assertThat(early).hasValue(0);
  }

  @Test
  void aVirtualThreadsLongWaitEndsAtItsDeadline() throws Exception {
    Platform platform = new SocketPlatform(ClientOptions.of("localhost:1"));
    long deadline = platform.nanoTime() + 700_000_000;
    FutureTask<Boolean> raised = new FutureTask<>(() -> platform.newSignal().await(deadline));
    Thread.startVirtualThread(raised);
    assertThat(raised.get()).isFalse();
    assertThat(platform.nanoTime() - deadline).isNotNegative();
  }
}
