package dev.keelson.cli;

import dev.keelson.cli.deploy.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Marks the folder of a local node until the command that made it has ended, so that a second run
 * goes on with that node. In other clusters the new node's address tells. A change is named by the
 * node that it replaces, or by 0.
 */
final class UnfinishedChange {
  private UnfinishedChange() {}

  /** The node that an earlier run has made for this change, or else a new one. */
  static int resume(LocalCluster cluster, int outgoing) throws IOException {
    Optional<Integer> made = nodeOf(cluster, outgoing);
    if (made.isPresent()) {
      return made.get();
    }
    int node = cluster.prepareNode();
    PrivateFiles.write(mark(cluster, node, outgoing), "");
    return node;
  }

  static boolean exists(LocalCluster cluster, int outgoing) {
    return nodeOf(cluster, outgoing).isPresent();
  }

  static void finish(LocalCluster cluster, int outgoing) throws IOException {
    for (int node : cluster.nodes()) {
      Files.deleteIfExists(mark(cluster, node, outgoing));
    }
  }

  private static Optional<Integer> nodeOf(LocalCluster cluster, int outgoing) {
    return cluster.nodes().stream()
        .filter(node -> Files.exists(mark(cluster, node, outgoing)))
        .findFirst();
  }

  private static Path mark(LocalCluster cluster, int node, int outgoing) {
    return cluster
        .folder()
        .nodeFolder(node)
        .resolve(outgoing == 0 ? "joining" : "replaces-" + outgoing);
  }
}
