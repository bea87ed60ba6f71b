package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.IDENTITY;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.replication.Raft.FOUNDING_VOTER_CHANGES;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.AskVote;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Install;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.SnapshotPiece;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node promised before a crash still holds after it, with or without a checkpoint. */
class RecoveryGuardsTest {
  private final Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final Client writer = cluster.connect(2);

  @Test
  void commitsSurviveAPowerCutBeforeAnyCheckpoint() {
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    writer.commit(put(a, "1"), delete(cluster.b));
    restartAll();
    assertThat(cluster.connect(3).readPage()).isEqualTo("1,DELETED");
  }

  @Test
  void checkpointKeepsWritesThatAreStagedAndUndecided() {
    Decide request = cluster.stageOnly(writer, writer.transaction(put(a, "1")));
    cluster.nodes().forEach(node -> cluster.awaitCheckpoint(node.id));
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    assertThat(cluster.decide(request)).isInstanceOf(Reply.Committed.class);
    restartAll();

    assertThat(cluster.connect(3).readPage()).isEqualTo("1,0");
  }

  @Test
  void checkpointKeepsEntriesThatAreAcknowledgedAndUnapplied() {
    long applied = cluster.sent(Append.class, 1, 3).getLast().commitIndex();
    var news =
        cluster.hold(
            e -> e.to() == 3 && e.message() instanceof Append m && m.commitIndex() > applied);
    writer.commit(put(a, "1"));
    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();

    assertThat(cluster.deliver(1, 3, news.held().getFirst().message()))
        .anyMatch(answer -> answer instanceof Appended appended && appended.accepted());
  }

  @Test
  void checkpointKeepsTheTermOfAVote() {
    cluster.isolate(3);
    cluster.run(300);
    long term = cluster.status(3).term() + 5;
    cluster.deliver(
        2, 3, new AskVote(IDENTITY, term, 1, false, 999, term - 1, false, FOUNDING_VOTER_CHANGES));
    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();

    assertThat(cluster.status(3).term()).isEqualTo(term);
  }

  @Test
  void checkpointKeepsOutcomesLocksAndRevocations() {
    Request.Commit commit = writer.transaction(put(a, "1"));
    Reply outcome = writer.ask(commit);
    writer.ask(writer.locking(1, a));
    cluster.connect(1, "admin").ask(new Request.Admin.Revoke("eve"));
    cluster.awaitCheckpoint(1);
    restartAll();

    Client again = cluster.connect(1);
    assertThat(again.ask(new Request.Resolve(commit.id()))).isEqualTo(outcome);
    assertThat(again.ask(new Request.Inspect(a))).isInstanceOf(Reply.Holder.class);
    assertRefused(new Client(cluster, 1, "eve").ask(Client.opening(0, 0, 0)), Reason.DENIED);
  }

  @Test
  void checkpointKeepsDecisionsThatItsReplicaHasYetToApply() {
    var stages = cluster.hold(Stage.class, 2, 3);
    var repairs = cluster.hold(Read.class, 3, ANY);
    cluster.node(1).checkpointsStalled = true;
    long number = writer.commit(put(a, "1"));
    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();
    stages.discard();
    repairs.discard();
    cluster.awaitReady();

    assertThat(cluster.replica(3, number)).isEqualTo("1,0");
  }

  @Test
  void replicaResumesInTheMiddleOfABatch() {
    Decide first = cluster.stageOnly(writer, writer.transaction(put(a, "1")));
    cluster.hold(Stage.class, 2, 3);
    Decide second = cluster.stageOnly(writer, writer.transaction(put(cluster.b, "2")));
    var repairs = cluster.hold(Read.class, 3, ANY);
    cluster.node(1).checkpointsStalled = true; // Or the batch could be settled, and be copied.
    cluster.node(1).logic().onMessage(STRANGER, first);
    cluster.decide(second);
    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();
    repairs.discard();
    cluster.awaitReady();

    assertThat(cluster.measure(3, "versions_repaired")).isEqualTo(1);
    assertThat(cluster.replica(3, cluster.created + 2)).isEqualTo("1,2");
  }

  @Test
  void decisionsAreKeptUntilAMajorityHasCheckpointedThem() {
    cluster.awaitSettled();
    cluster.node(2).checkpointsStalled = true;
    cluster.node(3).checkpointsStalled = true;
    writer.commit(put(a, "1"));
    cluster.run(3000);
    assertThat(cluster.measure(1, "unsettled_batches")).isEqualTo(1);

    cluster.node(3).checkpointsStalled = false;
    cluster.awaitSettled();
  }

  @Test
  void decisionOnTwoShardsIsKeptUntilBothHaveSettledIt() {
    cluster.awaitSettled();
    cluster.node(1).checkpointsStalled = true;
    cluster.hold(
        e ->
            e.to() == 3
                && e.message() instanceof Stage s
                && s.parts().stream().anyMatch(part -> part.shard() == 1));
    cluster.hold(Read.class, 3, ANY);
    writer.commit(put(a, "1"), put(cluster.z, "1"));
    cluster.run(3000);

    assertThat(cluster.measure(1, "unsettled_batches")).isEqualTo(1);
  }

  @Test
  void oneCheckpointRunsAtATime() {
    cluster.node(3).checkpointsStalled = true;
    cluster.runUntil(cluster.node(3)::isCheckpointing);
    long started = cluster.measure(3, "checkpoints");
    writer.commit(put(a, "1"));
    cluster.run(2000);

    assertThat(cluster.measure(3, "checkpoints")).isEqualTo(started);
  }

  @Test
  void emptyNodeStoresNoCheckpoint() {
    cluster.isolate(3);
    cluster.node(3).wipe();
    cluster.node(3).start();
    cluster.run(11_000);

    assertThat(cluster.measure(3, "checkpoints")).isZero();
  }

  @Test
  void nodeHaltsOnASnapshotThatLacksWhatItHasApplied() {
    cluster.isolate(3);
    var otherHistory =
        (WalRecord.Snapshot)
            Genesis.create(IDENTITY, List.of(new Topology.Node(3, "n3", "", false)), 2, 1);
    long term = cluster.status(3).term() + 1;
    var snapshot = new LogSnapshot(999, term, List.of(3), otherHistory.snapshot().state());
    var install = new Install(IDENTITY, term, SnapshotPiece.of(snapshot, 0));

    assertThatIllegalStateException()
        .isThrownBy(() -> cluster.deliver(1, 3, install))
        .withMessage(Raft.DIVERGED);
  }

  private void restartAll() {
    cluster.nodes().forEach(ScriptedNode::restart);
    cluster.awaitReady();
  }
}
