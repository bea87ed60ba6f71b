package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that kept less history than its peers would lose it for the cluster as they leave. */
@Timeout(120)
class NewNodeSettingsTest {
  private static final HistoryLimits LONG = new HistoryLimits(365, 60);

  @TempDir Path folder;

  @Test
  void anAddedNodeKeepsAsMuchHistoryAsTheRunningOnes() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), Clusters.small(1))) {
      ClusterFolder files = cluster.folder();
      NodeConfig asIssued = files.config(1);
      Files.writeString(files.configFile(1), asIssued.withHistory(LONG).toToml());
      cluster.start();
      List<String> admin = Clusters.at(cluster);
      keelson("status", "--wait", admin).succeeds();
      // The settings are edited on the node's machine, and not in the operator's copy.
      Files.writeString(files.configFile(1), asIssued.toToml());

      keelson("add-node", LoopbackPorts.reserve(), "--no-wait", "--folder", files.path(), admin)
          .succeeds();

      assertThat(files.config(2).history()).isEqualTo(LONG);
    }
  }

  @Test
  void soDoesALocalOne() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), Clusters.small(2))) {
      ClusterFolder files = cluster.folder();
      Files.writeString(files.configFile(1), files.config(1).withHistory(LONG).toToml());

      assertThat(files.config(cluster.prepareNode()).history()).isEqualTo(LONG);
    }
  }
}
