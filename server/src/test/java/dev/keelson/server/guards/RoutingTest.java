package dev.keelson.server.guards;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.core.NodeCore;
import dev.keelson.server.gateway.Gateway;
import dev.keelson.server.gateway.ToGateway;
import dev.keelson.server.wire.PeerMessage;
import org.junit.jupiter.api.Test;

/** The orderings between agents that safety rests on. */
class RoutingTest {
  private final Cluster cluster = new Cluster();
  private final NodeCore leader = cluster.node(1).logic();
  private final Gateway gateway = leader.gateways().getFirst();

  @Test
  void aReadIndexThatOvertakesItsCommitsHaltsTheNode() {
    assertThatThrownBy(() -> gateway.onMessage(new ToGateway.Present(0, cluster.created + 1, 0)))
        .hasMessageContaining("I3");
  }

  @Test
  void anAppliedIndexThatOvertakesItsCommitsHaltsTheNode() {
    var state = new ToGateway.LogState(1, 1, Long.MAX_VALUE, cluster.created + 1, false, false);

    assertThatThrownBy(() -> gateway.onMessage(state)).hasMessageContaining("I5");
  }

  @Test
  void aReleaseTakesTheLaneAndTheMailboxOfTheRequestForADecision() {
    Client client = cluster.connect(2);
    PeerMessage decide = cluster.stageOnly(client, client.transaction(Client.put(cluster.a, "1")));
    PeerMessage release = new PeerMessage.Release("ann", 1);

    assertThat(release.bulk()).isEqualTo(decide.bulk());
    assertThat(leader.receiverOf(2, release))
        .isSameAs(leader.receiverOf(2, decide))
        .isSameAs(leader.sequencer());
  }
}
