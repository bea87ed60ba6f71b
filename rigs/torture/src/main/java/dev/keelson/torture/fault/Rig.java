package dev.keelson.torture.fault;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.cli.local.LocalSite;
import dev.keelson.client.Admin;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.PollAnswer;
import dev.keelson.torture.history.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cluster under test with its network, as an operator sees and handles it. */
public final class Rig implements AutoCloseable {
  static final long DISK_LIMIT_BYTES = 2L << 30;
  static final long SHARE_BYTES = DISK_LIMIT_BYTES / 4;
  static final long BALLAST_BYTES = SHARE_BYTES * 6 / 5;

  /** Small, so that checkpoints and the collection of old versions happen all the time. */
  private static final int HEAP_MEGABYTES = 512;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** The cluster did not get where it should have, or a node died unasked. */
  public static final class StuckException extends RuntimeException {
    StuckException(String message) {
      super(message);
    }
  }

  final Network network = new Network();
  final RollingUpgrade upgrade = new RollingUpgrade(this);
  final DistantOffice office = new DistantOffice();
  final LocalCluster cluster;
  final Clocks clocks;
  final Admin admin;
  final Path folder;

  /** How many nodes it has between changes, once it has grown. */
  final int size;

  final int replication;

  /** The nodes that should be running whenever no fault is in force. */
  final Set<Integer> members = new ConcurrentSkipListSet<>();

  private @Nullable LocalSite site;

  /** Makes a cluster of the founders in the folder, and starts nothing. */
  public Rig(Path folder, int founders, int size, int replication, boolean usesEpoll, Clock clock) {
    this.folder = folder;
    this.size = size;
    this.replication = replication;
    clocks = new Clocks(folder.resolve("clocks"), clock);
    List<String> jvmOptions = new ArrayList<>(clocks.jvmOptions());
    jvmOptions.add(UnreadableDisk.jvmOption(folder));
    jvmOptions.add(Slowdown.jvmOption(folder.resolve("cluster")));
    if (!usesEpoll) {
      jvmOptions.add("-Dio.netty.transport.noNative=true");
    }
    LocalCluster.Spec spec = LocalCluster.Spec.of(founders);
    cluster =
        LocalCluster.create(
            folder.resolve("cluster"),
            (founders < replication ? spec : spec.withReplication(replication))
                .withHeapMegabytes(HEAP_MEGABYTES)
                .withDiskLimitBytes(DISK_LIMIT_BYTES)
                .withJvmOptions(jvmOptions)
                .withAdvertise(network::proxy));
    members.addAll(cluster.nodes());
    admin =
        Admin.connect(
            cluster.clientOptions().withName("operator").withTimeout(Duration.ofSeconds(3)));
  }

  /** Starts the nodes, and waits until they all count. */
  public void start() throws InterruptedException {
    cluster.start();
    await("the cluster to form", this::complaints);
  }

  /** Gives some workstations a site node, for the times when they are far away. */
  public void openDistantOffice() throws IOException {
    site = office.open(cluster, network);
  }

  /** The site node, once it serves so many workstations. */
  LocalSite awaitSite(int workstations) {
    LocalSite running = Objects.requireNonNull(site);
    if (running.pid().isEmpty()) {
      throw new StuckException("The site node died unasked; see " + running.logFile());
    }
    try {
      running.awaitReady(workstations, PATIENCE);
    } catch (CommandException e) {
      throw new StuckException("Waited for the site node. " + e.getMessage());
    }
    return running;
  }

  public List<String> addresses() {
    return members.stream().map(cluster::address).toList();
  }

  Optional<NodeStatus> status(int node) {
    try {
      return Optional.of(admin.status(cluster.listenAddress(node)));
    } catch (KeelsonException e) {
      return Optional.empty();
    }
  }

  /** One of a node's gauges, or 0 if it does not answer. */
  long gauge(int node, String name) {
    return status(node).map(status -> gauge(status, name)).orElse(0L);
  }

  static long gauge(NodeStatus status, String name) {
    return status.gauges().stream()
        .filter(gauge -> gauge.name().equals(name))
        .mapToLong(NodeStatus.Measure::value)
        .sum();
  }

  /** A node that has just dropped some keeps over half. */
  boolean isHistoryNearItsShare() {
    return members.stream().anyMatch(node -> gauge(node, "history_disk_bytes") > SHARE_BYTES / 2);
  }

  /** Restarts a node with a disk of this size, and waits until the cluster is whole. */
  void resizeDisk(int node, long bytes) throws IOException, InterruptedException {
    cluster.stop(node);
    Files.writeString(
        cluster.folder().configFile(node),
        cluster.folder().config(node).withDiskLimitBytes(bytes).toToml());
    cluster.start(node);
    awaitWhole();
  }

  void awaitWhole() throws InterruptedException {
    await("the cluster to recover", this::complaints);
  }

  /** The sequencer's leader in a healthy cluster, or else any member. */
  int leader() {
    int any = members.iterator().next();
    return status(any).map(NodeStatus::leader).filter(members::contains).orElse(any);
  }

  /** Starts a new node and makes it a member, without waiting for its shards. */
  int addNode() throws InterruptedException {
    int added = cluster.prepareNode();
    upgrade.equip(added);
    cluster.start(added);
    await("a new node to start", () -> status(added).isPresent() ? List.of() : List.of("silent"));
    insist(() -> admin.addNode(added, cluster.address(added), ""));
    members.add(added);
    return added;
  }

  /** What {@code status} would complain of, or say is under way. */
  List<String> complaints() {
    List<PollAnswer> answers = new ArrayList<>();
    for (int node : members) {
      checkRunning(node);
      status(node)
          .ifPresent(given -> answers.add(new PollAnswer.Given(cluster.address(node), given)));
    }
    Health health = Health.of(answers);
    boolean isWhole =
        health.settled() && health.activity().isEmpty() && health.nodes().size() == members.size();
    return isWhole ? List.of() : List.of(health.headline(), health.summary());
  }

  void checkRunning(int node) {
    if (!cluster.isRunning(node)) {
      throw new StuckException("Node " + node + " died unasked; see " + cluster.logFile(node));
    }
  }

  /** Repeats a command, as an operator would while another fault holds the cluster up. */
  static void insist(Runnable command) throws InterruptedException {
    await(
        "an operator's command",
        () -> {
          try {
            command.run();
            return List.of();
          } catch (KeelsonException e) {
            return List.of(e.toString());
          }
        });
  }

  /** Waits until there is nothing to complain of. */
  static void await(String goal, Supplier<List<String>> complaints) throws InterruptedException {
    await(goal, PATIENCE, complaints);
  }

  static void await(String goal, Duration patience, Supplier<List<String>> complaints)
      throws InterruptedException {
    long start = System.nanoTime();
    for (List<String> open = complaints.get(); !open.isEmpty(); open = complaints.get()) {
      Thread.sleep(50);
      if (System.nanoTime() - start > patience.toNanos()) {
        throw new StuckException("Waited " + patience.toSeconds() + " s for " + goal + ": " + open);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (network;
        cluster;
        LocalSite _ = site) {
      admin.close();
    }
  }
}
