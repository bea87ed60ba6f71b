package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.gateway.session.TestSessions;
import dev.keelson.server.gateway.values.HotObjects;
import dev.keelson.server.gateway.values.Values;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.ManualHost;
import dev.keelson.server.support.Ticker;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway whose core answers no read index. */
class ReadIndexTest {
  private static final long LONG_AFTER_THE_START = 60_000_000;

  @Test
  void sessionsAreSentToOtherNodes() {
    assertThat(sessionAfterAStall(3, AgentContext.TICK_MICROS).closed).isTrue();
  }

  @Test
  void aClustersOnlyNodeKeepsItsSessions() {
    assertThat(sessionAfterAStall(1, AgentContext.TICK_MICROS).closed).isFalse();
  }

  @Test
  void aGatewayThatLagsItselfKeepsItsSessions() {
    assertThat(sessionAfterAStall(3, GatewayLimits.STALLED_MICROS / 2).closed).isFalse();
  }

  private static Session sessionAfterAStall(int nodes, long stepMicros) {
    AgentContext context = new ManualHost().context(Tuning.forHeap(1 << 30));
    List<Topology.Node> members =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(node -> new Topology.Node(node, "node" + node + ":7400", "", false))
            .toList();
    LedgerView feed = new LedgerView(64);
    feed.skipTo(new Ledger(Ledger.Image.founded(77, new Topology(members, List.of(), 0))));
    Values values = new Values(context, feed, new HotObjects(feed), new ShardReader(context, feed));
    Sessions sessions = new Sessions(context, feed, values);
    Session session = sessions.connect(TestSessions.unheard(1).link);
    sessions.open(session);
    Ticker ticker = new Ticker();
    ReadIndex readIndex =
        new ReadIndex(context, new CoreLink(context, new DeafCore()), feed, sessions, ticker);

    for (long micros = 0; micros <= GatewayLimits.STALLED_MICROS; micros += stepMicros) {
      assertThat(ticker.isDue(LONG_AFTER_THE_START + micros)).isTrue();
      readIndex.tick(LONG_AFTER_THE_START + micros, true);
    }
    readIndex.tick(LONG_AFTER_THE_START + GatewayLimits.STALLED_MICROS + 1, true);
    return session;
  }

  private static final class DeafCore implements Mailbox<ToCore> {
    @Override
    public void send(ToCore message) {}

    @Override
    public boolean isFull() {
      return false;
    }
  }
}
