package dev.keelson.server.node;

import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.Optional;

/** A running node. */
@SuppressWarnings("DoNotCallSuggester")
public final class Node implements AutoCloseable {
  private Node() {}

  /**
   * Founds a database in this node's unused folder, and returns its identity: the one in the
   * settings, or else a random one.
   */
  public static long found(
      NodeConfig config, List<Topology.Node> nodes, int shards, int replication) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Starts a node, or throws {@link StartupException}. */
  public static Node start(NodeConfig config) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Waits until the node has stopped, and returns what halted it unless it was closed. */
  public Optional<Throwable> awaitStop() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
