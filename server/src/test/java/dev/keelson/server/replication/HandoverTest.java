package dev.keelson.server.replication;

import static dev.keelson.server.replication.RaftGroup.IDENTITY;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.AskVote;
import dev.keelson.server.wire.PeerMessage.TakeOver;
import org.junit.jupiter.api.Test;

/** A leader that hands over saves its successor the wait, and no other rule of an election. */
class HandoverTest {
  private final RaftGroup group = RaftGroup.of(3);
  private final long term = group.raft(1).term();

  HandoverTest() {
    group.nominate(ANY);
  }

  @Test
  void theSuccessorLeadsAtOnceWithEveryEntry() {
    group.propose(1, "a");
    group.raft(1).propose(term, new byte[] {'b'});
    group.raft(1).handOver();
    group.settle();

    assertThat(group.raft(2).isEstablishedLeader()).isTrue();
    assertThat(group.text(1)).isEqualTo("ab");
  }

  @Test
  void aVoterThatLagsIsNotChosen() {
    group.hold(Append.class, 1, 2);
    group.propose(1, "a");
    group.raft(1).handOver();
    group.settle();

    assertThat(group.raft(3).isEstablishedLeader()).isTrue();
  }

  @Test
  void aLeaderWithNoFitSuccessorStays() {
    group.node(2).restart();
    group.node(3).restart();
    group.run(60);
    group.raft(1).handOver();

    assertThat(group.raft(1).leader()).isEqualTo(1);
    assertThat(group.sent(TakeOver.class, 1, ANY)).isEmpty();
  }

  @Test
  void anOrdinaryElectionFollowsALostInvitation() {
    group.hold(TakeOver.class, 1, ANY);
    group.raft(1).handOver();
    group.run(700);

    assertThat(group.raft(1).leader()).isNotZero();
  }

  @Test
  void anInvitedCandidateThatLacksACommitLoses() {
    group.hold(Append.class, 1, 2);
    group.propose(1, "a");
    group.deliver(1, 2, new TakeOver(IDENTITY, term));

    assertThat(group.sent(AskVote.class, 2, 3)).isNotEmpty();
    assertThat(group.raft(2).leader()).isNotEqualTo(2);
  }

  @Test
  void anInvitationFromAnEarlierTermIsIgnored() {
    assertThat(group.deliver(1, 2, new TakeOver(IDENTITY, term - 1))).isEmpty();
    assertThat(group.raft(2).term()).isEqualTo(term);
  }

  @Test
  void aRestartedNodeDoesNotTakeOverBeforeItCounts() {
    group.hold(PeerMessage.Appended.class, 2, 1);
    group.node(2).restart();
    group.run(100);
    group.deliver(1, 2, new TakeOver(IDENTITY, term));

    assertThat(group.raft(2).leader()).isEqualTo(1);
    assertThat(group.sent(AskVote.class, 2, ANY)).noneMatch(AskVote::invited);
  }

  @Test
  void anInvitedCandidateCannotWinWithTheVotesOfRestartedNodes() {
    group.node(1).restart();
    group.node(3).restart();
    group.deliver(1, 2, new TakeOver(IDENTITY, term));

    assertThat(group.sent(PeerMessage.Vote.class, ANY, 2))
        .hasSize(2)
        .allMatch(PeerMessage.Vote::granted);
    assertThat(group.raft(2).leader()).isZero();
  }
}
