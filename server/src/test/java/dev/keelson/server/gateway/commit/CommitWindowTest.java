package dev.keelson.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers that each send a commit once their last is answered and they have thought. */
class CommitWindowTest {
  private record Flight(CommitWindow.Place place, long endMicros) {}

  private final ManualHost host = new ManualHost();
  private final Random random = new Random(1);
  private final CommitWindow window = new CommitWindow(host.context(Tuning.forHeap(1 << 26)));
  private final PriorityQueue<Flight> flights =
      new PriorityQueue<>(Comparator.comparingLong(Flight::endMicros));
  private final List<Writer> answered = new ArrayList<>();
  private final List<Reply> news = new ArrayList<>();
  private int thinkMillis;
  private long commitNumber;

  @Test
  void aClusterThatAnswersInTimeIsNeverHeldBackHoweverTheLoadJumps() {
    thinkMillis = 40;
    addWriters(10);
    run(1000, _ -> 2_000);
    addWriters(3000);
    assertThat(run(4000, _ -> 35_000)).isGreaterThan(3000 * 50);
    assertThat(news).isEmpty();
  }

  @Test
  void writersThatAllHaveBacklogsAreToldToRefuseEvenIfCommitsAreNotVerySlow() {
    addWriters(160);
    thinkMillis = 70;
    run(1000, _ -> 6_000);
    thinkMillis = 0;
    run(2900, _ -> 25_000);
    assertThat(news).as("a fail-over's backlog has time to clear").isEmpty();
    run(600, _ -> 25_000);
    assertThat(news).isNotEmpty().allMatch(CommitWindowTest::refuses);

    thinkMillis = 70;
    run(500, _ -> 6_000);
    news.clear();
    run(1000, _ -> 6_000);
    assertThat(news).isEmpty();
  }

  @Test
  void nothingIsRefusedUntilTheClusterHasMadeUpForAPause() {
    addWriters(160);
    thinkMillis = 70;
    run(10_000, _ -> 6_000);
    thinkMillis = 0;
    run(1400, _ -> 1_500_000);

    run(4500, _ -> 55_000);
    assertThat(news).noneMatch(CommitWindowTest::refuses);
    run(8000, _ -> 55_000);
    assertThat(news).anyMatch(CommitWindowTest::refuses);
  }

  @Test
  void laggingThreadsAndSlowCommitsHoldNothingBackWhileWritersKeepUp() {
    thinkMillis = 70;
    addWriters(1000);
    run(1000, _ -> 10_000);
    for (int i = 0; i < 500; i++) {
      window.onLag(random.nextLong(12_000));
      run(10, _ -> 60_000);
    }
    assertThat(news).isEmpty();
  }

  @Test
  void aStallHoldsNothingBack() {
    addWriters(500);
    run(1000, _ -> 10_000);
    run(20, _ -> 800_000);
    run(3000, _ -> 10_000);
    assertThat(news).isEmpty();
  }

  @Test
  void aQueueIsDrainedAtFullRateAndOnlyALastingOneRefuses() {
    IntToLongFunction tenThousandASecond = count -> Math.max(10_000, 100L * count);
    addWriters(50);
    run(1000, tenThousandASecond);
    addWriters(950);
    run(2000, tenThousandASecond);
    assertThat(news).isNotEmpty().noneMatch(CommitWindowTest::refuses);

    assertThat(run(2000, tenThousandASecond)).isGreaterThan(19_000);
    assertThat(flights).hasSizeLessThan(400);
    assertThat(news).anyMatch(CommitWindowTest::refuses);
  }

  @Test
  void oneWriterWithManyThreadsIsSlowedButNeverRefused() {
    Writer writer = new RecordingWriter(news);
    for (int threads = 0; threads < 1000; threads++) {
      answered.add(writer);
      run(2, count -> Math.max(10_000, 100L * count));
    }
    run(5000, count -> Math.max(10_000, 100L * count));
    assertThat(news).isNotEmpty().noneMatch(CommitWindowTest::refuses);
  }

  @ParameterizedTest
  @ValueSource(ints = {42, 50, 80, 150, 400})
  void disksThatHaveBecomeSlowRefuseNothingAndAreSoonUsedFully(int millis) {
    thinkMillis = 70;
    addWriters(1000);
    run(1000, _ -> 10_000);
    run(4000, _ -> millis * 1000L);
    assertThat(news).noneMatch(CommitWindowTest::refuses);
    news.clear();
    assertThat(run(3000, _ -> millis * 1000L)).isGreaterThan(2_900_000 / (thinkMillis + millis));
    assertThat(news).isEmpty();
  }

  private static boolean refuses(Reply news) {
    return news instanceof Reply.Crowded crowded && crowded.refuses();
  }

  private void addWriters(int count) {
    for (int i = 0; i < count; i++) {
      answered.add(new RecordingWriter(news));
    }
  }

  /** Returns how many commits ended. Each takes a time that depends on how many are in flight. */
  private int run(int millis, IntToLongFunction micros) {
    int ended = 0;
    for (int i = 0; i < millis; i++) {
      List<Writer> thinking = new ArrayList<>();
      for (Writer writer : answered) {
        if (random.nextInt(1 + thinkMillis) > 0) {
          thinking.add(writer);
          continue;
        }
        long takes = (long) (micros.applyAsLong(flights.size()) * random.nextDouble(0.9, 1.1));
        flights.add(new Flight(window.enter(writer), host.now + takes));
      }
      answered.clear();
      answered.addAll(thinking);
      host.now += 1000;
      for (; flights.peek() instanceof Flight first && first.endMicros <= host.now; ended++) {
        flights.remove();
        commitNumber++;
        window.leave(first.place, true, () -> answered.add(first.place.writer()));
      }
      if (host.now % AgentContext.TICK_MICROS == 0) {
        window.tick(commitNumber);
      }
      window.step();
    }
    return ended;
  }
}
