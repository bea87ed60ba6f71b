package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenesisTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void shardsBeginWithTheCopiesThatWereAskedFor(int copies) {
    List<Topology.Node> nodes =
        IntStream.rangeClosed(1, 5)
            .mapToObj(n -> new Topology.Node(n, "n" + n, "", false))
            .toList();
    var first = (WalRecord.Snapshot) Genesis.create(1, nodes, 4, copies, new Command.FixCopies());

    Ledger ledger = new Ledger(Feed.CODEC.decode(first.snapshot().state()).ledger());
    assertThat(ledger.topology().shards())
        .hasSize(4)
        .allSatisfy(shard -> assertThat(shard.replicas()).hasSize(copies));
  }
}
