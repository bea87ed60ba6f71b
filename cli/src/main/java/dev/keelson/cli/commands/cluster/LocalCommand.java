package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.status.StatusCommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.server.node.health.Health;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = "Run a lasting cluster on this machine's loopback.",
    subcommands = {LocalCommand.Start.class, LocalCommand.Status.class, LocalCommand.Stop.class},
    footer =
        """

        Its files are in the folder that KEELSON_LOCAL names. By default that is
        .keelson/local in a checkout, and ~/.keelson/local otherwise. With --tls, commands use
        the credentials in its admin folder, and a program needs its own.""")
public final class LocalCommand {
  private LocalCommand() {}

  @Command(name = "start", description = "Start the local cluster, making it if there is none.")
  static final class Start extends Subcommand {
    private static final Duration USUAL = Duration.ofSeconds(15);
    private static final Duration LIMIT = Duration.ofMinutes(3);

    @Option(names = "--nodes", paramLabel = "N", description = "For a new cluster. Default: 3.")
    @Nullable Integer nodes;

    @Option(
        names = "--port",
        description = "For a new cluster: the first of its ports, or 0 for any. Default: 7400.")
    @Nullable Integer port;

    @Option(names = "--tls", description = "For a new cluster: require TLS and certificates.")
    boolean tls;

    @Override
    public Integer call() {
      LocalCluster cluster =
          LocalCluster.exists(LocalCluster.defaultFolder()) ? reopen() : create();
      cluster.start();
      StatusCommand.print(cluster.awaitReady(LIMIT, progress().after(USUAL)), out());
      out()
          .printf(
              "%nFiles and logs are in %s. `keelson local stop` stops it.%n",
              LocalCluster.defaultFolder());
      return 0;
    }

    private LocalCluster create() {
      return LocalCluster.create(
          LocalCluster.defaultFolder(),
          LocalCluster.Spec.of(Objects.requireNonNullElse(nodes, 3))
              .withFirstPort(Objects.requireNonNullElse(port, 7400))
              .withTls(tls)
              .withLasting(true));
    }

    private LocalCluster reopen() {
      LocalCluster cluster = LocalCluster.open(LocalCluster.defaultFolder());
      String first = cluster.addresses().getFirst();
      if ((nodes != null && nodes != cluster.nodes().size())
          || (port != null && port != 0 && !first.endsWith(":" + port))
          || (tls && cluster.credentials() == null)) {
        throw new CommandException(
            "%s already holds a different cluster (%d nodes from %s). Start it without options, or"
                    .formatted(LocalCluster.defaultFolder(), cluster.nodes().size(), first)
                + " discard it with `keelson local stop --delete`.");
      }
      return cluster;
    }
  }

  @Command(name = "status", description = "Show the local cluster's health and processes.")
  static final class Status extends Subcommand {
    @Override
    public Integer call() {
      LocalCluster cluster = ConnectionOptions.runningLocalCluster();
      Health health = progress().await(cluster.clientOptions(), Duration.ZERO, _ -> true);
      StatusCommand.print(health, out());
      out().println();
      for (int node : cluster.nodes()) {
        String state = cluster.isRunning(node) ? "is process " + cluster.pid(node) : "is stopped";
        out().printf("Node %d %s, and logs to %s%n", node, state, cluster.logFile(node));
      }
      return StatusCommand.exitCode(health);
    }
  }

  @Command(name = "stop", description = "Stop the local cluster. Its data stays.")
  static final class Stop extends Subcommand {
    @Option(names = "--node", paramLabel = "N", description = "Stop only this node.")
    @Nullable Integer node;

    @Option(names = "--delete", description = "Also delete the cluster and all its data.")
    boolean delete;

    @Override
    public Integer call() {
      if (node != null && delete) {
        throw new CommandException(
            "--delete is for the whole cluster. For a node, use drain-node.");
      } else if (!LocalCluster.exists(LocalCluster.defaultFolder())) {
        out().println("There is no local cluster in " + LocalCluster.defaultFolder() + ".");
      } else if (node != null) {
        LocalCluster.open(LocalCluster.defaultFolder()).stop(node);
        out().println("Stopped node " + node + ".");
      } else if (delete) {
        LocalCluster.open(LocalCluster.defaultFolder()).delete();
        out().println("Stopped and deleted the cluster in " + LocalCluster.defaultFolder() + ".");
      } else {
        LocalCluster.open(LocalCluster.defaultFolder()).stop();
        out().println("Stopped. The data stays in " + LocalCluster.defaultFolder() + ".");
      }
      return 0;
    }
  }
}
