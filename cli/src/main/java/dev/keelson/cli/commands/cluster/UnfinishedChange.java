package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Marks the folder of a local node until the command that made it has ended, so that a second run
 * goes on with that node. In other clusters the new node's address tells. A change is named by the
 * node that it replaces, or by 0.
 */
public final class UnfinishedChange {
  private UnfinishedChange() {}

  /** The node that an earlier run has made for this change, or else a new one. None is revoked. */
  public static int resume(LocalCluster cluster, int outgoing, List<Integer> revoked)
      throws IOException {
    Optional<Integer> made =
        nodesOf(cluster, outgoing).filter(node -> !revoked.contains(node)).findFirst();
    if (made.isPresent()) {
      return made.get();
    }
    int node = cluster.prepareNode(revoked);
    PrivateFiles.write(mark(cluster, node, outgoing), "");
    return node;
  }

  static boolean exists(LocalCluster cluster, int outgoing) {
    return nodesOf(cluster, outgoing).findAny().isPresent();
  }

  static void finish(LocalCluster cluster, int outgoing) throws IOException {
    for (int node : cluster.nodes()) {
      Files.deleteIfExists(mark(cluster, node, outgoing));
    }
  }

  private static Stream<Integer> nodesOf(LocalCluster cluster, int outgoing) {
    return cluster.nodes().stream()
        .filter(node -> FileFacts.unchecked(() -> FileFacts.exists(mark(cluster, node, outgoing))));
  }

  private static Path mark(LocalCluster cluster, int node, int outgoing) {
    return cluster
        .folder()
        .nodeFolder(node)
        .resolve(outgoing == 0 ? "joining" : "replaces-" + outgoing);
  }
}
