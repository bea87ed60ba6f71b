package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Version;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.ManualHost;
import org.junit.jupiter.api.Test;

class ValuesTest {
  private static final long ID = 640;

  @Test
  void aVersionThatReplacedAClientsCopyIsTheBaseOfTheNextDelta() {
    AgentContext context = new ManualHost().context(Tuning.forHeap(1 << 30));
    LedgerView feed = new LedgerView(64);
    Values values = new Values(context, feed, new HotObjects(feed), new ShardReader(context, feed));

    assertThat(values.shortened(version(2), 1).kind()).isEqualTo(Version.Kind.VALUE);
    assertThat(values.shortened(version(3), 2).kind()).isEqualTo(Version.Kind.DELTA);
  }

  private static Version version(int number) {
    byte[] value = new byte[100_000];
    value[0] = (byte) number;
    return Version.value(ID, number, value);
  }
}
