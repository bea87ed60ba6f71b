package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.Report;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of shard 0 moves to the one node of four that has none. */
class MoveGuardsTest {
  private final Cluster cluster = new Cluster(4);
  private final List<Integer> before = shard().replicas();
  private final int leaving = before.stream().filter(node -> node > 2).findFirst().orElseThrow();
  private final int joining =
      IntStream.rangeClosed(1, 4).filter(node -> !before.contains(node)).findFirst().orElseThrow();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesAreMeasuredOnlyWhileAReplicaFindsNoRoom(boolean hasDied) {
    cluster.nodes().forEach(node -> node.diskFull = true);
    cluster.run(5000);
    assertThat(cluster.node(1).measuresCopies).isFalse();
    if (hasDied) {
      cluster.node(leaving).crash();
      cluster.run(300_000);
    } else {
      cluster.connect(1, "admin").ask(new Request.Admin.DrainNode(leaving));
    }
    cluster.run(15_000);
    assertThat(shard().replicas()).contains(leaving);
    assertThat(cluster.node(1).measuresCopies).isTrue();

    cluster.nodes().forEach(node -> node.diskFull = false);
    cluster.runUntil(() -> shard().replicas().contains(joining));
    cluster.runUntil(() -> !cluster.node(1).measuresCopies);
  }

  @Test
  void commitIsRefusedIfItsShardMovedDuringStaging() {
    Client client = cluster.connect(2);
    Decide late = cluster.stageOnly(client, client.transaction(put(cluster.a, "1")));
    startMove();
    cluster.runUntil(() -> shard().replicas().contains(joining));

    assertThat(cluster.decide(late).toString()).contains("UNAVAILABLE", "moved");
  }

  @Test
  void deferredCommitIsNumberedBeforeItsShardMoves() {
    deferWhileTheShardMoves(() -> {});

    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created + 1);
  }

  @Test
  void oldReplicaStaysUntilMostOfTheNewOnesHaveCheckpointedADeferredCommit() {
    deferWhileTheShardMoves(() -> cluster.nodes().forEach(node -> node.checkpointsStalled = true));

    cluster.run(2000);

    assertThat(cluster.replica(leaving, cluster.created + 1)).isEqualTo("1,0");
  }

  @Test
  void newReplicaCountsOnlyOnceItHasTheShard() {
    var copying = cluster.hold(Read.class, joining, ANY);
    startMove();
    cluster.runUntil(() -> !copying.held().isEmpty());
    cluster.run(2000);
    assertThat(shard().replicas()).isEqualTo(before);

    copying.discard();
    cluster.runUntil(() -> shard().replicas().contains(joining));
    assertThat(cluster.replica(joining, cluster.status(1).commitNumber())).isEqualTo("0,0");
  }

  @Test
  void oldReplicaStaysUntilMostOfTheNewOnesHaveCheckpointed() {
    before.forEach(node -> cluster.node(node).checkpointsStalled = true);
    long number = cluster.connect(2).commit(put(cluster.a, "1"));
    startMove();
    cluster.runUntil(() -> shard().replicas().contains(joining));
    cluster.run(2000);

    assertThat(cluster.replica(leaving, number)).isEqualTo("1,0");
  }

  /** Ends once the joining node has become a replica, which is while the commit is deferred. */
  private void deferWhileTheShardMoves(Runnable beforeTheCommit) {
    var copying = cluster.hold(Read.class, joining, ANY);
    startMove();
    cluster.runUntil(() -> !copying.held().isEmpty());
    var reports = cluster.hold(Report.class, joining, ANY);
    copying.discard();
    cluster.run(3000);
    beforeTheCommit.run();
    ObjectSet object = ObjectSet.of(cluster.a);
    Client client = cluster.connect(1);
    client.ask(new Request.Reserve(1, object, ObjectSet.EMPTY, 900, 2000, List.of(), false));
    client.ask(new Request.Reserve(2, ObjectSet.EMPTY, object, 0, 1000, List.of(), true));
    Request.Commit commit = Cluster.with(client.transaction(put(cluster.a, "1")), "defers", true);
    var _ = client.send(Cluster.with(commit, "reservation", 2L));
    cluster.runUntil(() -> cluster.measure(1, "commits_deferred") == 1);
    reports.release();
    cluster.runUntil(() -> shard().replicas().contains(joining));
  }

  private void startMove() {
    cluster.connect(1, "admin").ask(new Request.Admin.DrainNode(leaving));
  }

  private NodeStatus.Shard shard() {
    return cluster.status(1).shards().getFirst();
  }
}
