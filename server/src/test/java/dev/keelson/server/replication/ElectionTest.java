package dev.keelson.server.replication;

import static dev.keelson.server.replication.Raft.FOUNDING_VOTER_CHANGES;
import static dev.keelson.server.replication.RaftGroup.IDENTITY;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.support.ScriptedNetwork;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.AskVote;
import dev.keelson.server.wire.PeerMessage.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets a vote, and which votes make a leader. */
class ElectionTest {
  private RaftGroup group = RaftGroup.of(3);
  private final long term = group.raft(1).term();

  @Test
  void survivorsElectALeaderThatHasEveryCommit() {
    group.propose(1, "a");
    group.node(1).crash();
    group.elect(2);
    group.propose(2, "b");

    assertThat(group.text(3)).isEqualTo("ab");
  }

  @Test
  void ofTwoOverlappingPreVotesOnlyOneLeadsToAnElection() {
    group = RaftGroup.of(5);
    group.nominate(ANY);
    var lagging = group.hold(envelope -> envelope.from() == 1 && envelope.to() != 3);
    group.propose(1, "a");
    group.node(1).crash();
    lagging.discard();
    group.delayMillis = 20;
    group.forgetSent();

    group.node(2).logic().onLinkDown(1);
    group.node(3).logic().onLinkDown(1);
    group.run(10);
    group.node(4).logic().onLinkDown(1);
    group.node(5).logic().onLinkDown(1);
    group.runUntil(() -> group.raft(5).leader() > 1);

    assertThat(group.sent(AskVote.class, ANY, 5)).filteredOn(ask -> !ask.preVote()).hasSize(1);
  }

  @Test
  void votersThatAreCatchingUpElectALeaderThoughEachRedialFails() {
    group.nominate(ANY);
    group.node(2).logic().context.setCatchingUp(true);
    group.node(3).logic().context.setCatchingUp(true);
    group.node(1).crash();

    for (int redial = 0; redial < 20; redial++) {
      group.node(2).logic().onLinkDown(1);
      group.node(3).logic().onLinkDown(1);
      group.run(100);
    }

    assertThat(group.raft(2).leader()).isIn(2, 3);
  }

  @Test
  void voterGivesOneVoteInATermEvenAcrossARestart() {
    loseLeader();
    assertThat(grants(2, ask(term + 1, 99, term))).isTrue();
    assertThat(grants(1, ask(term + 1, 99, term))).isFalse();
    group.node(3).restart();
    assertThat(grants(1, ask(term + 1, 99, term))).isFalse();
  }

  @Test
  void voteLeavesOnlyOnceItsTermIsDurable() {
    loseLeader();
    group.node(3).logStalled = true;
    assertThat(group.deliver(2, 3, ask(term + 1, 99, term))).isEmpty();
    group.node(3).logStalled = false;
    group.settle();
    assertThat(group.sent(Vote.class, 3, 2)).singleElement().matches(Vote::granted);
  }

  @Test
  void voterRefusesALogThatIsShorterOrEndsInAnOlderTerm() {
    loseLeader();
    long last = group.raft(3).lastIndex();
    assertThat(grants(2, ask(term + 1, last - 1, term))).isFalse();
    assertThat(grants(2, ask(term + 1, last + 9, term - 1))).isFalse();
    assertThat(grants(2, ask(term + 1, last, term))).isTrue();
  }

  @Test
  void voterThatHearsItsLeaderRefuses() {
    assertThat(grants(2, ask(term + 1, 99, term))).isFalse();
  }

  @Test
  void nodeThatWasCutOffDoesNotDisturbTheLeader() {
    group.nominate(ANY);
    var cut = group.isolate(3);
    group.run(3000);
    cut.release();
    group.run(500);

    assertThat(group.raft(3).leader()).isEqualTo(1);
    assertThat(group.raft(3).term()).isEqualTo(term);
  }

  @Test
  void leaderWithoutAQuorumStepsDown() {
    group.isolate(1);
    group.run(1500);
    assertThat(group.raft(1).leader()).isZero();
  }

  @Test
  void candidateLeadsOnlyOnceItsTermIsDurable() {
    group.node(2).logStalled = true;
    group.raft(1).abdicate();
    group.nominate(2);
    group.run(1500);

    assertThat(group.sent(Vote.class, 1, 2)).anyMatch(Vote::granted);
    assertThat(group.raft(3).term()).isEqualTo(group.raft(2).term()).isGreaterThan(term);
    assertThat(group.raft(2).leader()).isZero();
    group.node(2).logStalled = false;
    group.run(10);
    assertThat(group.raft(2).leader()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votesForATermThatTheCandidateForgotElectNobody(boolean isVouchedFor) {
    group.propose(1, "a");
    var votes = standWithAStuckDisk(2);
    long forgotten = group.raft(2).term();
    group.node(2).crash();
    group.node(2).logStalled = false;
    group.node(2).start();
    assertThat(group.raft(2).term()).isEqualTo(term);
    if (isVouchedFor) {
      group.raft(2).vouch();
    }
    group.run(1500);
    votes.release();
    group.elect(isVouchedFor ? 2 : 1);

    assertThat(group.sent(Append.class, ANY, ANY)).noneMatch(append -> append.term() == forgotten);
    group.run(500);
    assertThat(group.text(2)).isEqualTo("a");
  }

  @Test
  void candidateWhoseDiskSticksIsPassedOver() {
    group = RaftGroup.of(5);
    standWithAStuckDisk(2).release();
    group.run(50);
    assertThat(group.raft(2).leader()).isZero();

    group.elect(3);
    group.propose(3, "a");
    group.node(2).logStalled = false;
    group.run(500);
    assertThat(group.sent(Append.class, 2, ANY)).isEmpty();
    assertThat(group.text(2)).isEqualTo("a");
  }

  /** The leader hands over to this node. All others vote for it, and their votes are held. */
  private ScriptedNetwork<RaftGroup.Member>.Hold standWithAStuckDisk(int node) {
    group.node(node).logStalled = true;
    var votes = group.hold(Vote.class, ANY, node);
    group.raft(1).abdicate();
    group.nominate(node);
    group.runUntil(() -> votes.held().size() == group.nodes().size() - 1);
    assertThat(votes.held()).allMatch(sent -> ((Vote) sent.message()).granted());
    return votes;
  }

  @Test
  void minorityElectsNobody() {
    group = RaftGroup.of(4);
    group.node(1).crash();
    group.node(4).crash();
    assertNeverElected(2);
  }

  @Test
  void refusalsAndVotesOfAnotherBallotOrOfALearnerDoNotCount() {
    group = RaftGroup.of(3, 1);
    group.node(1).crash();
    group.node(3).crash();
    group.nominate(2);
    group.runUntil(() -> !group.sent(AskVote.class, 2, 3).isEmpty());
    AskVote ask = group.sent(AskVote.class, 2, 3).getLast();

    group.deliver(
        3,
        2,
        new Vote(
            IDENTITY, ask.term(), ask.ballot() + 1, true, 5, false, 0, FOUNDING_VOTER_CHANGES));
    group.deliver(
        4,
        2,
        new Vote(IDENTITY, ask.term(), ask.ballot(), true, 5, false, 0, FOUNDING_VOTER_CHANGES));
    group.deliver(
        3,
        2,
        new Vote(
            IDENTITY, ask.term() - 1, ask.ballot(), false, 5, false, 0, FOUNDING_VOTER_CHANGES));
    assertThat(group.sent(AskVote.class, 2, 3)).allMatch(AskVote::preVote);
    group.deliver(
        3,
        2,
        new Vote(IDENTITY, ask.term(), ask.ballot(), true, 5, false, 0, FOUNDING_VOTER_CHANGES));
    assertThat(group.sent(AskVote.class, 2, 3).getLast().preVote()).isFalse();
  }

  @Test
  void restartedVoterDoesNotMakeAMajority() {
    group.node(1).crash();
    group.node(3).restart();
    assertNeverElected(2);
  }

  @Test
  void restartedCandidateCannotWinWithAMajority() {
    group = RaftGroup.of(5);
    group.node(1).crash();
    group.node(2).restart();
    assertNeverElected(2);
  }

  @Test
  void restartedVoterDoesNotCountAfterAnElectionThatAMajorityWon() {
    group = RaftGroup.of(5);
    group.node(1).crash();
    group.node(3).restart();
    group.hold(Append.class, 2, 5);
    group.nominate(2);
    group.runUntil(() -> group.raft(2).leader() == 2);
    group.run(200);

    assertThat(group.sent(Vote.class, 3, 2).getLast().granted()).isTrue();
    assertThat(group.raft(2).isEstablishedLeader()).isFalse();
  }

  @Test
  void groupReformsOnceEveryVoterIsBack() {
    group.propose(1, "a");
    group.nodes().forEach(ScriptedNode::crash);
    group.node(1).start();
    group.node(2).start();
    assertNeverElected(2);

    group.node(3).start();
    group.elect(2);
    assertThat(group.text(2)).isEqualTo("a");
  }

  @Test
  void reformingNeedsTheIncarnationsThatGrantedThePreVote() {
    group.nodes().forEach(ScriptedNode::restart);
    group.nominate(2);
    var request = group.hold(e -> e.to() == 3 && e.message() instanceof AskVote a && !a.preVote());
    group.runUntil(() -> !request.held().isEmpty());
    group.node(3).restart();
    request.release();

    assertThat(group.sent(Vote.class, 3, 2)).hasSize(2).allMatch(Vote::granted);
    assertThat(group.raft(2).leader()).isZero();
  }

  @Test
  void termsDoNotRepeatWhenEveryDiskIsRolledBack() {
    var logs = group.nodes().stream().map(node -> List.copyOf(node.log())).toList();
    group.raft(1).abdicate();
    group.elect(2);
    long lostTerm = group.raft(2).term();
    for (var node : group.nodes()) {
      node.wipe();
      node.log().addAll(logs.get(node.id - 1));
      node.start();
    }
    group.elect(2);

    assertThat(group.raft(2).term()).isNotEqualTo(lostTerm);
  }

  @Test
  void operatorMayVouchForADiskButNotForAnEmptyOne() {
    group.node(1).crash();
    group.node(2).restart();
    group.node(3).wipe();
    group.node(3).start();

    assertThat(group.raft(2).vouch()).isTrue();
    assertThat(group.raft(3).vouch()).isFalse();
    assertNeverElected(2);
  }

  @Test
  void nodeOfAnotherDatabaseIsIgnored() {
    assertThat(
            group.deliver(
                2, 3, new Append(5, term + 9, 1, 1, List.of(), 1, 0, 0, FOUNDING_VOTER_CHANGES)))
        .isEmpty();
    assertThat(group.raft(3).term()).isEqualTo(term);
    assertThat(group.raft(3).foreignNode()).isEqualTo(2);
  }

  private void loseLeader() {
    group.node(1).crash();
    group.node(2).crash();
    group.run(300);
  }

  private void assertNeverElected(int node) {
    group.nominate(node);
    group.forgetSent();
    group.run(3000);
    assertThat(group.sent(AskVote.class, node, ANY)).isNotEmpty();
    assertThat(group.sent(Append.class, node, ANY)).isEmpty();
  }

  private static AskVote ask(long term, long lastIndex, long lastTerm) {
    return new AskVote(
        IDENTITY, term, 1, false, lastIndex, lastTerm, false, FOUNDING_VOTER_CHANGES);
  }

  /** Whether node 3 grants it. */
  private boolean grants(int candidate, AskVote ask) {
    List<PeerMessage> answers = group.deliver(candidate, 3, ask);
    assertThat(answers).hasSize(1);
    return ((Vote) answers.getFirst()).granted();
  }
}
