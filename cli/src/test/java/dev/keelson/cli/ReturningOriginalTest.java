package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A promoted database retires the nodes that were declared gone, and come back within its reach.
 */
@Timeout(120)
class ReturningOriginalTest extends RestoreFixture {
  @Test
  void everyNodeIsRetiredAlsoAfterThePromotedDatabaseHasRestarted() throws IOException {
    Cluster old = cluster(3);
    Cluster live = restored(old, backup(old));
    restart(live);
    old.folder().nodes().forEach(node -> assertIsRetiredOnReturn(old, node));
    connect(live.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void soIsAnEarlierRestoreThatOnlyTheFoldersKnewOf() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster first = restored(old, file);
    Cluster second = restored(first, file);
    assertIsRetiredOnReturn(first, 2);
    connect(second.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void anotherDatabaseAtAnOldAddressIsLeftAlone() throws IOException {
    Cluster old = cluster(3);
    Path file = backup(old);
    old.stop();
    List<Cluster> others =
        List.of(
            start(
                old.addresses().subList(0, 1),
                "--authority-from=" + old.folder().path(),
                "--empty"),
            start(old.addresses().subList(1, 2)));
    restored(old, file);
    assertIsRetiredOnReturn(old, 3);
    others.forEach(other -> connect(other.options()).write(tx -> tx.create(VALUE)));
  }

  @Test
  void aRestartedNodeLeavesTimeToBeCalledBeforeItsFirstCommit() throws IOException {
    Cluster live = cluster(1);
    live.stop();
    long start = System.nanoTime();
    live.nodes().add(Node.start(live.folder().config(1), live.folder().configFile(1), _ -> {}));
    connect(live.options()).write(tx -> tx.create(VALUE));
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(2));
  }

  private static void assertIsRetiredOnReturn(Cluster cluster, int number) {
    NodeConfig config = cluster.folder().config(number);
    Node node = Node.start(config, Tuning.forHeap(256 << 20));
    cluster.nodes().add(node);
    assertThat(
            Waiting.until(Clusters.PATIENCE, () -> Files.exists(config.data().resolve("retired"))))
        .isTrue();
    assertThat(node.awaitStop().orElseThrow()).hasMessageContaining("retired");
    assertThatThrownBy(() -> Node.start(config, Tuning.forHeap(256 << 20)))
        .hasMessageContaining("is retired");
  }
}
