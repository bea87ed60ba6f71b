package dev.keelson.cli;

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

@Command(name = "init", description = "Make a new cluster's certificates and settings.")
final class InitCommand extends Subcommand {
  @Parameters(
      arity = "1..*",
      paramLabel = Site.LABEL,
      converter = Site.Converter.class,
      description = "The nodes. Replicas are kept in different zones where there are enough.")
  List<Site> sites;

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
      description = "Replicas of each shard. Default: 3.")
  @Nullable Integer replication;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards to start with. More open as data grows.")
  @Nullable Integer shards;

  @Option(
      names = "--authority-from",
      paramLabel = "FOLDER",
      description = "An earlier cluster's folder, so that workstations keep their credentials.")
  @Nullable Path earlier;

  @Override
  public Integer call() throws IOException {
    FoundingTicket ticket = ticket();
    ClusterFolder predecessor = earlier == null ? null : new ClusterFolder(earlier);
    if (predecessor != null) {
      predecessor.requireSecured();
    }
    ClusterFolder cluster = new ClusterFolder(PrivateFiles.newFolder(folder));
    if (predecessor == null) {
      cluster.secure();
    } else {
      cluster.secureLike(predecessor);
    }
    long identity = ClusterFolder.newIdentity();
    for (int node = 1; node <= sites.size(); node++) {
      cluster.addNode(sites.get(node - 1).config(node, data, identity));
    }
    cluster.addTicket(ticket);
    explain(cluster, ticket);
    return 0;
  }

  private FoundingTicket ticket() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (Site site : sites) {
      nodes.add(new Topology.Node(nodes.size() + 1, site.address(), site.zone(), false));
    }
    return FoundingTicket.of(
        nodes,
        Objects.requireNonNullElse(shards, Genesis.defaultShards(nodes.size())),
        Objects.requireNonNullElse(replication, FoundingTicket.defaultReplication(nodes.size())));
  }

  private void explain(ClusterFolder cluster, FoundingTicket ticket) throws IOException {
    out()
        .printf(
            "Made %s. Keep it private: it holds the cluster's certificate authority.%n%n", folder);
    out().println("1. Copy each node's folder to its machine:");
    for (Topology.Node node : ticket.nodes()) {
      out().printf("     %s  to  %s%n", cluster.nodeFolder(node.id()), node.address());
    }
    out().printf("2. On each, run: keelson node --config node-N/%s%n", ClusterFolder.CONFIG);
    out()
        .printf("   Node 1 founds the database, once, if it starts before %s.%n", ticket.expires());
    out()
        .printf(
            "3. Check: keelson status --wait --cluster %s --credentials %s%n",
            sites.getFirst().address(), cluster.admin());
    if (!cluster.revoked().isEmpty()) {
      out()
          .println(
              "4. A new database has revoked nobody. Revoke again, with `keelson credentials revoke`:");
      cluster.revoked().forEach(name -> out().println("     " + name));
    }
  }
}
