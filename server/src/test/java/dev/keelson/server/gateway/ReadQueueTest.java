package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final ManualHost host = new ManualHost();
  private final ReadQueue queue = new ReadQueue(host.context(Tuning.forHeap(1 << 26)));
  private final List<Session> started = new ArrayList<>();
  private final Session filler = TestSessions.unheard(1);
  private final Session worker = TestSessions.unheard(2);

  @Test
  void aMissDoesNotWaitForCachesBeingFilled() {
    offer(filler, 100, 16);
    offer(worker, 1, 1);
    assertThat(started).containsExactly(worker);
  }

  @Test
  void aTurnStartsOneLargeReadHoweverLateItComes() {
    offer(filler, 100, 16);
    host.now += 1_000_000;
    queue.step();
    queue.step();
    assertThat(started).hasSize(1);
  }

  @Test
  void checksGoFasterThanWholePages() {
    for (int i = 0; i < 100; i++) {
      queue.offer(filler, 16, 0, done -> start(filler, done));
    }
    run(10_000);
    assertThat(started).hasSize(100);
    offer(filler, 100, 16);
    run(10_000);
    assertThat(started).hasSizeLessThan(125);
  }

  @Test
  void smallPagesGoFasterThanFullOnes() {
    filler.bytesPerPage = 400;
    offer(filler, 100, 16);
    run(10_000);
    assertThat(started).hasSize(100);
  }

  @Test
  void aModestPrefetchPassesAFill() {
    offer(filler, 200, 16);
    run(10_000);
    started.clear();
    offer(worker, 3, 16);
    run(10_000);
    assertThat(started).startsWith(worker, worker, worker, filler);
  }

  @Test
  void modestReadsDoNotStarveAFill() {
    offer(filler, 200, 16);
    run(10_000);
    started.clear();
    for (int number = 10; number < 100; number++) {
      offer(TestSessions.unheard(number), 1, 16);
    }
    run(20_000);
    assertThat(Collections.frequency(started, filler)).isEqualTo(started.size() / 4).isPositive();
  }

  @Test
  void readsOfADeadShardLeaveTheWindow() {
    for (int i = 0; i < 16; i++) {
      queue.offer(filler, 16, 16, _ -> {});
    }
    run(20_000);
    offer(worker, 1, 16);
    run(100_000);
    assertThat(started).isEmpty();
    run(200_000);
    assertThat(started).containsExactly(worker);
  }

  @Test
  void aFullQueueStillTakesMissesAndEmptiesWhenItsSessionsClose() {
    List<Session> crowd = new ArrayList<>();
    do {
      crowd.add(TestSessions.unheard(crowd.size() + 10));
    } while (offer(crowd.getLast(), 200, 16));
    assertThat(offer(worker, 1, 1)).isTrue();
    crowd.forEach(session -> session.closed = true);
    run(1_000);
    assertThat(started).containsExactly(worker);
    assertThat(offer(filler, 200, 16)).isTrue();
  }

  private boolean offer(Session session, int reads, int pages) {
    boolean taken = true;
    for (int i = 0; i < reads; i++) {
      taken &= queue.offer(session, pages, pages, done -> start(session, done));
    }
    return taken;
  }

  private void start(Session session, Runnable done) {
    started.add(session);
    done.run();
  }

  private void run(long micros) {
    for (long end = host.now + micros; host.now < end; host.now += 100) {
      queue.step();
    }
  }
}
