package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import dev.keelson.server.wire.PeerMessage.AskTime;
import dev.keelson.server.wire.PeerMessage.TellTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 leads, and the test answers for its peers. */
class ClusterClockTest {
  private static final long HOUR = 3_600_000;
  private static final long TICK_MILLIS = 10;

  private final ManualHost host = new ManualHost();
  private final List<AskTime> questions = new ArrayList<>();
  private final ClusterClock clock =
      new ClusterClock(
          new SequencerContext(
              host.context(Tuning.forHeap(1 << 26)),
              (_, message) -> questions.add((AskTime) message)));
  private List<Integer> nodes = List.of();

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 2", "4, 3", "5, 3", "6, 4"})
  void aTimeNeedsExactlyAMajorityOfAllClocks(int clocks, int majority) {
    lead(clocks);
    for (int peer = 2; peer <= majority; peer++) {
      assertThat(clock.millis()).isEmpty();
      assertThat(clock.isAwaited()).isTrue();
      answer(peer, 0);
    }
    assertThat(clock.millis()).hasValue(host.wallMillis());
    assertThat(clock.isAwaited()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "-1000, true", "1001, false", "-1001, false"})
  void clocksAgreeWithinASecond(long aheadMillis, boolean agree) {
    lead(2);
    answer(2, aheadMillis);
    assertThat(clock.millis().isPresent()).isEqualTo(agree);
    assertThat(clock.isAwaited()).isFalse();
  }

  @Test
  void theLeadersOwnClockIsOutvoted() {
    lead(3);
    answer(2, HOUR);
    answer(3, HOUR);
    assertThat(clock.millis()).hasValue(host.wallMillis() + HOUR);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 90, 980})
  void aBriefAgreementDoesNotEndTheWaitForAStraggler(long agreedMillis) {
    lead(3);
    answer(2, 0);
    pass(agreedMillis);

    answer(2, HOUR);
    assertThat(clock.millis()).isEmpty();
    assertThat(clock.isAwaited()).isTrue();

    answer(3, 0);
    assertThat(clock.millis()).hasValue(host.wallMillis());
  }

  @Test
  void clocksThatDisagreeAgainAndAgainBesideADeadNodeCostOnlyTheFirstSecond() {
    lead(3);
    for (int millis = 0; millis < 5000; millis += 200) {
      answer(2, 900);
      assertThat(clock.millis()).isPresent();
      answer(2, 1100);
      assertThat(clock.millis()).isEmpty();
      assertThat(clock.isAwaited()).isEqualTo(millis < 1000);
      pass(200);
    }
  }

  @Test
  void noTimeIsCarriedThroughASilenceAndTheWaitForOneEnds() {
    lead(3);
    answer(2, 0);
    pass(2000);
    assertThat(clock.millis()).isPresent();
    pass(TICK_MILLIS);
    assertThat(clock.millis()).isEmpty();

    pass(45_000 - TICK_MILLIS);
    assertThat(clock.isAwaited()).isTrue();
    pass(TICK_MILLIS);
    assertThat(clock.isAwaited()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aStepOfTheLeadersClockVoidsAllAnswersToEarlierQuestions(long stepMillis) {
    lead(3);
    answer(2, 0);
    AskTime earlier = questions.getLast();

    host.wallAheadMillis += stepMillis;
    clock.onAnswer(3, new TellTime(earlier.round(), earlier.askedMillis(), host.wallMillis()));
    assertThat(clock.millis()).isEmpty();
    assertThat(clock.isAwaited()).isTrue();

    answer(2, -stepMillis);
    answer(3, -stepMillis);
    assertThat(clock.millis()).hasValue(host.wallMillis() - stepMillis);
  }

  @Test
  void anAnswerThatWaitedOutAPauseConfirmsNothing() {
    lead(3);
    AskTime ask = questions.getLast();
    pass(10_000);
    clock.onAnswer(2, new TellTime(ask.round(), ask.askedMillis(), ask.askedMillis() + 5000));
    assertThat(clock.millis()).isEmpty();
  }

  @Test
  void anAddedNodeCountsAtOnceAndOneThatHasLeftNoLonger() {
    lead(3);
    answer(3, 0);
    lead(4);
    assertThat(clock.millis()).isEmpty();
    answer(4, 0);
    assertThat(clock.millis()).isPresent();

    lead(2);
    answer(3, 0);
    assertThat(clock.millis()).isEmpty();
  }

  private void lead(int count) {
    nodes = IntStream.rangeClosed(1, count).boxed().toList();
    clock.tick(nodes, nodes, true);
  }

  /** An answer that took no time, from a clock that is this far ahead of the leader's. */
  private void answer(int peer, long aheadMillis) {
    long now = host.wallMillis();
    clock.onAnswer(peer, new TellTime(questions.getLast().round(), now, now + aheadMillis));
    clock.tick(nodes, nodes, true);
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += TICK_MILLIS) {
      host.now += TICK_MILLIS * 1000;
      clock.tick(nodes, nodes, true);
    }
  }
}
