package dev.keelson.testkit.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ScrubTest {
  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Long, byte[]> objects = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom(5);
  private final List<NodeConfig> configs = new ArrayList<>();
  private final Tuning tuning = Tuning.forHeap(64 << 20);

  @BeforeEach
  void start() throws Exception {
    for (int node = 1; node <= 3; node++) {
      configs.add(NodeConfig.of(node, LoopbackPorts.reserve(), folder.resolve("n" + node)));
    }
    Node.found(
        configs.getFirst(),
        configs.stream().map(c -> new Topology.Node(c.node(), c.advertise(), "", false)).toList(),
        1,
        3);

    configs.forEach(config -> nodes.add(Node.start(config, tuning)));
  }

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageIsRepairedFromAPeerWhetherTheScrubOrAReadFindsIt(boolean read) throws Exception {
    String address = configs.getFirst().advertise();
    ClientOptions options = ClientOptions.of(address).withCacheBytes(0);
    try (Database db = Database.connect(options);
        Admin admin = Admin.connect(options)) {
      for (int i = 0; i < 40; i++) {
        byte[] value = new byte[300_000];
        random.nextBytes(value);
        objects.put(db.update(tx -> tx.create(value)), value);
      }
      await(admin, address, "store_checkpointed_bytes", bytes -> bytes > 2_000_000);
      nodes.removeFirst().close();
      damageFirstTable(configs.getFirst().data().resolve("store"));
      nodes.add(Node.start(configs.getFirst(), tuning));

      if (read) {
        while (!admin.status(address).waiting().isEmpty()) {
          Thread.sleep(50);
        }
        assertWhole(options);
      }
      await(admin, address, "store_damaged_blocks", blocks -> blocks > 0);
      await(admin, address, "pages_repaired", pages -> pages > 0);
      await(admin, address, "damaged_pages", pages -> pages == 0);
    }
    assertWhole(options);
    try (Admin admin = Admin.connect(options)) {
      // The history that rested on the damaged block is mended too.
      List<String> waiting = admin.status(address).waiting();
      while (waiting.equals(List.of("is fetching history from the other nodes"))) {
        Thread.sleep(50);
        waiting = admin.status(address).waiting();
      }
      assertThat(waiting).as("the node has not halted").isEmpty();
    }
  }

  @Test
  void aBaselineOutlastsAFlippedBitOnEachNodeInTurn() throws Exception {
    try (Database db = Database.connect(ClientOptions.of(configs.getFirst().advertise()))) {
      for (int i = 0; i < 3; i++) {
        byte[] value = new byte[2000];
        random.nextBytes(value);
        objects.put(db.update(tx -> tx.createApart(value)), value);
      }
      db.history().keep("approved");
      db.write(tx -> objects.keySet().forEach(id -> tx.overwrite(id, new byte[1])));
      db.history().keep("built");
    }
    for (NodeConfig config : configs) {
      try (Admin admin = Admin.connect(ClientOptions.of(config.advertise()))) {
        await(admin, config.advertise(), "history_disk_bytes", bytes -> bytes > 6000);
      }
    }
    for (NodeConfig config : configs) {
      ClientOptions options = ClientOptions.of(config.advertise()).withCacheBytes(0);
      nodes.removeFirst().close();
      flipABitOf(objects.values().iterator().next(), config.data());
      nodes.add(Node.start(config, tuning));
      try (Admin admin = Admin.connect(options)) {
        await(admin, config.advertise(), "history_versions_fetched", versions -> versions > 0);
        await(admin, config.advertise(), "history_fetching", shards -> shards == 0);
      }
    }

    try (Database db = Database.connect(ClientOptions.of(configs.getFirst().advertise()));
        Snapshot approved = db.history().asOf("approved")) {
      Map<Long, byte[]> found = new LinkedHashMap<>();
      approved.scan(found::put);
      assertThat(found).containsExactlyInAnyOrderEntriesOf(objects);
    }
  }

  /** Wherever the store or the history has this value. */
  private static void flipABitOf(byte[] value, Path data) throws IOException {
    int flips = 0;
    for (String folder : List.of("store", "history")) {
      for (File file : data.resolve(folder).toFile().listFiles()) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        int at = new String(bytes, ISO_8859_1).indexOf(new String(value, ISO_8859_1));
        if (at >= 0) {
          bytes[at] ^= 1;
          Files.write(file.toPath(), bytes);
          flips++;
        }
      }
    }
    assertThat(flips).isPositive();
  }

  private void assertWhole(ClientOptions options) {
    try (Database db = Database.connect(options)) {
      objects.forEach(
          (id, value) -> assertThat(db.<byte[]>read(view -> view.get(id))).isEqualTo(value));
    }
  }

  private static void damageFirstTable(Path store) throws IOException {
    Path table =
        Stream.iterate(1, number -> number + 1)
            .map(number -> store.resolve("table-" + number))
            .filter(path -> path.toFile().exists())
            .findFirst()
            .orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
      file.seek(1000);
      file.write(new byte[4096]);
    }
  }

  private static void await(Admin admin, String address, String name, LongPredicate wanted)
      throws InterruptedException {
    while (true) {
      NodeStatus status = admin.status(address);
      if (Stream.concat(status.counters().stream(), status.gauges().stream())
          .anyMatch(measure -> measure.name().equals(name) && wanted.test(measure.value()))) {
        return;
      }
      Thread.sleep(50);
    }
  }
}
