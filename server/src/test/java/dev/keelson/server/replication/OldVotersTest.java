package dev.keelson.server.replication;

import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.host.VoterNote;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 voted once. Now 1, 2, 4, 5 and 6 do, and have committed more. */
class OldVotersTest {
  private RaftGroup group = RaftGroup.of(3, 3);
  private List<List<WalRecord>> oldDisks = List.of();

  @Test
  void oldDisksThatAreAloneElectNobody() {
    growAndLosePower();
    startOnOldDisks(true);
    group.run(5000);
    assertThat(group.sent(Append.class, ANY, ANY)).isEmpty();

    start(4, 5, 6);
    group.runUntil(() -> group.text(1).equals("ab") && !group.raft(1).isRejoining());
  }

  @Test
  void operatorMayVouchForOldDisks() {
    growAndLosePower();
    startOnOldDisks(true);
    IntStream.of(1, 2, 3).forEach(node -> group.raft(node).vouch());

    group.elect(2);
    assertThat(group.text(2)).isEqualTo("a");
  }

  @Test
  void oldMachinesHearThePresentLeaderBeforeTheyStand() {
    grow();
    group.raft(1).abdicate();
    group.elect(4);
    group.nominate(ANY);
    var dialling = group.hold(e -> e.from() > 3 && e.to() <= 3);
    startOnOldDisks(false);
    group.run(500);
    dialling.release();

    group.runUntil(() -> IntStream.of(1, 2, 3).allMatch(node -> group.text(node).equals("ab")));
  }

  @Test
  void oldMachinesThatHaveReformedGiveWayToThePresentVoters() {
    growAndLosePower();
    startOnOldDisks(false);
    group.elect(1);
    group.propose(1, "x");
    group.nominate(ANY);
    // They know the others as learners, and go on sending them their log.
    start(4, 5, 6);
    group.runUntil(() -> group.raft(1).isOutdated());
    assertThat(group.raft(1).leader()).isZero();
    assertThat(group.read(1)).isNotDone();

    assertThatThrownBy(() -> group.run(5000)).hasMessageContaining(Raft.DIVERGED);
    for (int node = 1; node <= 3; node++) {
      group.node(node).wipe();
    }
    start(1, 2, 3);
    group.runUntil(() -> !group.raft(1).isRejoining());
    assertThat(group.text(1)).isEqualTo("ab");
  }

  @Test
  void emptyDisksDoNotElectANodeThatMissedTheChanges() {
    group.propose(1, "a");
    var away = group.isolate(3);
    changeVotersAndCommit();
    group.nodes().stream().filter(node -> node.id != 3).forEach(ScriptedNode::crash);
    away.discard();
    for (int node = 1; node <= 2; node++) {
      group.node(node).wipe();
      group.node(node).voterNote = VoterNote.NONE;
      group.node(node).start();
    }
    group.nominate(ANY);
    group.forgetSent();
    group.run(5000);
    assertThat(group.sent(Append.class, ANY, ANY)).isEmpty();

    start(4, 5, 6);
    group.runUntil(() -> group.text(3).equals("ab"));
  }

  @Test
  void lastDiskLeadsEmptyOnesOnceItIsVouchedFor() {
    group = RaftGroup.of(3);
    group.propose(1, "a");
    group.node(1).wipe();
    group.node(2).wipe();
    start(1, 2);
    group.nominate(3);
    group.runUntil(group.raft(3)::findsVotersEmpty);

    group.raft(3).vouch();
    group.runUntil(() -> group.text(1).equals("a"));
  }

  @Test
  void thirdVoterIsCommittedByBothOfTheFirstTwo() {
    group = RaftGroup.of(2, 1);
    var answers = group.hold(Appended.class, 2, 1);
    group.raft(1).changeVoters(List.of(1, 2, 3));
    group.propose(1, "a");
    assertThat(group.text(1)).isEmpty();

    answers.release();
    assertThat(group.text(1)).isEqualTo("a");
  }

  @Test
  void thirdVoterIsCommittedAlthoughOneOfTheFirstTwoRestarts() {
    group = RaftGroup.of(2, 1);
    group.node(2).restart();
    var answers = group.hold(Appended.class, 2, 1);
    group.raft(1).changeVoters(List.of(1, 2, 3));
    group.propose(1, "a");
    answers.release();

    group.runUntil(() -> group.text(1).equals("a") && !group.raft(2).isRejoining());
  }

  @Test
  void twoOfThreeGoOnWhenVouchedForJustAfterTheThirdBecameAVoter() {
    group = RaftGroup.of(2, 1);
    group.raft(1).changeVoters(List.of(1, 2, 3));
    group.propose(1, "a");
    group.run(100);
    group.nodes().forEach(ScriptedNode::crash);
    start(2, 3);
    IntStream.of(2, 3).forEach(node -> group.raft(node).vouch());

    group.elect(2);
    group.runUntil(() -> group.text(2).equals("a"));
  }

  @Test
  void aMajorityGoesOnWhenVouchedForThoughOneOfItMissedTwoChanges() {
    group = RaftGroup.of(3, 1);
    group.node(2).crash();
    replaceThreeByFour();
    start(2);
    group.nominate(4);
    group.runUntil(group.raft(2)::isOutdated);
    IntStream.of(2, 4).forEach(node -> group.raft(node).vouch());

    group.runUntil(() -> group.raft(4).isEstablishedLeader() && group.text(2).equals("b"));
  }

  @Test
  void aVoterThatWasOnlyCutOffDuringTwoChangesStillCounts() {
    group = RaftGroup.of(3, 1);
    group.propose(1, "a");
    group.run(100);
    var away = group.isolate(2);
    replaceThreeByFour();
    away.discard();
    group.nominate(4);

    group.runUntil(() -> group.text(2).equals("ab") && !group.raft(2).isRejoining());
    group.propose(4, "c");
    assertThat(group.text(4)).isEqualTo("abc");
  }

  @Test
  void oldMachinesThatHaveReformedDoNotElectAVoterThatLacksACommit() {
    grow();
    group.node(5).crash();
    group.node(6).crash();
    group.propose(1, "c");
    group.node(4).crash();
    startOnOldDisks(false);
    group.elect(1);
    group.propose(1, "x");
    group.run(100);
    group.nominate(5);
    start(5, 6);
    IntStream.of(5, 6).forEach(node -> group.raft(node).vouch());
    group.run(5000);

    assertThat(group.raft(1).isOutdated()).isTrue();
    assertThat(group.raft(5).leader()).isZero();
  }

  private void replaceThreeByFour() {
    for (List<Integer> voters : List.of(List.of(1, 2, 3, 4), List.of(1, 2, 4))) {
      group.raft(1).changeVoters(voters);
      group.run(100);
    }
    group.propose(1, "b");
    group.node(1).crash();
    group.node(3).crash();
  }

  @Test
  void aDiskFromBeforeChangesThatAnEarlierReleaseMadeElectsNobody() {
    group = RaftGroup.stopped(3);
    group.nodes().forEach(node -> putUncountedDisk(node.id, List.of(1, 2, 3)));
    start(1, 2, 3);
    group.elect(2);
    group.propose(2, "a");
    group.run(100);
    group.nodes().forEach(ScriptedNode::crash);
    putUncountedDisk(1, List.of(1));
    group.nominate(ANY);
    group.forgetSent();
    start(1);
    group.run(5000);
    assertThat(group.raft(1).leader()).isZero();

    start(2, 3);
    group.runUntil(() -> group.text(1).equals("a"));
  }

  private void putUncountedDisk(int node, List<Integer> voters) {
    group.node(node).wipe();
    var snapshot = new LogSnapshot(voters.size(), 1, voters, new byte[0]);
    group.node(node).log().add(new WalRecord.Snapshot(snapshot));
  }

  private void grow() {
    group.propose(1, "a");
    oldDisks = group.nodes().stream().map(node -> List.copyOf(node.log())).toList();
    changeVotersAndCommit();
  }

  private void changeVotersAndCommit() {
    for (List<Integer> voters :
        List.of(
            List.of(1, 2, 3, 4),
            List.of(1, 2, 3, 4, 5),
            List.of(1, 2, 4, 5),
            List.of(1, 2, 4, 5, 6))) {
      group.raft(1).changeVoters(voters);
      group.run(100);
      assertThat(group.raft(1).voters()).isEqualTo(voters);
    }
    group.propose(1, "b");
  }

  private void growAndLosePower() {
    grow();
    group.nodes().forEach(ScriptedNode::crash);
    group.nominate(ANY);
    group.forgetSent();
  }

  private void startOnOldDisks(boolean withNotes) {
    for (int id = 1; id <= 3; id++) {
      var node = group.node(id);
      node.wipe();
      node.log().addAll(oldDisks.get(id - 1));
      node.voterNote = withNotes ? node.voterNote : VoterNote.NONE;
      node.start();
    }
  }

  private void start(int... nodes) {
    IntStream.of(nodes).forEach(node -> group.node(node).start());
  }
}
