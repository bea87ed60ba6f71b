package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.status.StatusCommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Progress;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.CertificateAuthority;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of adding, draining and replacing nodes. The cluster does the moving by itself, so a
 * command that is interrupted loses nothing, and can be run again to go on waiting.
 */
final class MembershipChanges {
  // How many node numbers a standby skips if it cannot agree on one with its live cluster.
  private static final int SHORTEST_LEAP = 10_000;
  private static final int LONGEST_LEAP = 1_000_000;

  /** Where zones keep the nodes uneven, this long without a move shows that no more will come. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  private ClientOptions cluster;

  /** The addresses that were members' at the last look. */
  private List<String> members = List.of();

  private final @Nullable LocalCluster local;
  private final ClusterFolder folder;
  private final PrintWriter out;
  private final Progress progress;
  private long lastMoveNanos;

  MembershipChanges(ConnectionOptions connection, FolderOption folder, Subcommand command) {
    this.cluster = connection.clientOptions();
    this.local = connection.isClusterGiven() ? null : ConnectionOptions.runningLocalCluster();
    this.folder = folder.get();
    this.out = command.out();
    this.progress = command.progress();
  }

  boolean hasMemberAt(NodeLocation location) {
    return health().nodes().stream().anyMatch(one -> location.isAt(one.address()));
  }

  boolean isRevoked(int node) {
    return revokedNodes().contains(node);
  }

  /** The folder may not know them all. */
  private List<Integer> revokedNodes() {
    try (AdminClient admin = AdminClient.connect(cluster)) {
      return ClusterFolder.nodeNumbers(admin.describe().revoked().stream()).toList();
    }
  }

  Health.Member member(int node) {
    return health()
        .node(node)
        .orElseThrow(() -> new CommandException("The cluster has no node " + node + "."));
  }

  /**
   * Makes a member at this site, or else a process of the local cluster, and returns its number.
   *
   * @param outgoing the node that it replaces, whose zone a new member gets by default
   */
  int enrol(@Nullable NodeLocation location, Health.@Nullable Member outgoing) throws IOException {
    if (location != null && local == null) {
      return enrolAt(
          location, outgoing == null ? "" : outgoing.zone(), outgoing != null && outgoing.mirror());
    } else if (location == null && local != null) {
      int node =
          UnfinishedChange.resume(local, outgoing == null ? 0 : outgoing.node(), revokedNodes());
      local.addNode(node);
      out.printf("Started node %d at %s.%n", node, local.address(node));
      return node;
    }
    throw new CommandException(
        "Give both --cluster and the new node's address, or neither for the local cluster.");
  }

  /** Makes a node of the second site, and returns its number. */
  int enrolMirror(NodeLocation location) throws IOException {
    if (local != null) {
      throw new CommandException("The local cluster has no second site. Give --cluster.");
    }
    return enrolAt(location, "", true);
  }

  private int enrolAt(NodeLocation location, String usualZone, boolean isMirror)
      throws IOException {
    Health health = health();
    Optional<Health.Member> already =
        health.nodes().stream().filter(one -> location.isAt(one.address())).findFirst();
    int node = already.isPresent() ? already.get().node() : writeFolder(location, health);
    String zone =
        location.zone().isEmpty()
            ? already.map(Health.Member::zone).orElse(usualZone)
            : location.zone();
    String address = already.map(Health.Member::address).orElse(location.address());
    try (AdminClient admin = AdminClient.connect(cluster)) {
      if (already.isEmpty() && health.releases().includes(FormatVersion.V0_8)) {
        admin.addNew(node, address, zone, isMirror);
      } else if (isMirror) {
        admin.addMirror(node, address, zone);
      } else {
        admin.addNode(node, address, zone);
      }
    } catch (KeelsonException e) {
      // A refused node's folder has a certificate for a number that is free, or another's.
      if (already.isEmpty() && e.getClass() == KeelsonException.class) {
        folder.deleteNode(node);
      }
      throw e;
    }
    out.printf("Node %d at %s is a member.%n", node, location.address());
    if (already.filter(Health.Member::up).isEmpty()) {
      sayHowToStart(node);
    }
    return node;
  }

  private int writeFolder(NodeLocation location, Health health) throws IOException {
    Path own = cluster.credentials();
    long database = HexFormat.fromHexDigitsToLong(health.database());
    if (own != null
        && (!folder.hasIssued(own) || (cluster.rehearsal() && !folder.isFor(database)))) {
      throw new CommandException(
          folder.path()
              + " is not the folder that `keelson init` made for this cluster. Give --folder.");
    }
    int node =
        1
            + Stream.concat(
                    health.nodes().stream().map(Health.Member::node), revokedNodes().stream())
                .reduce(folder.highestNode(), Math::max);
    if (cluster.rehearsal() && folder.isSecured() && !folder.reachesForerunners()) {
      // The live cluster's folder will not hear of this number, and gives out the next ones.
      node += new SecureRandom().nextInt(SHORTEST_LEAP, LONGEST_LEAP);
    }
    folder.noteNodesTaken(node);
    folder.addNode(
        location.config(node, folder.dataSetting(), database).withHistory(historyOf(health)));
    return node;
  }

  /** What the nodes run with. Their settings may have been edited since they left the folder. */
  private static HistoryLimits historyOf(Health health) {
    return health.nodes().stream()
        .map(Health.Member::measures)
        .filter(measures -> measures.containsKey("history_days"))
        .map(
            measures ->
                new HistoryLimits(
                    measures.getOrDefault("history_days", 0L).intValue(),
                    measures.getOrDefault("history_disk_percent", 1L).intValue()))
        .reduce(HistoryLimits::max)
        .orElse(HistoryLimits.DEFAULT);
  }

  void sayHowToStart(int node) {
    out.printf(
        "Copy %s to its machine, and there run: keelson node --config node-%d/%s%n",
        folder.nodeFolder(node), node, ClusterFolder.CONFIG);
  }

  void drain(int node) {
    try (Admin admin = Admin.connect(cluster)) {
      admin.drainNode(node);
    }
    out.printf("Draining node %d.%n", node);
  }

  /** Waits until the node runs and counts in its groups. */
  void awaitUp(int node) {
    await(now -> now.node(node).filter(one -> one.up() && one.waiting().isEmpty()).isPresent());
  }

  /** Waits until the second site could take over, and shows how it stands. */
  void awaitMirrored() {
    Health health =
        await(
            now ->
                now.activity().isEmpty()
                    && now.node(now.leader())
                        .filter(one -> one.measures().getOrDefault("mirror_ready", 0L) == 1)
                        .isPresent());
    out.println();
    StatusCommand.print(health, out);
  }

  /** Waits until the node has left the cluster, and then shuts it out. */
  void awaitGone(int node) throws IOException {
    await(now -> now.leader() != 0 && now.node(node).isEmpty());
    out.printf("Node %d holds nothing and has left the cluster.%n", node);
    if (cluster.credentials() != null) {
      // The folder must know too, and 0.1.0 let nodes leave unrevoked.
      CredentialsCommand.revoke(
          CertificateAuthority.nodeName(node), cluster, local == null ? folder : local.folder());
      out.println("Its certificate is revoked. It can be shut down.");
    }
    if (local != null && local.nodes().contains(node)) {
      local.remove(node);
      out.println("It is stopped, and its files are deleted.");
    }
  }

  /** Shuts out a node that left while no command waited for it. False if there is no such node. */
  boolean finishLeaving(int node) throws IOException {
    Path own = cluster.credentials();
    boolean isCertified = own != null && folder.nodes().contains(node) && folder.hasIssued(own);
    if (isCertified
        && cluster.addresses().stream()
            .allMatch(new NodeLocation(folder.config(node).advertise(), "")::isAt)) {
      // If it has left, it is no way into the cluster.
      follow(folder.addresses());
    }
    boolean isUnfinished =
        local != null
            ? local.nodes().contains(node) || UnfinishedChange.exists(local, node)
            : isCertified;
    boolean left = isUnfinished && hasLeft(node, health());
    if (left) {
      awaitGone(node);
    }
    return left;
  }

  /** A folder with the same authority may be that of the cluster from which this was restored. */
  private boolean hasLeft(int node, Health health) {
    long database = local == null ? folder.config(node).database() : 0;
    return health.node(node).isEmpty()
        && (database == 0 || database == HexFormat.fromHexDigitsToLong(health.database()));
  }

  /** Ends a change that replaced this node, or with 0 one that only added a node. */
  void finish(int outgoing) throws IOException {
    if (local != null) {
      UnfinishedChange.finish(local, outgoing);
    }
  }

  /** Waits until the replicas have found their places, and shows where. */
  void awaitBalance() {
    lastMoveNanos = System.nanoTime();
    Health health = await(this::isBalanced);
    out.println();
    StatusCommand.print(health, out);
  }

  private boolean isBalanced(Health health) {
    if (health.leader() == 0 || !health.activity().isEmpty()) {
      lastMoveNanos = System.nanoTime();
      return false;
    }
    IntSummaryStatistics replicas =
        health.nodes().stream()
            .filter(one -> !one.mirror())
            .mapToInt(Health.Member::replicas)
            .summaryStatistics();
    return (health.settled() && replicas.getMax() - replicas.getMin() <= 1)
        || System.nanoTime() - lastMoveNanos > QUIET.toNanos();
  }

  /** The cluster's health once it has a leader. */
  private Health health() {
    Health health = progress.await(cluster, cluster.timeout(), now -> now.leader() != 0);
    if (health.leader() == 0) {
      throw new CommandException(health.summary());
    }
    return follow(health);
  }

  private Health await(Predicate<Health> goal) {
    return follow(progress.await(cluster, Waiting.FOR_EVER, goal));
  }

  private Health follow(Health health) {
    follow(health.nodes().stream().map(Health.Member::address).toList());
    return health;
  }

  /** Calls these members from now on, since the nodes that the operator named may leave. */
  private void follow(List<String> addresses) {
    Stream<String> others = cluster.addresses().stream().filter(one -> !members.contains(one));
    cluster =
        new ClientOptions(
            Stream.concat(addresses.stream(), others).distinct().toList(),
            cluster.name(),
            cluster.cacheBytes(),
            cluster.cacheFile(),
            cluster.timeout(),
            cluster.credentials(),
            cluster.rehearsal());
    members = addresses;
  }
}
