package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At 40,000 commits a second, a database reaches 2^40 in 318 days, and 2^52 in 3,500 years. */
@Timeout(120)
class HighCommitNumbersTest {
  private static final Tuning TUNING = Tuning.forHeap(64 << 20);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {40, 52})
  void theHistoryGoesOnPastAPowerOfTwo(int bits) throws Exception {
    NodeConfig config = NodeConfig.of(1, LoopbackPorts.reserve(), folder);
    Topology.Node member = new Topology.Node(1, config.advertise(), "", false);
    Node.found(config, List.of(member), 1, 1, new Command.SkipTo((1L << bits) - 10));
    ClientOptions options = ClientOptions.of(config.advertise()).withCacheBytes(0);
    List<Long> numbers = new ArrayList<>();
    long id;
    try (Node _ = Node.start(config, TUNING);
        Database db = Database.connect(options);
        Admin admin = Admin.connect(options)) {
      id = db.update(tx -> tx.create(new byte[0]));
      for (int length = 1; length <= 20; length++) {
        byte[] value = new byte[length];
        numbers.add(db.write(tx -> tx.put(id, value)));
      }
      // A revocation calls for a checkpoint, so a restart must read the history from its files.
      for (String name : List.of("first", "second")) {
        long before = checkpoints(admin.status(config.advertise()));
        admin.revoke(name);
        while (checkpoints(admin.status(config.advertise())) == before) {
          Thread.sleep(10);
        }
      }
    }
    assertThat(numbers).contains(1L << bits);

    try (Node _ = Node.start(config, TUNING);
        Database db = Database.connect(options)) {
      assertThat(db.history().commitsAfter(numbers.getFirst() - 1).map(Commit::number))
          .isEqualTo(numbers);
      for (long number : numbers) {
        assertThat(db.history().commit(number).number()).isEqualTo(number);
        try (Snapshot past = db.history().asOf(number)) {
          assertThat(past.get(id)).hasSize(numbers.indexOf(number) + 1);
        }
      }
      assertThat(db.history().versions(id)).hasSize(numbers.size() + 1);
    }
  }

  private static long checkpoints(NodeStatus status) {
    return status.counters().stream()
        .filter(counter -> counter.name().equals("store_checkpoints"))
        .mapToLong(NodeStatus.Measure::value)
        .sum();
  }
}
