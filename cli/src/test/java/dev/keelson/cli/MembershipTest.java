package dev.keelson.cli;

import static dev.keelson.cli.Clusters.PATIENCE;
import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.commands.cluster.UnfinishedChange;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the nodes that are named awkwardly, or run twice. */
@Timeout(240)
class MembershipTest {
  @TempDir Path scratch;

  @Test
  void aNodeIsDrainedThroughItsOwnAddress() throws IOException {
    try (LocalCluster cluster =
        Clusters.started(scratch.resolve("a"), small(3).withTls(true).withReplication(1))) {
      keelson("drain-node", 1, through(cluster, 1)).succeeds();

      keelson("drain-node", 2, "--no-wait", through(cluster, 2)).succeeds();
      Waiting.until(PATIENCE, () -> members(cluster, 3).size() == 1);
      cluster.kill(2);
      keelson("drain-node", 2, through(cluster, 2)).succeeds();
      assertThat(cluster.folder().revoked()).containsExactly("node-1", "node-2");
    }
  }

  @Test
  void newCredentialsNameANodeThatLeftWhileNoCommandWaited() throws IOException {
    try (LocalCluster cluster =
        Clusters.started(scratch.resolve("a"), small(2).withTls(true).withReplication(1))) {
      keelson("drain-node", 2, "--no-wait", through(cluster, 1)).succeeds();
      Waiting.until(PATIENCE, () -> members(cluster, 1).size() == 1);
      Path ann = Clusters.issue(cluster, "ann", "reader", scratch.resolve("ann"));
      assertThat(ann.resolve(Credentials.REVOKED_FILE)).content().contains("node-2");
    }
  }

  @Test
  void twoNodesThatAreAddedAtOnceNeverShareANumber() throws Exception {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("a"), small(1).withTls(true));
        ExecutorService operators = Executors.newCachedThreadPool()) {
      Map<String, ClusterFolder> folders = new HashMap<>();
      Map<String, Callable<Run>> commands = new HashMap<>();
      for (int i = 0; i < 4; i++) {
        Path copy = Files.createDirectory(scratch.resolve("copy-" + i));
        Path authority = Files.createDirectory(copy.resolve("authority"));
        PathUtils.copyDirectory(cluster.folder().path().resolve("authority"), authority);
        String address = LoopbackPorts.reserve();
        folders.put(address, new ClusterFolder(copy));
        commands.put(
            address,
            () ->
                keelson("add-node", address, "--no-wait", "--folder", copy, Clusters.at(cluster)));
      }
      var _ = operators.invokeAll(commands.values());

      Map<String, List<Integer>> enrolled = new HashMap<>();
      members(cluster, 1).forEach(member -> enrolled.put(member.address(), List.of(member.node())));
      assertThat(enrolled).hasSizeGreaterThan(1);
      folders.forEach(
          (address, folder) ->
              assertThat(folder.nodes()).isEqualTo(enrolled.getOrDefault(address, List.of())));
    }
  }

  @Test
  void aRevokedNodeIsReplacedElsewhereAndItsSuccessorKeepsItsZone() {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("a"), small(4).withTls(true));
        Admin admin = Admin.connect(cluster.clientOptions())) {
      admin.addNode(3, cluster.address(3), "east");
      admin.addNode(4, cluster.address(4), "west");
      admin.revoke("node-3");
      keelson("replace-node", 3, cluster.address(3), at(cluster)).failsWith("another address");
      keelson("replace-node", 3, cluster.address(4), at(cluster)).succeeds();
      assertThat(members(cluster, 1)).map(NodeStatus.Member::zone).containsExactly("", "", "west");

      keelson("credentials", "revoke", "node-3", through(cluster, 1)).succeeds();
      keelson("replace-node", 3, cluster.address(4), through(cluster, 1)).succeeds();
      keelson("replace-node", 3, cluster.address(3), through(cluster, 1)).failsWith("add-node");
    }
  }

  @Test
  void aRevokedNodeDoesNotCountAmongThoseThatADrainLeaves() {
    try (LocalCluster cluster = Clusters.started(scratch.resolve("a"), small(4).withTls(true));
        Admin admin = Admin.connect(cluster.clientOptions())) {
      admin.revoke("node-4");
      keelson("drain-node", 1, "--no-wait", at(cluster)).failsWith("Too few nodes");
      keelson("drain-node", 4, at(cluster)).succeeds();
    }
  }

  @Test
  void anInterruptedChangeOfTheLocalClusterIsFinishedAndNotRepeated() throws Exception {
    Path folder = scratch.resolve("local");
    try (LocalCluster first = Clusters.started(folder, small(1))) {
      interruptOnceStarted(folder, "replace-node", "1");
      assertThat(local(folder, "replace-node", "1").waitFor()).isZero();
      assertThat(first.folder().nodes()).containsExactly(2);

      interruptOnceStarted(folder, "add-node");
      assertThat(local(folder, "add-node").waitFor()).isZero();
      assertThat(first.folder().nodes()).containsExactly(2, 3);

      assertThat(local(folder, "drain-node", "3", "--no-wait").waitFor()).isZero();
      LocalCluster later = LocalCluster.open(folder);
      Waiting.until(PATIENCE, () -> members(later, 2).size() == 1);
      assertThat(local(folder, "drain-node", "3").waitFor()).isZero();
      assertThat(first.folder().nodes()).containsExactly(2);
    } finally {
      LocalCluster.open(folder).close();
    }
  }

  @Test
  void theLocalClusterDoesNotInsistOnARevokedNumber() throws Exception {
    Path folder = scratch.resolve("local");
    try (LocalCluster first = Clusters.started(folder, small(1).withTls(true));
        Admin admin = Admin.connect(first.clientOptions())) {
      assertThat(UnfinishedChange.resume(first, 0, List.of())).isEqualTo(2);
      admin.revoke("node-2");
      admin.revoke("node-3");
      assertThat(local(folder, "add-node", "--no-wait").waitFor()).isZero();
      assertThat(members(first, 1)).map(NodeStatus.Member::node).containsExactly(1, 4);
    } finally {
      LocalCluster.open(folder).close();
    }
  }

  private static void interruptOnceStarted(Path folder, String... arguments) throws Exception {
    Process command = local(folder, arguments);
    assertThat(command.inputReader().readLine()).startsWith("Started node");
    command.destroyForcibly().waitFor();
  }

  /** Only the environment names the local cluster, so the command needs a process of its own. */
  private static Process local(Path folder, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(folder.resolveSibling("errors").toFile());
    builder.environment().keySet().removeIf(key -> key.startsWith("KEELSON_"));
    builder.environment().put("KEELSON_LOCAL", folder.toString());
    return builder.start();
  }

  private static List<String> through(LocalCluster cluster, int node) {
    return List.of(
        "--cluster=" + cluster.address(node),
        "--credentials=" + cluster.credentials(),
        "--folder=" + cluster.folder().path());
  }

  private static List<NodeStatus.Member> members(LocalCluster cluster, int node) {
    try (Admin admin = Admin.connect(cluster.clientOptions())) {
      return admin.status(cluster.address(node)).members();
    }
  }
}
