package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.disk.DamagedFiles;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.health.Dispensable;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.node.web.ClusterHealth;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 of three has stopped, and its checkpoint record is damaged. */
@Timeout(120)
class RepairingNodeTest {
  @TempDir Path folder;
  private final List<NodeConfig> configs = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private NodeConfig config;
  private Path data;

  @BeforeEach
  void damage() throws Exception {
    for (int node = 1; node <= 3; node++) {
      configs.add(
          NodeConfig.of(node, LoopbackPorts.reserve(), folder.resolve("n" + node))
              .withDiskLimitBytes(256 << 20));
    }
    config = configs.getFirst();
    data = config.data();
    Node.found(
        config,
        configs.stream().map(c -> new Topology.Node(c.node(), c.advertise(), "", false)).toList(),
        2,
        3);
    configs.forEach(one -> nodes.add(Node.start(one, Tuning.forHeap(64 << 20))));
    Puppet.await(() -> health().isHealthy() && Files.exists(data.resolve("peers")));
    nodes.getFirst().close();
    Files.writeString(data.resolve("store/checkpoint"), "not a checkpoint");
    Puppet.await(() -> Dispensable.objection(health(), 1).isEmpty());
  }

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
  }

  @Test
  void theNodeIsRefilledAndKeepsItsOldFiles() throws Exception {
    assertRepairs();
  }

  @Test
  void theClusterIsHealthyOnceTheOperatorHasTakenTheOldFilesAway() throws Exception {
    whileRunning(
        () -> {
          awaitRefill();
          Files.move(data.resolve("damaged"), folder.resolve("kept"));
          Puppet.await(() -> health().isHealthy());
        });
  }

  @Test
  void aRepairThatACrashInterruptedGoesOn() throws Exception {
    Path aside = Files.createDirectory(data.resolve("damaged"));
    Files.move(data.resolve("store"), aside.resolve("store"));

    assertRepairs();
  }

  @Test
  void theOldFilesAreKeptAndTheNodeDoesNotVoteWhileItCannotCatchUp() throws Exception {
    new DamagedFiles(Node.folderOf(config)).setAside();
    nodes.get(1).close();

    whileRunning(
        () -> {
          Puppet.await(() -> health().node(1).filter(Health.Member::up).isPresent());
          for (int poll = 0; poll < 50; poll++) {
            assertThat(health().state()).isEqualTo(Health.State.UNAVAILABLE);
            Thread.sleep(100);
          }
        });

    assertThat(data.resolve("damaged/store/checkpoint")).hasContent("not a checkpoint");
  }

  @Test
  void nothingMovesWhileAnotherNodeIsDown() {
    nodes.get(1).close();

    assertRefuses(config);
  }

  @Test
  void nothingMovesWithoutRoomForTwoCopies() throws IOException {
    assertRefuses(config.withDiskLimitBytes(2 * Space.sizeOf(data, Set.of())));
  }

  @Test
  void nothingMovesInACopyAtAnotherAddress() {
    assertRefuses(config.withAdvertise(LoopbackPorts.reserve()));
  }

  @Test
  void nothingMovesIfTheOthersBelongToAnotherDatabase() throws IOException {
    Path peers = data.resolve("peers");
    Files.writeString(peers, Files.readString(peers).replaceFirst("\\w{16}", "0".repeat(16)));

    assertRefuses(config);
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged/keelson-node", "quarantined", "retired"})
  void nothingMovesBesideAnEarlierRepairsFilesOrInABarredFolder(String note) throws IOException {
    Files.createDirectories(data.resolve(note).getParent());
    Files.writeString(data.resolve(note), "");

    assertRefuses(config);
  }

  private void assertRepairs() throws Exception {
    whileRunning(
        () -> {
          awaitRefill();
          for (int poll = 0; poll < 50; poll++) {
            assertThat(health().summary()).contains("Node 1", "`damaged`");
            Thread.sleep(100);
          }
        });
    assertThat(data.resolve("damaged/store/checkpoint")).hasContent("not a checkpoint");
    assertThat(data.resolve("damaged/log/mark")).exists();
  }

  private void awaitRefill() throws InterruptedException {
    Puppet.await(() -> health().settled() && health().summary().contains("`damaged`"));
  }

  private void assertRefuses(NodeConfig settings) {
    assertThatThrownBy(repairing(settings, Duration.ZERO)::run).matches(Node::needsOperator);
    assertThat(data.resolve("store/checkpoint")).hasContent("not a checkpoint");
  }

  private interface Check {
    void run() throws Exception;
  }

  private void whileRunning(Check check) throws Exception {
    RepairingNode node = repairing(config, Duration.ofMinutes(1));
    FutureTask<Optional<Throwable>> running = new FutureTask<>(node::run);
    Thread.ofPlatform().start(running);
    try {
      check.run();
    } finally {
      node.stopInOrder();
    }
    assertThat(running.get()).isEmpty();
  }

  private RepairingNode repairing(NodeConfig settings, Duration patience) {
    return new RepairingNode(settings, folder.resolve("node.toml"), _ -> {}, patience);
  }

  private Health health() {
    return new ClusterHealth(Node.portOf(config))
        .pollFrom(configs.stream().map(NodeConfig::advertise).toList());
  }
}
