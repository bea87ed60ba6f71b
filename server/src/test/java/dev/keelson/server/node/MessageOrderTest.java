package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.node.loop.Threading;
import dev.keelson.server.wire.PeerMessage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, whose agents and connections keep moving between threads. */
@Timeout(120)
class MessageOrderTest {
  private static final int MOVES = 12;

  @TempDir Path folder;

  /** So a release stays behind the request for a decision that its gateway sent first. */
  @Test
  void aGatewaysMessagesReachTheSequencerInOrder() throws Exception {
    NodeConfig first = Puppet.config(1, folder);
    NodeConfig second = Puppet.config(2, folder);
    Counting one = new Counting(second);
    Counting two = new Counting(first);
    Node nodeOne = Node.start(first, Threading.RESTLESS, one::start);
    Node nodeTwo = Node.start(second, Threading.RESTLESS, two::start);
    try (nodeOne;
        nodeTwo) {
      Puppet.await(() -> one.hasSeenEnough() && two.hasSeenEnough());
    }

    assertThat(nodeOne.awaitStop()).isEmpty();
    assertThat(nodeTwo.awaitStop()).isEmpty();
    assertThat(one.overtaken + two.overtaken).isZero();
  }

  /** Its gateway sends rising numbers to the other node's sequencer. */
  private static final class Counting implements NodeLogic {
    private final NodeConfig other;
    private Host host;
    private PeerSender sender;
    private long sent;
    private volatile long moves;
    private volatile long received;
    volatile long overtaken;

    Counting(NodeConfig other) {
      this.other = other;
    }

    NodeLogic start(Host started, Recovered unused) {
      host = started;
      sender = host.senderFor(1);
      host.locate(other.node(), other.advertise());
      return this;
    }

    boolean hasSeenEnough() {
      return moves >= MOVES && received > 1000;
    }

    @Override
    public List<GatewayLogic> gateways() {
      return List.of(
          new GatewayLogic() {
            @Override
            public long step() {
              for (int i = 0; i < 10; i++) {
                sender.send(other.node(), new PeerMessage.Release("", ++sent));
              }
              return host.nowMicros() + 1000;
            }

            @Override
            public ClientLink.Listener onConnect(ClientLink link) {
              throw new AssertionError();
            }

            @Override
            public boolean isBackedUp() {
              return false;
            }
          });
    }

    @Override
    public int agent() {
      return SEQUENCER;
    }

    @Override
    public void onMessage(int from, PeerMessage message) {
      long number = ((PeerMessage.Release) message).reservation();
      if (number <= received) {
        overtaken = number;
      }
      received = number;
    }

    @Override
    public long step() {
      moves =
          host.counters().stream()
              .filter(counter -> counter.name().equals("gateway_moves"))
              .mapToLong(NodeStatus.Measure::value)
              .sum();
      return host.nowMicros() + 50_000;
    }

    @Override
    public void onLinkDown(int node) {}

    @Override
    public void onDurable(long ticket) {}

    @Override
    public NodeStatus status() {
      return Puppet.statusOf(3 - other.node(), 0);
    }
  }
}
