package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static dev.keelson.server.guards.Cluster.IDENTITY;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.core.NodeCore;
import dev.keelson.server.support.ScriptedNetwork;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.PagesAt;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Report;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.PeerMessage.Unstage;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the replica on node 3 counts towards a majority, and what it serves. */
class ReplicaGuardsTest {
  private final Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final long created = cluster.created;
  private final ScriptedNode<NodeCore> three = cluster.node(3);
  private final Client writer = cluster.connect(2);

  @Test
  void doesNothingForAnotherDatabase() {
    assertThat(cluster.stage(3, IDENTITY + 1)).isEqualTo(Status.NOT_READY);
    var query = new PagesAt(created, List.of(cluster.wholePage(0)));
    assertThat(cluster.read(3, IDENTITY + 1, query).status()).isEqualTo(Status.NOT_READY);

    Decide request = cluster.stageOnly(writer, writer.transaction(put(a, "1")));
    cluster.deliver(STRANGER, 3, new Unstage(IDENTITY + 1, request.commit().stageKey(), 0, false));
    assertThat(cluster.measure(3, "staged_bytes")).isPositive();
  }

  @Test
  void takesNoWritesOnAFullDisk() {
    three.diskFull = true;
    assertThat(cluster.probe(3)).isEqualTo(Status.DISK_FULL);
  }

  @Test
  void delaysWritesThatOutrunTheClearingOfItsDisk() {
    three.diskOverdrawn = true;
    assertThat(cluster.probe(3)).isEqualTo(Status.BUSY);
  }

  @Test
  void doesNotServeACommitThatItsFeedHasNotBrought() {
    cluster.hold(Append.class, 1, 3);
    long number = writer.commit(put(a, "1"));
    assertThat(cluster.replica(3, number)).isEqualTo("NOT_READY");
  }

  @Test
  void neverSkipsADecisionWhoseWritesItMissed() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    commitPastNodeThree(put(a, "1"));
    long number = writer.commit(put(b, "2"));
    assertThat(cluster.replica(3, number)).isEqualTo("NOT_READY");

    repairs.release();
    assertThat(cluster.replica(3, number)).isEqualTo("1,2");
  }

  @Test
  void appliesADecisionOnlyOnceAllOfItsWritesAreRepaired() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    long number = commitPastNodeThree(put(a, "1"), put(b, "1"));
    answer(repairs, Version.value(a, number, "1".getBytes(UTF_8)));

    assertThat(cluster.replica(3, number)).isEqualTo("NOT_READY");
  }

  @Test
  void haltsIfAPeerAnswersWithAnotherVersion() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    commitPastNodeThree(put(a, "1"));
    assertThatIllegalStateException()
        .isThrownBy(() -> answer(repairs, Version.value(a, created, new byte[1])));
  }

  @Test
  void refusesSnapshotsThatNeedAVersionWhichNoPeerStillHad() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    long first = commitPastNodeThree(put(a, "1"));
    long second = writer.commit(put(a, "2"));
    answer(repairs, Version.withheld(a, second));
    answerAsOtherPeer(repairs, Version.withheld(a, second));
    assertThat(cluster.replica(3, first)).isEqualTo("TOO_OLD");
    assertThat(cluster.replica(3, second)).isEqualTo("2,0");
  }

  @Test
  void leavesNoGapForAVersionThatOnlyTheSecondPeerHas() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    long first = commitPastNodeThree(put(a, "1"));
    long second = writer.commit(put(a, "2"));
    answer(repairs, Version.withheld(a, second));
    cluster.run(200);
    answerAsOtherPeer(repairs, Version.value(a, first, "1".getBytes(UTF_8)));

    assertThat(cluster.replica(3, first)).isEqualTo("1,0");
  }

  @Test
  void goesOnWithAGapIfTheSecondPeerIsSilent() {
    var repairs = cluster.hold(Read.class, 3, ANY);
    commitPastNodeThree(put(a, "1"));
    long second = writer.commit(put(a, "2"));
    answer(repairs, Version.withheld(a, second));

    cluster.runUntil(() -> cluster.replica(3, second).equals("2,0"));
  }

  @Test
  void givesAPeerAWriteThatWaitsBehindItsOwnRepair() {
    var _ = cluster.hold(Read.class, 3, ANY);
    commitPastNodeThree(put(b, "1"));
    long number = writer.commit(put(a, "2"));
    cluster.run(50);

    assertThat(exactly(number)).isEqualTo("2");
  }

  @Test
  void givesAPeerExactlyTheVersionAskedForOrNoValue() {
    long first = writer.commit(put(a, "1"));
    long second = writer.commit(put(a, "2"));
    assertThat(exactly(first, second, second + 1)).isEqualTo("1,2");

    cluster.forgetOldVersions();
    assertThat(exactly(first, second)).isEqualTo("WITHHELD,2");
  }

  @Test
  void keepsExpiredWritesWhoseDecisionItHasYetToApply() {
    cluster.hold(Read.class, 3, ANY);
    commitPastNodeThree(put(a, "1"));
    writer.commit(put(b, "1"));
    cluster.run(22_000);

    assertThat(cluster.measure(3, "staged_bytes")).isPositive();
  }

  @Test
  void neitherCountsNorServesAfterARestartUntilItHasSeenThePresent() {
    var answers = cluster.hold(CommitResult.class, ANY, 3);
    three.restart();
    cluster.run(500);
    assertDoesNotCount();
    assertThat(cluster.replica(3, created)).isEqualTo("NOT_READY");

    answers.discard();
    cluster.awaitReady();
    assertThat(cluster.probe(3)).isEqualTo(Status.OK);
  }

  @Test
  void countsOnlyOnceWhatItMissedIsRepairedAndCheckpointed() {
    var repairs = restartHavingMissedACommit();
    cluster.run(500);
    assertDoesNotCount();

    three.checkpointsStalled = true;
    repairs.release();
    cluster.run(500);
    assertDoesNotCount();

    three.checkpointsStalled = false;
    cluster.awaitReady();
    assertThat(cluster.probe(3)).isEqualTo(Status.OK);
  }

  @Test
  void checkpointThatBeganBeforeARepairDoesNotMakeItCount() {
    var repairs = restartHavingMissedACommit();
    three.checkpointsStalled = true;
    cluster.runUntil(three::isCheckpointing);
    repairs.discard();
    cluster.runUntil(() -> cluster.measure(3, "versions_repaired") > 0);
    three.checkpointsStalled = false;
    cluster.settle();

    assertDoesNotCount();
  }

  @Test
  void doesNotCountWhileItLacksAWriteThatOnlyALaterCommitReplaces() {
    answer(restartHavingMissedACommit(), Version.withheld(a, created + 2));
    cluster.run(2000);
    assertDoesNotCount();

    cluster.awaitCheckpoint(3);
    three.restart();
    cluster.run(2000);
    assertDoesNotCount();

    cluster.connect(2).commit(put(a, "2"));
    cluster.awaitReady();
    assertThat(cluster.replica(3, created + 1)).isEqualTo("TOO_OLD");
  }

  @Test
  void copiesWhatChangedOnceTheDecisionsAreGoneAndServesNothingBefore() {
    var ranges = restartBehindTheFloor();
    assertDoesNotCount();
    three.checkpointsStalled = true;
    ranges.release();
    cluster.run(100);
    assertDoesNotCount();

    three.checkpointsStalled = false;
    cluster.awaitReady();
    assertThat(replicaNow()).isEqualTo("1,DELETED");
    assertThat(cluster.replica(3, created + 1)).isEqualTo("TOO_OLD");
  }

  @Test
  void copyGoesOnAfterACheckpointAndARestart() {
    var ranges = restartBehindTheFloor();
    cluster.awaitCheckpoint(3);
    cluster.run(300);
    assertThat(reportedCheckpoint()).isLessThanOrEqualTo(created);
    three.restart();
    ranges.discard();
    cluster.awaitReady();

    assertThat(replicaNow()).isEqualTo("1,DELETED");
  }

  @Test
  void copiedRangeDoesNotCoverACommitMadeMeanwhile() {
    var ranges = restartBehindTheFloor();
    cluster.connect(2).commit(put(a, "2"));
    ranges.release();
    cluster.awaitReady();

    assertThat(replicaNow()).isEqualTo("2,DELETED");
  }

  @Test
  void copyAsksForNoMissedWriteThatItHasYetToReach() {
    crashBehindTheFloor();
    cluster.node(1).checkpointsStalled = true;
    writer.commit(put(a, "2"));
    three.start();
    cluster.runUntil(() -> replicaNow().equals("2,DELETED"));

    assertThat(cluster.measure(3, "versions_repaired")).isZero();
  }

  @Test
  void copyAsksForAMissedWriteThatItHasPassed() {
    crashBehindTheFloor();
    var ranges = holdRanges();
    three.start();
    cluster.runUntil(() -> !ranges.held().isEmpty());
    commitPastNodeThree(put(a, "2"));
    answerUpTo(b, ranges, Version.value(a, created + 2, "1".getBytes(UTF_8)));
    ranges.discard();
    cluster.awaitReady();

    assertThat(replicaNow()).isEqualTo("2,DELETED");
  }

  @Test
  void copiesOnceNewWritesPileUpBehindItsRepairs() {
    three.crash();
    writer.commit(put(a, "1"));
    cluster.hold(e -> e.message() instanceof Read read && read.query() instanceof Exactly);
    three.start();
    cluster.run(500);
    for (int i = 0; i < 300; i++) {
      writer.commit(put(b, "x".repeat(30_000)));
    }
    writer.commit(put(b, "2"));
    cluster.awaitReady();

    assertThat(replicaNow()).isEqualTo("1,2");
  }

  @Test
  void copyLeavesRoomForNewWritesWhileItsCheckpointIsSlow() {
    copyUntilItPauses();

    assertThat(cluster.probe(3)).as("kept, though it does not count").isEqualTo(Status.NOT_READY);
  }

  @Test
  void copyThatFillsACheckpointHasCommitsStagedOnlyOnceItStalls() {
    copyUntilItPauses();
    cluster.run(500);
    assertThat(cluster.sent(Report.class, 3, 1).getLast().busy()).isFalse();

    cluster.run(5000);
    assertThat(cluster.sent(Report.class, 3, 1).getLast().busy()).isTrue();
  }

  @Test
  void rangeAskedForBeforeAGapDoesNotEndTheCopy() {
    var ranges = restartBehindTheFloor();
    cluster.hold(Read.class, 3, ANY);
    fallBehindTheFloor(put(a, "2"));
    ranges.release();
    cluster.run(200);

    assertThat(replicaNow()).isEqualTo("NOT_READY");
  }

  @Test
  void secondGapDoesNotShortenACopy() {
    var ranges = restartBehindTheFloor();
    fallBehindTheFloor(put(a + 2, "3"));
    ranges.discard();
    cluster.awaitReady();

    assertThat(replicaNow()).isEqualTo("1,DELETED,3");
  }

  @Test
  void checkpointThatBeganBeforeAGapDoesNotMakeItCount() {
    three.checkpointsStalled = true;
    restartHavingMissedACommit().discard();
    cluster.runUntil(() -> cluster.measure(3, "versions_repaired") > 0 && three.isCheckpointing());
    cluster.hold(Read.class, 3, ANY);
    fallBehindTheFloor(put(a, "2"));
    three.checkpointsStalled = false;
    cluster.settle();

    assertDoesNotCount();
  }

  @Test
  void reportsACheckpointOnlyOnceItIsStored() {
    three.checkpointsStalled = true;
    long number = writer.commit(put(a, "1"));
    cluster.run(2000);
    assertThat(three.isCheckpointing()).isTrue();
    assertThat(reportedCheckpoint()).isLessThan(number);

    three.checkpointsStalled = false;
    cluster.runUntil(() -> reportedCheckpoint() == number);
  }

  @Test
  void objectsOfAShardThatLeftGoOnlyOnceNoCheckpointClaimsThem() {
    cluster.awaitCheckpoint(3);
    cluster.hold(e -> e.message() instanceof PeerMessage.ToLog && (e.to() == 3 || e.from() == 3));
    three.checkpointsStalled = true;
    cluster.announceReplicas(3, List.of(1, 2));
    cluster.runUntil(three::isCheckpointing);
    assertThat(three.storedIds()).contains(a);

    three.checkpointsStalled = false;
    cluster.run(100);
    assertThat(three.storedIds()).doesNotContain(a).contains(cluster.z);
  }

  @Test
  void shardThatLeftAndCameBackKeepsItsObjects() {
    cluster.awaitSettled();
    cluster.awaitCheckpoint(3);
    cluster.hold(e -> e.message() instanceof PeerMessage.ToLog && (e.to() == 3 || e.from() == 3));
    cluster.announceReplicas(3, List.of(1, 2));
    cluster.announceReplicas(3, List.of(1, 2, 3));
    cluster.run(3000);

    assertThat(three.storedIds()).contains(a, b);
  }

  @Test
  void shardThatComesBackAfterOneCheckpointKeepsItsObjects() {
    cluster.awaitSettled();
    cluster.awaitCheckpoint(3);
    cluster.isolate(3);
    three.checkpointsStalled = true;
    cluster.announceReplicas(3, List.of(1, 2));
    cluster.runUntil(three::isCheckpointing);
    cluster.announceReplicas(3, List.of(1, 2, 3));
    three.checkpointsStalled = false;
    cluster.awaitCheckpoint(3);

    assertThat(three.storedIds()).contains(a, b);
  }

  private long commitPastNodeThree(Write... writes) {
    var stages = cluster.hold(Stage.class, ANY, 3);
    long number = cluster.connect(2).commit(writes);
    stages.discard();
    writer.ask(Request.Sync.PLAIN);
    return number;
  }

  /** Returns the hold on its requests for the missed write. */
  private ScriptedNetwork<NodeCore>.Hold restartHavingMissedACommit() {
    three.crash();
    writer.commit(put(a, "1"));
    var repairs = cluster.hold(Read.class, 3, ANY);
    three.start();
    return repairs;
  }

  /** Returns the hold on the first range of its copy, in which a is "1" and b is deleted. */
  private ScriptedNetwork<NodeCore>.Hold restartBehindTheFloor() {
    crashBehindTheFloor();
    var ranges = cluster.hold(ReadResult.class, ANY, 3);
    three.start();
    cluster.runUntil(() -> !ranges.held().isEmpty());
    return ranges;
  }

  private void crashBehindTheFloor() {
    cluster.awaitCheckpoint(3);
    three.crash();
    writer.commit(delete(b));
    writer.commit(put(a, "1"));
    cluster.overflowLog();
    cluster.awaitSettled();
  }

  private ScriptedNetwork<NodeCore>.Hold holdRanges() {
    return cluster.hold(
        e -> e.message() instanceof Read read && read.query() instanceof PeerMessage.RangeAt);
  }

  /** Plays a peer with a large shard, while node 3's checkpoint does not end. */
  private void copyUntilItPauses() {
    crashBehindTheFloor();
    var ranges = holdRanges();
    three.start();
    three.checkpointsStalled = true;
    cluster.runUntil(() -> !ranges.held().isEmpty());
    for (long id = a; !ranges.held().isEmpty(); id++) {
      answerUpTo(id + 1, ranges, Version.value(id, created, new byte[300_000]));
      ranges.held().removeFirst();
      cluster.run(20);
    }
  }

  /** Makes the running node miss a commit, and then get a snapshot in which it is settled. */
  private void fallBehindTheFloor(Write write) {
    var feed = cluster.hold(Append.class, 1, 3);
    commitPastNodeThree(write);
    cluster.overflowLog();
    cluster.awaitSettled();
    feed.discard();
    cluster.runUntil(() -> cluster.status(3).commitNumber() == cluster.status(1).commitNumber());
  }

  /** Plays the peer that node 3 asks first. */
  private void answer(ScriptedNetwork<NodeCore>.Hold repairs, Version version) {
    answerUpTo(0, repairs, version);
  }

  private void answerAsOtherPeer(ScriptedNetwork<NodeCore>.Hold repairs, Version version) {
    var first = repairs.held().getFirst();
    long call = ((Read) first.message()).call();
    assertThat(repairs.held()).anyMatch(asked -> asked.to() != first.to());
    cluster.deliver(3 - first.to(), 3, new ReadResult(call, Status.OK, List.of(version), 0));
  }

  private void answerUpTo(long nextId, ScriptedNetwork<NodeCore>.Hold reads, Version... versions) {
    cluster.runUntil(() -> !reads.held().isEmpty());
    var asked = reads.held().getFirst();
    long call = ((Read) asked.message()).call();
    cluster.deliver(asked.to(), 3, new ReadResult(call, Status.OK, List.of(versions), nextId));
  }

  private String exactly(long... numbers) {
    long[] ids = Arrays.stream(numbers).map(_ -> a).toArray();
    return text(cluster.read(3, IDENTITY, new Exactly(ids, numbers)).versions());
  }

  private String replicaNow() {
    return cluster.replica(3, cluster.status(1).commitNumber());
  }

  private long reportedCheckpoint() {
    return cluster.sent(Report.class, 3, 1).getLast().replicas().getFirst().checkpointed();
  }

  private void assertDoesNotCount() {
    assertThat(cluster.probe(3)).isEqualTo(Status.NOT_READY);
  }
}
