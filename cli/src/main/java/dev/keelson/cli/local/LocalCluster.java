package dev.keelson.cli.local;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Progress;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.FileFacts;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of real node processes on loopback, numbered from 1. Unless it is lasting, they end
 * when this process does. Its files stay until {@link #delete}. Any thread may use it.
 */
public final class LocalCluster implements AutoCloseable {
  /** What to run. Start from {@link #of} and change what differs; each change gives a copy. */
  public static final class Spec {
    final int nodes;
    int shards;
    @Nullable Integer replication;
    boolean tls;
    int heapMegabytes;
    List<String> jvmOptions;
    @Nullable String cpus;
    long diskLimitBytes;
    UnaryOperator<String> advertise;
    int firstPort;
    boolean lasting;

    /** No TLS, and heaps of up to 8 GiB that take at most half of the memory between them. */
    public static Spec of(int nodes) {
      if (nodes < 1) {
        throw new IllegalArgumentException("A cluster needs at least one node");
      }
      return new Spec(nodes);
    }

    private Spec(int nodes) {
      long memory =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
      this.nodes = nodes;
      shards = Genesis.defaultShards(nodes);
      heapMegabytes = Math.clamp((memory >> 20) / 2 / nodes, 512, 8192);
      jvmOptions = List.of();
      diskLimitBytes = NodeConfig.NO_DISK_LIMIT;
      advertise = UnaryOperator.identity();
    }

    private Spec(Spec other) {
      nodes = other.nodes;
      shards = other.shards;
      replication = other.replication;
      tls = other.tls;
      heapMegabytes = other.heapMegabytes;
      jvmOptions = other.jvmOptions;
      cpus = other.cpus;
      diskLimitBytes = other.diskLimitBytes;
      advertise = other.advertise;
      firstPort = other.firstPort;
      lasting = other.lasting;
    }

    private Spec copy(Consumer<Spec> change) {
      Spec changed = new Spec(this);
      change.accept(changed);
      return changed;
    }

    /** How many to start with. */
    public Spec withShards(int shards) {
      return copy(changed -> changed.shards = shards);
    }

    public Spec withReplication(int replication) {
      return copy(changed -> changed.replication = replication);
    }

    public Spec withTls(boolean tls) {
      return copy(changed -> changed.tls = tls);
    }

    public Spec withHeapMegabytes(int heapMegabytes) {
      return copy(changed -> changed.heapMegabytes = heapMegabytes);
    }

    public Spec withJvmOptions(List<String> jvmOptions) {
      return copy(changed -> changed.jvmOptions = List.copyOf(jvmOptions));
    }

    /** A list for {@code taskset}, such as {@code 0-3}, or null for all. */
    public Spec withCpus(@Nullable String cpus) {
      return copy(changed -> changed.cpus = cpus);
    }

    public Spec withDiskLimitBytes(long diskLimitBytes) {
      return copy(changed -> changed.diskLimitBytes = diskLimitBytes);
    }

    /**
     * From the address that a node listens on to the one that others call, so that a proxy can sit
     * in front. It is called once for each node, in order.
     */
    public Spec withAdvertise(UnaryOperator<String> advertise) {
      return copy(changed -> changed.advertise = advertise);
    }

    /** Node 1's port, which the others follow, in place of any free ports. */
    public Spec withFirstPort(int firstPort) {
      return copy(changed -> changed.firstPort = firstPort);
    }

    /** Whether the nodes outlive this process. */
    public Spec withLasting(boolean lasting) {
      return copy(changed -> changed.lasting = lasting);
    }
  }

  private final ClusterFolder folder;
  private final Spec spec;
  private final NavigableMap<Integer, NodeProcess> processes = new ConcurrentSkipListMap<>();

  private LocalCluster(Path path, Spec spec) throws IOException {
    this.folder = new ClusterFolder(path.toRealPath());
    this.spec = spec;
    for (int node : folder.nodes()) {
      processes.put(node, new NodeProcess(folder.nodeFolder(node)));
    }
  }

  /** Writes a new cluster's files into a folder that holds none. Starts nothing. */
  public static LocalCluster create(Path path, Spec spec) {
    if (exists(path)) {
      throw new CommandException(path + " already holds a cluster");
    }
    long identity = ClusterFolder.newIdentity();
    List<NodeConfig> configs = new ArrayList<>();
    while (configs.size() < spec.nodes) {
      configs.add(newConfig(spec, configs.size() + 1, configs).withDatabase(identity));
    }
    FoundingTicket ticket =
        FoundingTicket.of(
            configs.stream()
                .map(config -> new Topology.Node(config.node(), config.advertise(), "", false))
                .toList(),
            spec.shards,
            spec.replication);
    try {
      ClusterFolder folder = new ClusterFolder(path);
      if (!FileFacts.isDirectory(path)) {
        PrivateFiles.newFolder(path);
      }
      if (spec.tls) {
        folder.secure(identity);
      }
      for (NodeConfig config : configs) {
        folder.addNode(config);
      }
      folder.addTicket(ticket);
      return new LocalCluster(path, spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Where {@code keelson local} keeps its cluster. */
  public static Path defaultFolder() {
    String named = System.getenv("KEELSON_LOCAL");
    return named == null || named.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".keelson", "local")
        : Path.of(named);
  }

  public static boolean exists(Path path) {
    return !new ClusterFolder(path).nodes().isEmpty();
  }

  /** The lasting cluster that an earlier command made in this folder. */
  public static LocalCluster open(Path path) {
    List<Integer> nodes = new ClusterFolder(path).nodes();
    if (nodes.isEmpty()) {
      throw new CommandException(
          "There is no local cluster in " + path + ". Make one with `keelson local start`.");
    }
    return open(path, Spec.of(nodes.size()).withLasting(true));
  }

  /** The cluster whose files are in this folder. Of the spec, only how to run a process counts. */
  public static LocalCluster open(Path path, Spec spec) {
    try {
      return new LocalCluster(path, spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NodeConfig newConfig(Spec spec, int node, List<NodeConfig> others) {
    Set<String> taken = others.stream().map(NodeConfig::listen).collect(Collectors.toSet());
    int port = spec.firstPort + node - 1;
    if (spec.firstPort != 0 && !LoopbackPorts.isFree(port)) {
      throw new CommandException("Port " + port + " is not free. Choose others with --port.");
    }
    String listen =
        spec.firstPort != 0
            ? LoopbackPorts.address(port)
            : Stream.generate(LoopbackPorts::reserve)
                .filter(address -> !taken.contains(address))
                .findFirst()
                .orElseThrow();
    return NodeConfig.of(node, listen, ClusterFolder.DEFAULT_DATA)
        .withAdvertise(spec.advertise.apply(listen))
        .withDiskLimitBytes(spec.diskLimitBytes);
  }

  /** Starts every node that is not running, without waiting for it. */
  public void start() {
    nodes().forEach(this::start);
  }

  /** Starts a node unless it is running, without waiting for it. */
  public void start(int node) {
    try {
      process(node).start(spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has a node's later starts run another build than this process's. */
  public void useClassPath(int node, String classPath) {
    process(node).useClassPath(classPath);
  }

  /**
   * Waits until every group counts every member.
   *
   * @throws CommandException saying what is missing, if the time is up or a started node has ended
   */
  public void awaitReady(Duration timeout) {
    awaitReady(timeout, Progress.silent());
  }

  public Health awaitReady(Duration timeout, Progress progress) {
    Health health =
        progress.await(
            clientOptions(),
            timeout,
            now -> {
              processes.forEach(LocalCluster::checkAlive);
              return now.settled();
            });
    if (!health.settled()) {
      throw new CommandException(
          "The cluster is not ready after %d s. %s"
              .formatted(timeout.toSeconds(), health.summary()));
    }
    return health;
  }

  private static void checkAlive(int node, NodeProcess process) {
    if (process.hasEndedUnasked()) {
      throw new CommandException(
          "Node %d ended (see %s): %s".formatted(node, process.log(), process.lastWords()));
    }
  }

  /** The same for a node whose files exist. It may be repeated. */
  public void addNode(int node) {
    start(node);
    try (Admin admin = Admin.connect(clientOptions())) {
      admin.addNode(node, address(node), "");
    }
  }

  /** Writes the files of one more node, with the next number. It is not yet a member. */
  public int prepareNode() {
    return prepareNode(List.of());
  }

  /** The same, with a number above these too. */
  public synchronized int prepareNode(List<Integer> used) {
    List<NodeConfig> configs = folder.nodes().stream().map(folder::config).toList();
    try {
      int node = 1 + used.stream().reduce(folder.highestNode(), Math::max);
      folder.addNode(
          newConfig(spec, node, configs)
              .withDatabase(configs.getFirst().database())
              .withHistory(
                  configs.stream()
                      .map(NodeConfig::history)
                      .reduce(HistoryLimits::max)
                      .orElseThrow()));
      processes.put(node, new NodeProcess(folder.nodeFolder(node)));
      return node;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops a node that has left the cluster, and deletes its files. */
  public void remove(int node) {
    stop(node);
    processes.remove(node);
    try {
      folder.deleteNode(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills a node at once, as {@code kill -9} does, and waits until it is gone. */
  public void kill(int node) {
    process(node).kill();
  }

  /** Shuts a node down in good order, and waits until it is gone. */
  public void stop(int node) {
    process(node).signal();
    process(node).awaitEnd();
  }

  /** Shuts all nodes down in good order, and waits until they are gone. */
  public void stop() {
    processes.values().forEach(NodeProcess::signal);
    processes.values().forEach(NodeProcess::awaitEnd);
  }

  /** Kills all nodes. */
  @Override
  public void close() {
    processes.values().forEach(NodeProcess::kill);
  }

  /** Kills all nodes, and deletes the cluster's files with all its data. */
  public void delete() {
    close();
    try {
      folder.delete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<Integer> nodes() {
    return List.copyOf(processes.keySet());
  }

  public boolean isRunning(int node) {
    return process(node).running().isPresent();
  }

  /** The process id of a running node. */
  public long pid(int node) {
    return process(node)
        .running()
        .orElseThrow(() -> new IllegalStateException("Node " + node + " is not running"))
        .pid();
  }

  public ClusterFolder folder() {
    return folder;
  }

  public Path dataFolder(int node) {
    return folder.config(node).data();
  }

  public Path logFile(int node) {
    return process(node).log();
  }

  /** Where the node itself listens, behind any proxy. */
  public String listenAddress(int node) {
    return folder.config(node).listen();
  }

  /** The address that the node advertises. */
  public String address(int node) {
    return folder.config(node).advertise();
  }

  /** The advertised addresses, in the order of the nodes. */
  public List<String> addresses() {
    return nodes().stream().map(this::address).toList();
  }

  /** An admin's credentials, or null without TLS. */
  public @Nullable Path credentials() {
    return folder.isSecured() ? folder.admin() : null;
  }

  /** What connects to this cluster, with an admin's rights. */
  public ClientOptions clientOptions() {
    return ClientOptions.of(addresses().toArray(String[]::new)).withCredentials(credentials());
  }

  private NodeProcess process(int node) {
    NodeProcess process = processes.get(node);
    if (process == null) {
      throw new IllegalArgumentException("The local cluster has no node " + node);
    }
    return process;
  }
}
