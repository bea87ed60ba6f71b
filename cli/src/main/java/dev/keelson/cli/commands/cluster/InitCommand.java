package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.server.core.Genesis;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = "Make a new cluster's certificates and settings.",
    footer =
        """

        A host is a name, an IPv4 address, or an IPv6 address in brackets. Every address of a
        name is tried. Secret files are made private to their owner.

        Node 1 creates the database at its first start, and deletes its found-once.json. That
        file expires after a day, and works at no other address. Nothing else creates a
        database, so a cluster whose disks are all wiped waits and says so.

        With --authority-from, node numbers continue from the earlier folder's, and that
        folder records the new ones as long as it stays at its path. If it is outdated,
        `restore` names the --first-node to give.""")
public final class InitCommand extends Subcommand {
  private static final int MAX_FIRST_NODE = 1_000_000;

  @Parameters(
      arity = "1..*",
      paramLabel = NodeLocation.LABEL,
      converter = NodeLocation.Converter.class,
      description = "The nodes. Replicas are kept in different zones where there are enough.")
  List<NodeLocation> locations;

  @Option(names = "--folder", description = "The folder to make. Default: ${DEFAULT-VALUE}.")
  Path folder = FolderOption.DEFAULT;

  @Option(
      names = "--data",
      paramLabel = "FOLDER",
      description = "Where nodes keep their data. Default: `data`, beside their settings.")
  Path data = ClusterFolder.DEFAULT_DATA;

  @Option(
      names = "--replication",
      paramLabel = "N",
      description = "Replicas of each shard, for good. Default: one on each node, up to 3.")
  @Nullable Integer replication;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards to start with. More open as data grows.")
  @Nullable Integer shards;

  @Option(
      names = "--authority-from",
      paramLabel = "FOLDER",
      description =
          "An earlier cluster's folder, so that workstations keep their credentials."
              + " The new cluster serves nobody until a backup is restored into it.")
  @Nullable Path earlier;

  @Option(
      names = "--empty",
      description = "With --authority-from: serve an empty database, and wait for no restore.")
  boolean empty;

  @Option(
      names = "--first-node",
      paramLabel = "N",
      description = "With --authority-from: number the nodes from N. Default: the next unused.")
  @Nullable Integer firstNode;

  @Override
  public Integer call() throws IOException {
    ClusterFolder cluster = new ClusterFolder(folder);
    long identity = ClusterFolder.newIdentity();
    FoundingTicket ticket =
        earlier == null
            ? begin(cluster, identity)
            : succeed(new ClusterFolder(earlier), cluster, identity);
    for (int i = 0; i < locations.size(); i++) {
      cluster.addNode(locations.get(i).config(ticket.nodes().get(i).id(), data, identity));
    }
    cluster.addTicket(ticket);
    explain(cluster, ticket);
    return 0;
  }

  private FoundingTicket begin(ClusterFolder cluster, long identity) throws IOException {
    if (empty || firstNode != null) {
      throw misuse("--empty and --first-node need --authority-from");
    }
    FoundingTicket ticket = ticket(1);
    PrivateFiles.newFolder(folder);
    cluster.secure(identity);
    return ticket;
  }

  /** A node's certificate names its number, so one authority never uses a number twice. */
  private FoundingTicket succeed(ClusterFolder predecessor, ClusterFolder cluster, long identity)
      throws IOException {
    predecessor.requireSecured();
    // Node 1 founded the first cluster, even if its folder has been moved away.
    int unused = Math.max(1, predecessor.highestNode()) + 1;
    int first = Objects.requireNonNullElse(firstNode, unused);
    if (first < unused || first > MAX_FIRST_NODE) {
      throw misuse("--first-node must be from %d to %d".formatted(unused, MAX_FIRST_NODE));
    }
    FoundingTicket ticket = ticket(first).succeeding(predecessor.revoked(), !empty);
    PrivateFiles.newFolder(folder);
    predecessor.noteNodesTaken(ticket.nodes().getLast().id());
    predecessor.noteKinAt(locations.stream().map(NodeLocation::address).toList());
    cluster.secureLike(predecessor, first, identity);
    return ticket;
  }

  private FoundingTicket ticket(int first) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (NodeLocation location : locations) {
      nodes.add(
          new Topology.Node(first + nodes.size(), location.address(), location.zone(), false));
    }
    return FoundingTicket.of(
        nodes,
        Objects.requireNonNullElse(shards, Genesis.defaultShards(nodes.size())),
        replication);
  }

  private void explain(ClusterFolder cluster, FoundingTicket ticket) {
    out()
        .printf(
            "Made %s. Keep it private: it holds the cluster's certificate authority.%n%n", folder);
    out().println("1. Copy each node's folder to its machine:");
    for (Topology.Node node : ticket.nodes()) {
      out().printf("     %s  to  %s%n", cluster.nodeFolder(node.id()), node.address());
    }
    out().printf("2. On each, run: keelson node --config node-N/%s%n", ClusterFolder.CONFIG);
    out()
        .printf(
            "   Node %d founds the database, once, if it starts before %s.%n",
            ticket.nodes().getFirst().id(), ticket.expires());
    out()
        .printf(
            "3. Check: keelson status --wait --cluster %s --credentials %s%n",
            locations.getFirst().address(), cluster.admin());
    if (ticket.awaitsRestore()) {
      out()
          .println(
              "4. Run `keelson restore FILE` with the same options. Until then it serves nobody.");
      out().println("5. Unless this is a rehearsal, run `keelson promote` to let workstations in.");
    }
  }
}
