package dev.keelson.server.replication;

import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections end whatever a round trip or a step takes. */
class ElectionBackoffTest {
  private final RaftGroup group = RaftGroup.of(3);

  @ParameterizedTest
  @ValueSource(ints = {180, 700, 3000})
  void distantVotersElectALeaderThatLasts(int roundTripMillis) {
    group.nominate(ANY);
    group.delayMillis = roundTripMillis / 2;
    group.node(1).crash();
    group.runUntil(() -> establishedLeader() != 0);
    int leader = establishedLeader();
    long term = group.raft(leader).term();
    group.propose(leader, "a");
    group.run(20_000);

    assertThat(group.raft(leader).term()).isEqualTo(term);
    assertThat(group.text(5 - leader)).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 8000})
  void leaderLastsAlthoughEachBeginsWithALongStep(int stepMillis) {
    group.nominate(ANY);
    group.raft(1).abdicate();
    for (int terms = 0; terms < 12; terms++) {
      group.runUntil(() -> establishedLeader() != 0);
      int leader = establishedLeader();
      long term = group.raft(leader).term();
      group.node(leader).paused = true;
      for (int waited = 0; waited < stepMillis && lastTerm() == term; waited++) {
        group.run(1);
      }
      group.node(leader).paused = false;
      group.run(20);
      if (lastTerm() == term && group.raft(leader).isEstablishedLeader()) {
        return;
      }
    }
    throw new AssertionError("No leader outlasted its first step");
  }

  @Test
  void stepThatEveryNodeTakesDeposesNobody() {
    group.nominate(ANY);
    long term = lastTerm();
    group.run(1000);
    group.nodes().forEach(node -> node.paused = true);
    group.run(5000);
    group.nodes().forEach(node -> node.paused = false);
    group.run(1000);

    assertThat(lastTerm()).isEqualTo(term);
  }

  @Test
  void timeoutsAreShortAgainOnceATermHasLasted() {
    distantVotersElectALeaderThatLasts(3000);
    group.delayMillis = 0;
    group.node(1).start();
    group.run(5000);
    long term = lastTerm();
    group.node(establishedLeader()).crash();
    group.run(1000);

    assertThat(group.raft(establishedLeader()).term()).isGreaterThan(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 1000, 8000})
  void leaderLastsAlthoughItsFollowersBeginEachTermWithALongStep(int stepMillis) {
    group.nominate(ANY);
    group.raft(1).abdicate();
    for (int terms = 0; terms < 24; terms++) {
      group.runUntil(() -> establishedLeader() != 0);
      int leader = establishedLeader();
      group.nodes().forEach(node -> node.paused = node.id != leader);
      group.run(stepMillis);
      group.nodes().forEach(node -> node.paused = false);
      if (group.raft(leader).isEstablishedLeader()) {
        return;
      }
    }
    throw new AssertionError("No leader outlasted its followers' first step");
  }

  @Test
  void handoversDoNotLengthenTheTimeouts() {
    group.nominate(ANY);
    for (int terms = 0; terms < 10; terms++) {
      group.raft(establishedLeader()).handOver();
      group.run(2000);
    }
    assertSilentLeaderIsReplacedWithin(1000);
  }

  @Test
  void timeoutsAreShortAgainAfterSeveralBriefTermsThatWorked() {
    leaderLastsAlthoughEachBeginsWithALongStep(8000);
    for (int terms = 0; terms < 4; terms++) {
      group.raft(establishedLeader()).handOver();
      group.run(1000);
    }
    assertSilentLeaderIsReplacedWithin(1000);
  }

  @Test
  void timeoutsOutgrowRepeatedOutagesOnlyByALittle() {
    group.nominate(ANY);
    for (int outages = 0; outages < 10; outages++) {
      var cut = group.hold(_ -> true);
      group.run(2500);
      cut.discard();
      group.runUntil(() -> establishedLeader() != 0);
      group.run(500);
    }
    assertSilentLeaderIsReplacedWithin(8000);
  }

  @Test
  void aLeaderThatStandsAgainIsNotWaitedFor() {
    leaderLastsAlthoughEachBeginsWithALongStep(8000);
    int leader = establishedLeader();
    group.node(leader).crash();
    group.node(leader).start();
    group.run(2000);

    assertThat(establishedLeader()).isNotZero();
  }

  private void assertSilentLeaderIsReplacedWithin(long millis) {
    group.node(establishedLeader()).crash();
    group.run(millis);
    assertThat(establishedLeader()).isNotZero();
  }

  private IntStream running() {
    return IntStream.of(1, 2, 3).filter(node -> group.node(node).isUp());
  }

  private long lastTerm() {
    return running().mapToLong(node -> group.raft(node).term()).max().orElseThrow();
  }

  private int establishedLeader() {
    return running().filter(node -> group.raft(node).isEstablishedLeader()).findAny().orElse(0);
  }
}
