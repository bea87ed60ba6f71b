package dev.keelson.server.replication;

import static dev.keelson.server.replication.Raft.FOUNDING_VOTER_CHANGES;
import static dev.keelson.server.replication.RaftGroup.IDENTITY;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a leader counts an entry as committed, and when it changes the voters. */
class ReplicationTest {
  private RaftGroup group = RaftGroup.of(3);

  @Test
  void leadersOwnFsyncIsNoMajority() {
    assertCommitWaitsForTheLastOf(2, 3);
  }

  @Test
  void oneFollowersFsyncIsNoMajority() {
    assertCommitWaitsForTheLastOf(3, 1);
  }

  @Test
  void halfOfTheVotersIsNoMajority() {
    group = RaftGroup.of(4);
    assertCommitWaitsForTheLastOf(3, 4);
  }

  @Test
  void learnersAreNoPartOfAMajority() {
    group = RaftGroup.of(3, 2);
    assertCommitWaitsForTheLastOf(2, 3);
    assertThat(group.text(5)).isEqualTo("a");
  }

  @Test
  void aNodeThatIsHeldBackLogsOnlySoMuchAndCatchesUpLater() {
    group = RaftGroup.of(3, 1);
    Raft mirror = group.raft(4);
    mirror.holdBack(true);
    String entry = "a".repeat(200_000);

    for (long bytes = 0; bytes < 3 * RaftLimits.UNAPPLIED_BYTES / 2; bytes += entry.length()) {
      group.propose(1, entry);
      group.run(20);
    }

    assertThat(mirror.unapplied().mapToLong(data -> data.length).sum())
        .isLessThan(RaftLimits.UNAPPLIED_BYTES + 2 * RaftLimits.APPEND_BYTES);
    mirror.commitThrough(Long.MAX_VALUE);
    group.runUntil(() -> mirror.lastIndex() == group.raft(1).lastIndex());
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingItsCopies() {
    var appends = group.hold(Append.class, 1, ANY);
    group.propose(1, "a");
    long old = group.raft(1).lastIndex();
    long oldTerm = group.raft(1).term();
    group.raft(1).abdicate();
    group.runUntil(() -> group.raft(1).leader() == 1);
    long term = group.raft(1).term();
    assertThat(term).isGreaterThan(oldTerm);

    group.deliver(2, 1, new Appended(IDENTITY, term, true, old, 5, false, 0));
    assertThat(group.text(1)).isEmpty();
    assertThat(group.raft(1).isEstablishedLeader()).isFalse();
    group.deliver(2, 1, new Appended(IDENTITY, term, true, old + 1, 5, false, 0));
    assertThat(group.text(1)).isEqualTo("a");
    appends.discard();
  }

  @Test
  void acknowledgementOfAnEarlierTermDoesNotCount() {
    group.hold(Append.class, 1, ANY);
    group.propose(1, "a");
    Raft leader = group.raft(1);
    group.deliver(
        2, 1, new Appended(IDENTITY, leader.term() - 1, true, leader.lastIndex(), 5, false, 0));

    assertThat(group.text(1)).isEmpty();
  }

  @Test
  void refusalIsNoAcknowledgement() {
    group.hold(Append.class, 1, ANY);
    group.propose(1, "a");
    Raft leader = group.raft(1);
    group.deliver(
        2, 1, new Appended(IDENTITY, leader.term(), false, leader.lastIndex(), 5, false, 0));

    assertThat(group.text(1)).isEmpty();
  }

  @Test
  void leaderStepsDownWhenAnAnswerNamesALaterTerm() {
    group.deliver(2, 1, new Appended(IDENTITY, group.raft(1).term() + 1, false, 0, 5, false, 0));
    assertThat(group.raft(1).leader()).isZero();
  }

  @Test
  void deposedLeadersUncommittedEntriesAreReplaced() {
    var cut = group.isolate(1);
    group.propose(1, "lost");
    group.elect(2);
    group.propose(2, "kept");
    cut.release();
    group.run(200);

    assertThat(group.text(1)).isEqualTo("kept");
  }

  @Test
  void commitResultOfOneTermIsNeverLoggedInAnother() {
    long old = group.raft(1).term();
    group.raft(1).abdicate();
    group.elect(1);
    assertThatIllegalStateException().isThrownBy(() -> group.raft(1).propose(old, new byte[1]));
  }

  @Test
  void secondLeaderInOneTermHaltsTheNode() {
    var entry = new LogEntry(group.raft(1).term(), new LogEntry.Data("x".getBytes(ISO_8859_1)));
    Append rival =
        new Append(IDENTITY, entry.term(), 1, 1, List.of(entry), 1, 0, 0, FOUNDING_VOTER_CHANGES);
    assertThatIllegalStateException().isThrownBy(() -> group.deliver(2, 1, rival));
  }

  @Test
  void restartedFollowerCountsOnlyAfterACommitWithoutIt() {
    group.node(2).logStalled = true;
    group.node(3).restart();
    group.propose(1, "a");
    group.run(200);
    assertThat(group.text(1)).isEmpty();
    assertThat(group.raft(3).isRejoining()).isTrue();

    group.node(2).logStalled = false;
    group.run(200);
    group.node(2).logStalled = true;
    group.propose(1, "b");
    assertThat(group.text(1)).isEqualTo("ab");
  }

  @Test
  void followerThatLostItsDiskTakesItsAcknowledgementsWithIt() {
    group = RaftGroup.of(5);
    List.of(3, 4, 5).forEach(node -> group.node(node).logStalled = true);
    group.propose(1, "a");
    Raft leader = group.raft(1);
    group.node(2).crash();
    // Its next incarnation, which an operator has vouched for, does not have the entry.
    group.deliver(2, 1, new Appended(IDENTITY, leader.term(), false, 1, 5, false, 0));
    group.node(3).logStalled = false;
    group.settle();

    assertThat(group.text(1)).isEmpty();
  }

  @Test
  void votersChangeOneCommittedStepAtATime() {
    group = RaftGroup.of(3, 2);
    var answers = group.hold(Appended.class, ANY, 1);
    group.raft(1).changeVoters(List.of(1, 2, 3, 4));
    group.raft(1).changeVoters(List.of(1, 2, 3, 4, 5));
    assertThat(group.raft(1).voters()).containsExactly(1, 2, 3, 4);

    group.settle();
    answers.release();
    group.raft(1).changeVoters(List.of(1, 2, 3, 4, 5));
    assertThat(group.raft(1).voters()).hasSize(5);
  }

  @Test
  void newLeaderChangesNoVotersUntilItHasCommitted() {
    group = RaftGroup.of(4);
    group.raft(1).abdicate();
    var first = group.hold(Append.class, 1, ANY);
    group.runUntil(() -> group.raft(1).leader() == 1);
    group.node(3).logStalled = true;
    group.node(4).logStalled = true;
    first.release();
    group.run(100);
    group.raft(1).changeVoters(List.of(1, 2, 3));

    assertThat(group.raft(1).voters()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void changeThatWouldCostTheQuorumIsNotMade() {
    group.node(3).crash();
    group.run(500);
    group.raft(1).changeVoters(List.of(1, 3));
    assertThat(group.raft(1).voters()).containsExactly(1, 2, 3);
  }

  /** Stalls these nodes' disks, and frees the last. */
  private void assertCommitWaitsForTheLastOf(int stalled, int last) {
    group.node(stalled).logStalled = true;
    group.node(last).logStalled = true;
    group.propose(1, "a");
    group.run(200);
    assertThat(group.nodes()).allSatisfy(node -> assertThat(group.text(node.id)).isEmpty());

    group.node(last).logStalled = false;
    group.settle();
    assertThat(group.text(1)).isEqualTo("a");
  }
}
