package dev.keelson.cli;

import dev.keelson.server.node.health.Health;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "local",
    description = "Run a lasting cluster on this machine's loopback.",
    footer = "%nIts files are in the folder that KEELSON_LOCAL names.",
    subcommands = {LocalCommand.Start.class, LocalCommand.Status.class, LocalCommand.Stop.class})
final class LocalCommand {
  private LocalCommand() {}

  static Path folder() {
    String named = System.getenv("KEELSON_LOCAL");
    return named == null || named.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".keelson", "local")
        : Path.of(named);
  }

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
      LocalCluster cluster = LocalCluster.exists(folder()) ? reopen() : create();
      cluster.start();
      StatusCommand.print(cluster.awaitReady(LIMIT, progress().after(USUAL)), out());
      out().printf("%nFiles and logs are in %s. `keelson local stop` stops it.%n", folder());
      return 0;
    }

    private LocalCluster create() {
      return LocalCluster.create(
          folder(),
          LocalCluster.Spec.of(Objects.requireNonNullElse(nodes, 3))
              .withFirstPort(Objects.requireNonNullElse(port, 7400))
              .withTls(tls)
              .withLasting(true));
    }

    private LocalCluster reopen() {
      LocalCluster cluster = LocalCluster.open(folder());
      String first = cluster.addresses().getFirst();
      if ((nodes != null && nodes != cluster.nodes().size())
          || (port != null && port != 0 && !first.endsWith(":" + port))
          || (tls && cluster.credentials() == null)) {
        throw new CommandException(
            "%s already holds a different cluster (%d nodes from %s). Start it without options, or"
                    .formatted(folder(), cluster.nodes().size(), first)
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
      } else if (!LocalCluster.exists(folder())) {
        out().println("There is no local cluster in " + folder() + ".");
      } else if (node != null) {
        LocalCluster.open(folder()).stop(node);
        out().println("Stopped node " + node + ".");
      } else if (delete) {
        LocalCluster.open(folder()).delete();
        out().println("Stopped and deleted the cluster in " + folder() + ".");
      } else {
        LocalCluster.open(folder()).stop();
        out().println("Stopped. The data stays in " + folder() + ".");
      }
      return 0;
    }
  }
}
