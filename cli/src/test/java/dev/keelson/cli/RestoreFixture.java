package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Makes secured clusters in this process, and their backups and successors. */
abstract class RestoreFixture {
  static final byte[] VALUE = {1};
  static final Duration BRIEF = Duration.ofSeconds(2);

  @TempDir Path scratch;
  private final List<AutoCloseable> opened = new ArrayList<>();

  /** A secured cluster from {@code keelson init}, whose nodes run in this process. */
  record Cluster(ClusterFolder folder, List<String> addresses, List<Node> nodes) {
    ClientOptions options() {
      return ClientOptions.of(addresses.toArray(String[]::new))
          .withCredentials(folder.admin())
          .withCacheBytes(16 << 20);
    }

    List<String> at() {
      return List.of("--cluster=" + String.join(",", addresses), "--credentials=" + folder.admin());
    }

    void stop() {
      nodes.forEach(Node::close);
    }
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable one : opened.reversed()) {
      one.close();
    }
  }

  Database connect(ClientOptions options) {
    Database database = Database.connect(options);
    opened.add(database);
    return database;
  }

  Path issue(Cluster cluster, String name, String folder) {
    Path out = scratch.resolve(folder);
    String issuer = "--folder=" + cluster.folder.path();
    keelson("credentials", "issue", issuer, "--name", name, "--role=writer", "--out", out)
        .succeeds();
    return out;
  }

  Path backup(Cluster cluster) {
    Path file = scratch.resolve("backup");
    keelson("backup", file, cluster.at()).succeeds();
    return file;
  }

  Cluster cluster(int nodes) throws IOException {
    return start(addresses(nodes));
  }

  Cluster restored(Cluster earlier, Path file) throws IOException {
    earlier.stop();
    Cluster target = successor(earlier, addresses(1));
    keelson("restore", "--promote", GONE, "--abandon-later-commits", file, target.at()).succeeds();
    return target;
  }

  /** Stops a cluster, and restores a backup at its addresses. */
  void replace(Cluster old, Path file) {
    old.stop();
    try {
      keelson("restore", "--promote", GONE, file, successor(old, old.addresses).at()).succeeds();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Cluster successor(Cluster earlier, List<String> addresses) throws IOException {
    return start(addresses, "--authority-from=" + earlier.folder.path());
  }

  /** One node whose upgrade from this version is unfinished. */
  Cluster startAt(FormatVersion version, String... options) throws IOException {
    ClusterFolder folder = new ClusterFolder(scratch.resolve("cluster-" + opened.size()));
    Cluster cluster = new Cluster(folder, addresses(1), new ArrayList<>());
    keelson("init", "--folder", folder.path(), List.of(options), cluster.addresses).succeeds();
    opened.add(cluster::stop);
    int node = folder.nodes().getFirst();
    Node.found(
        folder.config(node),
        List.of(new Topology.Node(node, cluster.addresses.getFirst(), "", false)),
        1,
        1,
        new Command.Upgrade(version.folderFormat()));
    cluster.nodes.add(Node.start(folder.config(node), Tuning.forHeap(256 << 20)));
    keelson("status", "--wait", cluster.at()).succeeds();
    return cluster;
  }

  Cluster start(List<String> addresses, String... options) throws IOException {
    ClusterFolder folder = new ClusterFolder(scratch.resolve("cluster-" + opened.size()));
    keelson("init", "--folder", folder.path(), List.of(options), addresses).succeeds();
    Cluster cluster = new Cluster(folder, addresses, new ArrayList<>());
    opened.add(cluster::stop);
    for (int node : folder.nodes()) {
      NodeConfig config = folder.config(node);
      FoundingTicket.redeem(folder.configFile(node), config, Instant.now());
      cluster.nodes.add(Node.start(config, Tuning.forHeap(256 << 20)));
    }
    keelson("status", "--wait", cluster.at()).succeeds();
    return cluster;
  }

  static void restart(Cluster cluster) throws IOException {
    cluster.stop();
    cluster.nodes.clear();
    for (int node : cluster.folder.nodes()) {
      cluster.nodes.add(Node.start(cluster.folder.config(node), Tuning.forHeap(256 << 20)));
    }
    keelson("status", "--wait", cluster.at()).succeeds();
  }

  static List<String> addresses(int count) {
    return Stream.generate(LoopbackPorts::reserve).limit(count).toList();
  }

  /** A rehearsal in doubt refuses as one that is unavailable does, since it may yet hear. */
  void assertTakesOnlyItsOwnCredentials(Cluster rehearsal, Path others) {
    ClientOptions options = rehearsal.options().withRehearsal(true);
    assertThat(connect(options).<Long>read(View::commitNumber)).isPositive();
    assertThatThrownBy(
            () -> connect(options.withCredentials(others).withTimeout(BRIEF.multipliedBy(2))))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("takes only its own credentials");
    try (Admin admin = Admin.connect(options.withCredentials(others))) {
      assertThat(admin.status(rehearsal.addresses().getFirst()).members()).isEmpty();
    }
  }
}
