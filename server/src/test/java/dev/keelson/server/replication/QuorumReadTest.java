package dev.keelson.server.replication;

import static dev.keelson.server.replication.RaftGroup.IDENTITY;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.PeerMessage.Present;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A quorum read sees every entry that was committed before it began, or does not end. */
class QuorumReadTest {
  private RaftGroup group = RaftGroup.of(3);

  @Test
  void laggingFollowerWaitsUntilItHasAppliedTheLeadersCommits() {
    var entries = group.hold(Append.class, 1, 3);
    group.propose(1, "a");
    var read = group.read(3);
    assertThat(read).isNotDone();

    entries.release();
    assertThat(read).isCompletedWithValue("a");
  }

  @Test
  void formerLeaderReadsThroughItsSuccessor() {
    group.raft(1).abdicate();
    group.elect(2);
    group.propose(2, "a");
    assertThat(group.read(1)).isCompletedWithValue("a");
  }

  @Test
  void aLateVoterIsReplacedWithinMilliseconds() {
    group = RaftGroup.of(5);
    assertThat(group.read(5)).isDone();
    group.forgetSent();
    assertThat(group.read(5)).isDone();
    int usual = group.sent(PeerMessage.AskPresent.class, 5, 2).isEmpty() ? 3 : 2;
    var late = group.hold(PeerMessage.Present.class, usual, 5);
    var read = group.read(5);
    assertThat(read).isNotDone();
    group.run(4);

    assertThat(read).isDone();
    assertThat(group.read(5)).isDone();
    assertThat(late.held()).hasSize(2);
  }

  @Test
  void slowRoundsInASmallClusterStillBeginAMillisecondApart() {
    for (int round = 0; round < 40; round++) {
      var answers = group.hold(Present.class, ANY, 3);
      var read = group.read(3);
      group.run(8);
      answers.release();
      assertThat(read).isDone();
    }
    group.hold(Present.class, ANY, 3);
    assertThat(group.read(3)).isNotDone();
    long first = group.sent(AskPresent.class, 3, 1).getLast().round();

    assertThat(group.read(3)).isNotDone();
    assertThat(group.sent(AskPresent.class, 3, 1).getLast().round()).isEqualTo(first + 1);
  }

  @Test
  void readNeedsNoDisk() {
    group.propose(1, "a");
    group.nodes().forEach(node -> node.logStalled = true);
    assertThat(group.read(3)).isCompletedWithValue("a");
  }

  @Test
  void deposedLeaderCannotReadAlone() {
    deposeUnawares();
    var read = group.read(1);
    group.run(50);
    assertThat(read).isNotDone();
  }

  @Test
  void voterInALaterTermDoesNotConfirmTheOldLeader() {
    deposeUnawares();
    var read = group.read(1);
    long round = group.sent(AskPresent.class, 1, 3).getLast().round();
    group.deliver(3, 1, new Present(IDENTITY, round, group.raft(3).term(), true, 0, List.of(), 0));

    assertThat(read).isNotDone();
  }

  @Test
  void halfOfTheVotersIsNoMajority() {
    group = RaftGroup.of(4);
    group.isolate(3);
    group.isolate(4);
    assertThat(group.read(2)).isNotDone();
  }

  @Test
  void restartedVoterConfirmsNothing() {
    group.isolate(2);
    group.node(3).restart();
    var read = group.read(1);
    group.run(100);
    assertThat(read).isNotDone();
  }

  @Test
  void newLeaderNamesNoIndexUntilItHasCommitted() {
    group.hold(e -> e.message() instanceof Append append && append.entries().isEmpty());
    group.propose(1, "a");
    assertThat(group.text(1) + group.text(2)).as("only the old leader knows").isEqualTo("a");
    group.node(1).crash();
    var opening = group.hold(Append.class, 2, ANY);
    group.nominate(2);
    group.runUntil(() -> group.raft(2).leader() == 2);

    var read = group.read(2);
    assertThat(read).isNotDone();
    opening.release();
    group.run(50);
    assertThat(read).isCompletedWithValue("a");
  }

  @Test
  void readDoesNotJoinARoundInFlight() {
    var answers = group.hold(Present.class, ANY, 3);
    group.hold(Append.class, 1, 3);
    var first = group.read(3);
    group.propose(1, "a");
    group.hold(AskPresent.class, 3, ANY);
    var second = group.read(3);
    answers.release();

    assertThat(first).isDone();
    assertThat(second).isNotDone();
  }

  @Test
  void leadersAnswerToAnEarlierRoundIsNotUsedAgain() {
    assertThat(group.read(3)).isDone();
    group.hold(e -> e.from() == 1 && e.to() == 3);
    group.propose(1, "a");
    var read = group.read(3);
    group.run(50);

    assertThat(read).isNotDone();
  }

  @Test
  void votersAnswerToAnEarlierRoundIsNotUsedAgain() {
    assertThat(group.read(1)).isDone();
    group.isolate(1);
    assertThat(group.read(1)).isNotDone();
  }

  @Test
  void answerToARoundThatWasNeverAskedOrFromAnotherDatabaseIsIgnored() {
    group.isolate(1);
    var read = group.read(1);
    long round = group.sent(AskPresent.class, 1, 3).getLast().round();
    long term = group.raft(1).term();

    group.deliver(3, 1, new Present(IDENTITY, round + 1, term, true, 0, List.of(), 0));
    group.deliver(3, 1, new Present(IDENTITY + 1, round, term, true, 0, List.of(), 0));
    assertThat(read).isNotDone();
    group.deliver(3, 1, new Present(IDENTITY, round, term, true, 0, List.of(), 0));
    assertThat(read).isDone();
  }

  @Test
  void lostQuestionIsAskedAgain() {
    var questions = group.hold(AskPresent.class, 3, ANY);
    var read = group.read(3);
    questions.discard();
    group.run(50);
    assertThat(read).isDone();
  }

  /** Node 2 takes over and commits, within the time for which node 1 still believes it leads. */
  private void deposeUnawares() {
    group.isolate(1);
    group.node(2).logic().onLinkDown(1);
    group.node(3).logic().onLinkDown(1);
    group.elect(2);
    group.propose(2, "a");
    assertThat(group.raft(1).isEstablishedLeader()).isTrue();
  }
}
