package dev.keelson.server.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadCreditsTest {
  private static final int MB = 1 << 20;

  private final ManualHost host = new ManualHost();
  private final List<Reply> replies = new ArrayList<>();
  private final ReadCredits credits =
      new ReadCredits(host.context(Tuning.forHeap(1 << 30)), (_, _, reply) -> replies.add(reply));
  private final List<Session> started = new ArrayList<>();
  private final List<ReadCredits.Read> running = new ArrayList<>();
  private final Session filler = TestSessions.unheard(1);
  private final Session worker = TestSessions.unheard(2);

  @Test
  void aMissDoesNotWaitForCachesBeingFilled() {
    fill(30);
    started.clear();
    offer(worker, 1, 64 << 10);
    assertThat(started).containsExactly(worker);
  }

  @Test
  void aStepStartsOnlyAWindowOfBulkReads() {
    fill(30);
    assertThat(started).hasSize(8);
  }

  @Test
  void aModestPrefetchPassesFillsButDoesNotStopThem() {
    fill(30);
    finish(200);
    started.clear();
    offer(worker, 3, MB);
    finish(7);
    assertThat(started).hasSize(7);
    assertThat(Collections.frequency(started, worker)).isEqualTo(3);
  }

  @Test
  void aStreamOfModestReadsDoesNotStarveFills() {
    List<Session> fills = fill(30);
    finish(200);
    started.clear();
    for (int number = 100; number < 190; number++) {
      offer(TestSessions.unheard(number), 1, MB);
    }
    finish(80);
    assertThat(started.stream().filter(fills::contains)).hasSizeBetween(20, 40);
  }

  @Test
  void checksAndSingleObjectsNeedLessCreditThanWholePages() {
    assertThat(isBulk(new PageQuery(7, Ids.ALL_SLOTS, 0, true))).isTrue();
    assertThat(isBulk(new PageQuery(7, Ids.ALL_SLOTS, 5, true))).isFalse();
    assertThat(isBulk(new PageQuery(7, 1, 0, true))).isFalse();
  }

  @Test
  void readsOfADeadShardLeaveTheWindow() {
    offer(filler, 1, 12 * MB);
    offer(worker, 1, MB);
    host.now += 100_000;
    credits.step();
    assertThat(started).containsExactly(filler);
    host.now += 200_000;
    credits.step();
    assertThat(started).containsExactly(filler, worker);
  }

  @Test
  void readsThatOutliveTheirCreditDoNotPileUpBehindASlowSocket() {
    List<Credits.Claim> unsent = new ArrayList<>();
    Session slow = TestSessions.behindASlowSocket(3, unsent::add);
    offer(slow, 3, 16 * MB);
    for (int i = 0; i < 3; i++) {
      host.now += 300_000;
      credits.step();
    }
    assertThat(running.get(0).covers(16 * MB)).isTrue();
    running.get(0).answer(Reply.DONE);
    assertThat(running.get(1).covers(16 * MB)).isFalse();

    unsent.forEach(Credits.Claim::release);
    assertThat(running.get(2).covers(16 * MB)).isTrue();
  }

  @Test
  void theReadsOfClosedSessionsNeverStart() {
    List<Session> crowd = fill(30);
    crowd.forEach(session -> session.closed = true);
    started.clear();
    offer(worker, 1, 12 * MB);
    finish(8);
    assertThat(started).containsExactly(worker);
  }

  @Test
  void aSessionWithTooManyReadsWaitingIsRefusedOnlyItsBulkReads() {
    offer(filler, 300, MB);
    assertThat(replies).isNotEmpty().allMatch(Reply.Refused.class::isInstance);
    started.clear();
    offer(filler, 1, 64 << 10);
    assertThat(started).containsExactly(filler);

    while (!running.isEmpty()) {
      finish(1);
    }
    replies.clear();
    offer(filler, 200, MB);
    assertThat(replies).isEmpty();
  }

  @Test
  void anAnswerLargerThanItsCreditMustWaitForMore() {
    ReadCredits.Read read = credits.new Read(worker, 1);
    assertThat(read.limitBytes()).isEqualTo(Limits.BULK_BYTES);
    assertThat(read.covers(Limits.OBJECT_BYTES)).isFalse();
    read.startAgain(Limits.OBJECT_BYTES, () -> started.add(worker));
    credits.step();
    assertThat(started).hasSize(1);
    assertThat(read.covers(Limits.OBJECT_BYTES)).isTrue();
  }

  @Test
  void guessesAreTurnedAwayOnlyWhileAnotherSessionsReadWaits() {
    assertThat(credits.holdsUpOthersThan(worker)).isFalse();
    fill(30);
    assertThat(credits.holdsUpOthersThan(worker)).isTrue();
    finish(1500);
    assertThat(credits.holdsUpOthersThan(worker)).isFalse();
  }

  private static boolean isBulk(PageQuery ofSixteen) {
    return Limits.isBulk(ReadCredits.likelyBytes(Collections.nCopies(16, ofSixteen)));
  }

  private List<Session> fill(int sessions) {
    List<Session> crowd = new ArrayList<>();
    while (crowd.size() < sessions) {
      crowd.add(TestSessions.unheard(10 + crowd.size()));
      offer(crowd.getLast(), 50, MB);
    }
    return crowd;
  }

  private void offer(Session session, int reads, long bytes) {
    for (int i = 0; i < reads; i++) {
      ReadCredits.Read read = credits.new Read(session, i);
      read.start(
          bytes,
          () -> {
            started.add(session);
            running.add(read);
          });
    }
    credits.step();
  }

  private void finish(int reads) {
    for (int i = 0; i < reads; i++) {
      running.removeFirst().answer(Reply.DONE);
      credits.step();
    }
  }
}
