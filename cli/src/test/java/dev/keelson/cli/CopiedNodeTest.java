package dev.keelson.cli;

import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.StartupException;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's folder is started at another address, while the node runs or in its place. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CopiedNodeTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aCopyOfARunningNodeIsRefusedWhateverItAdvertises(int nodes) throws IOException {
    try (LocalCluster cluster =
        Clusters.started(scratch.resolve("cluster"), small(nodes).withTls(true))) {
      NodeConfig copy = stopAndCopy(cluster, nodes);
      cluster.start(nodes);
      cluster.awaitReady(Clusters.PATIENCE);
      for (NodeConfig config : List.of(copy, copy.withAdvertise(cluster.address(nodes)))) {
        assertThat(refusalOf(config))
            .hasMessageContaining("already running at " + cluster.address(nodes));
      }
      keelson("status", "--wait", at(cluster)).succeeds();
    }
  }

  @Test
  void aCopyThatStartedFirstHaltsWhenTheNodeReturns() throws IOException {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), small(3));
        Node copy = start(stopAndCopy(cluster, 3))) {
      cluster.start(3);
      assertThat(copy.awaitStop().orElseThrow()).hasMessageContaining("copy");
      keelson("status", "--wait", at(cluster)).succeeds();
    }
  }

  @Test
  void aCopyOfTheOnlyNodeIsRefusedElsewhereThoughTheNodeDoesNotAnswer() throws IOException {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), small(1))) {
      NodeConfig copy = stopAndCopy(cluster, 1);
      assertThatThrownBy(() -> start(copy).close()).hasMessageContaining("may be a copy");
    }
  }

  @Test
  void theOnlyNodeStartsAtTheAddressThatItWasJustGiven() throws IOException {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), small(1));
        Admin admin = Admin.connect(cluster.clientOptions())) {
      String address = LoopbackPorts.reserve();
      admin.addNode(1, address, "");
      cluster.kill(1);
      try (var _ = start(NodeConfig.of(1, address, cluster.dataFolder(1)))) {
        keelson("status", "--wait", "--cluster=" + address).succeeds();
      }
    }
  }

  @Test
  void aNodeThatHasMovedRejoins() throws IOException {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), small(3));
        Admin admin = Admin.connect(cluster.clientOptions())) {
      NodeConfig moved = stopAndCopy(cluster, 3);
      try (var _ = start(moved)) {
        admin.addNode(3, moved.advertise(), "");
        keelson("status", "--wait", "--cluster=" + cluster.address(1)).succeeds();
        cluster.kill(1);
        try (Database database = Database.connect(ClientOptions.of(moved.advertise()))) {
          assertThat(database.write(tx -> tx.create(new byte[1]))).isPositive();
        }
      }
    }
  }

  /** An original that is slow to answer finds its copy started, which then halts. */
  private static Throwable refusalOf(NodeConfig config) {
    try (Node copy = start(config)) {
      return copy.awaitStop().orElseThrow();
    } catch (StartupException refused) {
      return refused;
    }
  }

  private static Node start(NodeConfig config) {
    return Node.start(config, Tuning.forHeap(256 << 20));
  }

  private NodeConfig stopAndCopy(LocalCluster cluster, int node) throws IOException {
    cluster.stop(node);
    Path from = cluster.dataFolder(node);
    Path to = scratch.resolve("copy");
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
    return NodeConfig.of(node, LoopbackPorts.reserve(), to)
        .withCredentials(cluster.folder().config(node).credentials());
  }
}
