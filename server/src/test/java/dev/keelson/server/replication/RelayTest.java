package dev.keelson.server.replication;

import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Relay;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large cluster, learners pass the feed on to each other. */
class RelayTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 300})
  void theLeaderSendsAsManyCopiesHoweverManyLearn(int nodes) {
    RaftGroup group = RaftGroup.of(5, nodes - 5);
    group.propose(1, "a");

    assertThat(IntStream.rangeClosed(1, nodes)).allMatch(node -> group.text(node).equals("a"));
    // A voter is sent the entry, and then that it is committed.
    assertThat(group.sent(PeerMessage.ToLog.class, 1, ANY)).hasSize(2 * 4 + FeedRelay.GROUPS);
  }

  @Test
  void aSmallClusterIsSparedTheExtraHop() {
    RaftGroup group = RaftGroup.of(5, FeedRelay.GROUPS);
    group.propose(1, "a");

    assertThat(group.sent(Relay.class, ANY, ANY)).isEmpty();
  }

  @Test
  void aDeadRelaysGroupCatchesUpBeforeItIsTakenForSilent() {
    RaftGroup group = RaftGroup.of(5, 60);
    group.node(6).crash();
    group.propose(1, "a");
    assertThat(group.text(22)).isEmpty();
    group.run(250);

    assertThat(IntStream.of(22, 38, 54)).allMatch(node -> group.text(node).equals("a"));
    group.propose(1, "b");
    assertThat(group.text(54)).isEqualTo("ab");
    assertThat(group.sent(Relay.class, 22, 54)).isNotEmpty();
  }

  @Test
  void learnersThatAllAnswerLateAreSentNoMoreCopies() {
    RaftGroup group = RaftGroup.of(5, 95);
    var late = group.hold(sent -> sent.from() > 5 && sent.to() == 1);
    group.run(500);
    group.forgetSent();
    for (int entry = 0; entry < 6; entry++) {
      group.propose(1, "a");
      group.run(100);
    }
    late.release();
    group.run(100);

    assertThat(IntStream.rangeClosed(1, 100)).allMatch(node -> group.text(node).length() == 6);
    assertThat(
            IntStream.rangeClosed(6, 100)
                .boxed()
                .flatMap(node -> group.sent(Append.class, 1, node).stream()))
        .allMatch(append -> append.entries().isEmpty());
  }

  @Test
  void aLearnerThatItsRelayCannotReachIsCaughtUpByTheLeader() {
    RaftGroup group = RaftGroup.of(5, 60);
    var _ = group.hold(Relay.class, ANY, 22);
    group.propose(1, "a");
    group.run(400);

    assertThat(group.text(22)).isEqualTo("a");
  }

  @Test
  void aLearnerThatMissesARelayedEntryGetsItFromTheLeader() {
    RaftGroup group = RaftGroup.of(5, 60);
    var lost = group.hold(Relay.class, 6, 22);
    group.propose(1, "a");
    lost.discard();
    group.propose(1, "b");

    assertThat(group.text(22)).isEqualTo("ab");
  }
}
