package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Database;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class MoveNodesTest {
  @TempDir Path scratch;

  private final List<String> first = newAddresses();
  private final List<Node> running = new ArrayList<>();
  private long id;

  @BeforeEach
  void storeAnObjectAndStop() {
    Node.found(
        config(1, first),
        IntStream.rangeClosed(1, 3)
            .mapToObj(node -> new Topology.Node(node, first.get(node - 1), "", false))
            .toList(),
        2,
        3);
    start(first, 1, 2, 3);
    try (Database db = Database.connect(first.getFirst())) {
      id = db.update(tx -> tx.create(new byte[] {7}));
    }
    assertServes(first);
    stopAll();
  }

  @AfterEach
  void stopAll() {
    running.forEach(Node::close);
    running.clear();
  }

  @Test
  void allNodesMoveAndOneThatWasDownFollows() {
    List<String> next = newAddresses();
    start(next, 1, 2);
    move(next).failsWith(next.get(2));
    keelson("vouch", 1, 2, "--cluster", String.join(",", next)).succeeds();
    move(next.subList(0, 2)).succeeds();

    start(next, 3);
    Supplier<String> status = () -> keelson("status", "--cluster", String.join(",", next)).out();
    String advice = "It answers at " + next.get(2);
    assertThat(Waiting.poll(Clusters.PATIENCE, status, said -> said.contains(advice)))
        .contains(advice, "move-nodes");
    move(next).succeeds();
    assertServes(next);

    stopAll();
    start(next, 1, 2, 3);
    assertServes(next);
  }

  @Test
  void twoNodesSwapTheirAddresses() {
    List<String> swapped = List.of(first.get(1), first.get(0), first.get(2));
    start(swapped, 1, 2, 3);
    move(swapped.subList(0, 2)).succeeds();
    assertServes(swapped);
  }

  @Test
  void aCopyDoesNotTakeThePlaceOfANodeThatRuns() throws IOException {
    String address = LoopbackPorts.reserve();
    Path copy = scratch.resolve("copy");
    PathUtils.copyDirectory(config(3, first).data(), copy);
    running.add(Node.start(NodeConfig.of(3, address, copy)));
    start(first, 1, 2, 3);

    // The copy may have found its original and halted by now.
    move(List.of(address)).exitsWith(1);
    assertServes(first);
  }

  /** Nobody is at node 3's own address, so neither process halts, and only the command can tell. */
  @Test
  void theCommandFindsAnOriginalThatItsCopyCannot() throws IOException {
    String address = LoopbackPorts.reserve();
    Path copy = scratch.resolve("copy");
    PathUtils.copyDirectory(config(3, first).data(), copy);
    running.add(Node.start(NodeConfig.of(3, address, copy)));
    running.add(Node.start(NodeConfig.of(3, first.get(1), config(3, first).data())));

    move(List.of(address)).failsWith("still runs as node 3 at " + first.get(1));
  }

  private Run move(List<String> addresses) {
    return keelson("move-nodes", "--folder", scratch, addresses);
  }

  private void assertServes(List<String> addresses) {
    assertThat(keelson("status", "--wait", "2m", "--cluster", addresses.getLast()).out())
        .doesNotContain("does not answer")
        .contains(addresses);
    try (Database db = Database.connect(addresses.getLast())) {
      db.write(tx -> tx.put(id, tx.get(id)));
      assertThat(db.<byte[]>read(view -> view.get(id))).containsExactly(7);
    }
  }

  private void start(List<String> addresses, int... nodes) {
    for (int node : nodes) {
      running.add(Node.start(config(node, addresses), Tuning.forHeap(128 << 20)));
    }
  }

  private NodeConfig config(int node, List<String> addresses) {
    return NodeConfig.of(node, addresses.get(node - 1), scratch.resolve("data-" + node));
  }

  private static List<String> newAddresses() {
    return Stream.generate(LoopbackPorts::reserve).limit(3).toList();
  }
}
