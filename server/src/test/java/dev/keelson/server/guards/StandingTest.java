package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus.Standing;
import dev.keelson.server.wire.PeerMessage.Read;
import org.junit.jupiter.api.Test;

/** What a node says of the majorities that cannot count on it. */
class StandingTest {
  private final Cluster cluster = new Cluster();

  @Test
  void followersNoticeThatTheirIdleLinkIsCut() {
    cluster.run(7000);
    assertThat(cluster.status(2).standing()).isEqualTo(Standing.GOOD);

    var cut = cluster.hold(envelope -> envelope.from() == 3 && envelope.to() == 2);
    cluster.run(7000);
    assertThat(cluster.status(2).standing().unheard()).containsExactly(3);

    cut.discard();
    cluster.runUntil(() -> cluster.status(2).standing().equals(Standing.GOOD));
  }

  @Test
  void aNodeSaysThatItsDiskHangsEvenIfAllDo() {
    cluster.nodes().forEach(node -> node.logStalled = true);
    cluster.run(7000);
    assertThat(cluster.measure(1, "disk_hung")).isOne();

    cluster.nodes().forEach(node -> node.logStalled = false);
    cluster.runUntil(() -> cluster.measure(1, "disk_hung") == 0);
  }

  @Test
  void aNodeWithANewDiskNamesTheShardsThatItLacks() {
    cluster.connect(1).commit(put(cluster.a, "1"));
    cluster.awaitSettled();
    var copying = cluster.hold(Read.class, 3, ANY);
    cluster.node(3).wipe();
    cluster.node(3).start();
    cluster.run(1000);
    assertThat(cluster.status(3).standing().shardsBehind()).contains(0);

    copying.discard();
    cluster.runUntil(() -> cluster.status(3).standing().equals(Standing.GOOD));
  }
}
