package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Read;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica of shard 0 moves to the one node of four that has none. */
class MoveGuardsTest {
  private final Cluster cluster = new Cluster(4);
  private final List<Integer> before = shard().replicas();
  private final int leaving = before.stream().filter(node -> node > 2).findFirst().orElseThrow();
  private final int joining =
      IntStream.rangeClosed(1, 4).filter(node -> !before.contains(node)).findFirst().orElseThrow();

  @Test
  void commitIsRefusedIfItsShardMovedDuringStaging() {
    Client client = cluster.connect(2);
    Decide late = cluster.stageOnly(client, client.transaction(put(cluster.a, "1")));
    startMove();
    cluster.runUntil(() -> shard().replicas().contains(joining));

    assertThat(cluster.decide(late).toString()).contains("UNAVAILABLE", "moved");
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

  private void startMove() {
    cluster.connect(1, "admin").ask(new Request.Admin.DrainNode(leaving));
  }

  private NodeStatus.Shard shard() {
    return cluster.status(1).shards().getFirst();
  }
}
