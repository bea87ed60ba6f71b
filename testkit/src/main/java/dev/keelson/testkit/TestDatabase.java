package dev.keelson.testkit;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A throw-away database for a test: real nodes in this process, on loopback ports and in a
 * temporary folder. Nodes are numbered from 1.
 *
 * {@snippet :
 * try (TestDatabase test = TestDatabase.start()) {
 *   Database db = test.connect();
 *   long id = db.update(tx -> tx.create(new byte[] {42}));
 * }
 * }
 */
public final class TestDatabase implements AutoCloseable {
  private static final int SHARDS = 4;
  private static final long MAX_NODE_HEAP_BYTES = 512 << 20;
  private static final long CLIENT_CACHE_BYTES = 64 << 20;

  private final Path folder;
  private final List<NodeConfig> configs = new ArrayList<>();
  private final Map<Integer, Node> running = new TreeMap<>();
  private final List<Database> clients = new ArrayList<>();
  private boolean closed;

  private TestDatabase(Path folder) {
    this.folder = folder;
  }

  /** Starts a database of one node. */
  public static TestDatabase start() {
    return start(1);
  }

  /** Starts a database with up to three copies of each shard, and waits until it serves. */
  public static TestDatabase start(int nodes) {
    if (nodes < 1) {
      throw new IllegalArgumentException("A database needs at least one node");
    }
    TestDatabase test;
    try {
      test = new TestDatabase(Files.createTempDirectory("keelson-test"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try {
      test.found(nodes);
      return test;
    } catch (RuntimeException e) {
      try (test) {
        throw e;
      }
    }
  }

  /** Each node's {@code host:port}, in the order of their numbers. */
  public List<String> addresses() {
    return configs.stream().map(NodeConfig::advertise).toList();
  }

  /** Options for a client of this database, with a small cache. */
  public ClientOptions options() {
    return ClientOptions.of(addresses().toArray(String[]::new)).withCacheBytes(CLIENT_CACHE_BYTES);
  }

  /** Connects a new client, which has its own cache and is closed with this database. */
  public Database connect() {
    return connect(options());
  }

  /** Like {@link #connect()}, with options that start from {@link #options}. */
  public Database connect(ClientOptions options) {
    Database client = Database.connect(options);
    synchronized (this) {
      clients.add(client);
    }
    return client;
  }

  /** Stops a node without warning to the others. Its data stays. */
  public synchronized void stopNode(int node) {
    Node stopping = running.remove(node);
    if (stopping == null) {
      throw new IllegalStateException("Node " + node + " is not running");
    }
    stopping.close();
    Optional<Throwable> failure = stopping.awaitStop();
    if (failure.isPresent()) {
      throw new IllegalStateException("Node " + node + " had halted", failure.get());
    }
  }

  /** Starts a stopped node again, from its data and on its port. It then catches up by itself. */
  public synchronized void startNode(int node) {
    if (closed || node < 1 || node > configs.size() || running.containsKey(node)) {
      throw new IllegalStateException("There is no stopped node " + node);
    }
    long share = Runtime.getRuntime().maxMemory() / (configs.size() + 1);
    Tuning tuning = Tuning.forHeap(Math.min(share, MAX_NODE_HEAP_BYTES));
    running.put(node, Node.start(configs.get(node - 1), tuning));
  }

  /** Closes the clients, stops the nodes and deletes their data. Throws if a node had halted. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      clients.forEach(Database::close);
    } finally {
      running.values().forEach(Node::close);
      deleteFolder();
    }
    List.copyOf(running.keySet()).forEach(this::stopNode);
  }

  private void found(int nodes) {
    for (int node = 1; node <= nodes; node++) {
      configs.add(NodeConfig.of(node, LoopbackPorts.reserve(), folder.resolve("node-" + node)));
    }
    List<Topology.Node> members =
        configs.stream().map(c -> new Topology.Node(c.node(), c.advertise(), "", false)).toList();
    Node.found(configs.getFirst(), members, SHARDS, Math.min(nodes, 3));
    configs.forEach(config -> startNode(config.node()));
    for (String address : addresses()) {
      Database.connect(ClientOptions.of(address).withCacheBytes(0)).close();
    }
  }

  private void deleteFolder() {
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
