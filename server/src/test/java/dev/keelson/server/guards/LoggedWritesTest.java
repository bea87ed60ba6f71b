package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Client.text;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.PeerMessage.StageFirst;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Commits whose writes ride in the sequencer's log. */
class LoggedWritesTest {
  private static final long SMALL = 1 << 10;

  @Nested
  class WhereTheVotersAreTheReplicas {
    private final Cluster cluster = new Cluster(3, SMALL);
    private final Client ann = cluster.connect(2);
    private final long a = cluster.a;

    @Test
    void smallCommitIsNotStagedAndSurvivesEveryNodesCrash() {
      long number = ann.commit(put(a, "1"), put(cluster.z, "1"));
      cluster.nodes().forEach(ScriptedNode::restart);
      cluster.awaitReady();

      assertThat(cluster.sent(Stage.class, ANY, ANY)).isEmpty();
      assertThat(List.of(1, 2, 3)).allMatch(node -> cluster.replica(node, number).equals("1,0"));
    }

    @Test
    void largeCommitIsStaged() {
      ann.commit(put(a, "x".repeat((int) SMALL)));
      assertThat(cluster.sent(Stage.class, 2, 3)).hasSize(1);
    }

    @Test
    void nodeThatMissedTheEntryGetsItsWritesFromAPeer() {
      var cut = cluster.isolate(3);
      long number = ann.commit(put(a, "1"));
      cut.discard();
      cluster.run(300);

      assertThat(cluster.replica(3, number)).isEqualTo("1,0");
      assertThat(cluster.measure(3, "versions_repaired")).isEqualTo(1);
    }

    @Test
    void writesThatWereNeverAppliedOutliveASnapshot() {
      assertThat(writesAfterSnapshot(false, false)).isEqualTo("1");
    }

    @Test
    void writesThatWereNeverCheckpointedOutliveASnapshotAndACrash() {
      assertThat(writesAfterSnapshot(true, true)).isEqualTo("1");
    }

    @Test
    void commitIsStagedWhileAReplicaCannotTakeMore() {
      cluster.node(3).diskOverfull = true;
      cluster.run(300);
      long number = ann.commit(put(a, "1"));

      assertThat(cluster.sent(StageFirst.class, 1, 2)).hasSize(1);
      assertThat(cluster.replica(1, number)).isEqualTo("1,0");
    }

    @Test
    void smallCommitDoesNotReachAFullReplicaThroughTheLog() {
      cluster.node(3).diskFull = true;
      cluster.run(300);
      assertThat(ann.ask(ann.transaction(put(a, "1")))).asString().contains("out of disk space");

      cluster.node(3).diskFull = false;
      cluster.run(3000);
      long number = ann.commit(put(a, "2"));
      cluster.run(300);
      assertThat(cluster.replica(3, number)).isEqualTo("2,0");
    }

    @Test
    void commitsThatHaveWaitedTogetherMakeNoHugeEntry() {
      Cluster roomy = new Cluster(3, 64 << 10);
      Client writer = roomy.connect(2);
      for (int i = 0; i < 3; i++) {
        writer.commit(blind(roomy.a, "hot"));
      }
      Client reader = reserveA(roomy);
      List<CompletableFuture<Reply>> waiting = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        // A gateway sends the log any number of commits that have reserved a hot object.
        Request.Commit commit = writer.transaction(blind(roomy.a, "x".repeat(60_000)));
        waiting.add(writer.send(Cluster.with(commit, "reservation", 2L + i)));
      }
      roomy.runUntil(() -> roomy.measure(1, "commits_parked") == waiting.size());
      assertThat(roomy.sent(StageFirst.class, 1, 2)).as("sent back to be staged").isNotEmpty();

      var _ = reader.send(new Request.Release(1));

      assertThat(waiting).allMatch(one -> writer.await(one) instanceof Reply.Committed);
      assertNoHugeEntry(roomy);
    }

    @Test
    void plainCommitsThatHaveWaitedTogetherMakeNoHugeEntry() {
      Cluster roomy = new Cluster(3, 64 << 10);
      Client reader = reserveA(roomy);
      Client writer = roomy.connect(2);
      List<CompletableFuture<Reply>> waiting = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        waiting.add(writer.send(writer.transaction(blind(roomy.a, "x".repeat(60_000)))));
      }
      roomy.runUntil(() -> roomy.measure(1, "commits_parked") == waiting.size());

      var _ = reader.send(new Request.Release(1));

      assertThat(waiting).allMatch(one -> writer.await(one) instanceof Reply.Committed);
      assertNoHugeEntry(roomy);
    }

    @Test
    void fullDisksRefuseIt() {
      cluster.nodes().forEach(node -> node.diskFull = true);
      cluster.run(300);
      assertRefused(ann.ask(ann.transaction(put(a, "1"))), Reply.Reason.OVERLOADED);
    }

    private static Client reserveA(Cluster roomy) {
      Client reader = roomy.connect(1, "reader");
      reader.ask(
          new Request.Reserve(
              1, ObjectSet.of(roomy.a), ObjectSet.EMPTY, 900, 2000, List.of(), false));
      return reader;
    }

    private static void assertNoHugeEntry(Cluster roomy) {
      assertThat(roomy.sent(Append.class, 1, 2).stream().flatMap(one -> one.entries().stream()))
          .allMatch(entry -> entry.weight() < 2 << 20);
    }

    /** Node 3 holds an entry, falls far behind, and then can get nothing from other replicas. */
    private String writesAfterSnapshot(boolean applies, boolean crashes) {
      cluster.nodes().forEach(node -> node.checkpointsStalled = true);
      if (!applies) {
        cluster.hold(
            envelope ->
                envelope.to() == 3
                    && envelope.message() instanceof Append append
                    && append.entries().isEmpty());
      }
      long number = ann.commit(put(a, "1"));
      cluster.settle();
      var cut = cluster.isolate(3);
      cluster.hold(Read.class, 3, ANY);
      assertThat(cluster.status(3).commitNumber()).isEqualTo(applies ? number : number - 1);
      cluster.overflowLog();
      cut.discard();
      cluster.runUntil(() -> cluster.status(3).commitNumber() > number);
      assertThat(cluster.measure(1, "snapshots_sent")).isGreaterThan(2);
      if (crashes) {
        cluster.run(10);
        cluster.node(3).restart();
        cluster.run(100);
      }
      Exactly version = new Exactly(new long[] {a}, new long[] {number});
      return text(cluster.read(3, Cluster.IDENTITY, version).versions());
    }
  }

  /** Shard 0 is on nodes 1 to 3, and all five vote. */
  @Nested
  class Elsewhere {
    private final Cluster cluster = new Cluster(5, SMALL);
    private final Client ann = cluster.connect(4);
    private final long a = cluster.a;

    @Test
    void onlyAHotObjectGoesInTheLog() {
      heat();
      assertThat(cluster.sent(Stage.class, 4, 2)).hasSize(2);
      ann.commit(put(a, "hot"));
      assertThat(cluster.sent(Stage.class, 4, 2)).hasSize(2);
    }

    @Test
    void itIsNotAcknowledgedOrResolvedUntilItsShardsMajorityHasIt() {
      long before = heat();
      cluster.node(2).logStalled = true;
      cluster.node(3).logStalled = true;
      Request.Commit request = ann.transaction(put(a, "1"));
      var commit = ann.send(request);
      var resolve = ann.send(new Request.Resolve(request.id()));
      cluster.run(100);
      assertThat(cluster.status(4).commitNumber()).isEqualTo(before + 1);
      assertThat(commit).isNotDone();
      assertThat(resolve).isNotDone();

      cluster.node(3).logStalled = false;
      assertThat(ann.await(commit)).isEqualTo(new Reply.Committed(before + 1));
      assertThat(ann.await(resolve)).isEqualTo(new Reply.Committed(before + 1));
    }

    @Test
    void replicasThatMissedItGetItFromTheLogsSnapshot() {
      heat();
      cluster.nodes().forEach(node -> node.checkpointsStalled = true);
      var cut = cluster.isolate(3);
      cluster.hold(Read.class, 3, ANY);
      long number = ann.commit(put(a, "1"));
      cluster.overflowLog();
      cut.discard();
      cluster.runUntil(() -> cluster.status(3).commitNumber() > number);

      assertThat(cluster.replica(3, number)).isEqualTo("1,0");
    }

    @Test
    void itIsNotLoggedWhileItsShardHasNoMajority() {
      heat();
      cluster.isolate(2);
      cluster.isolate(3);
      cluster.run(450);
      long before = ann.commit(put(cluster.z, "elsewhere"));
      assertRefused(ann.ask(ann.transaction(put(a, "1"))), Reply.Reason.UNAVAILABLE);
      assertThat(cluster.status(1).commitNumber()).isEqualTo(before);
    }

    private long heat() {
      ann.commit(put(a, "second change"));
      return ann.commit(put(a, "third change"));
    }
  }
}
