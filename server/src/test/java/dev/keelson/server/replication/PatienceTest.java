package dev.keelson.server.replication;

import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections end whatever a round trip or a step takes. */
class PatienceTest {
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
