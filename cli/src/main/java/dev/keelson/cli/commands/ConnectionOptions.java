package dev.keelson.cli.commands;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.Client;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster. Use it as a picocli {@code @Mixin}. */
public final class ConnectionOptions {
  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:KEELSON_CLUSTER}",
      description = "Any few nodes. Default: KEELSON_CLUSTER, or else the local cluster.")
  private @Nullable List<String> addresses;

  @Option(
      names = "--credentials",
      paramLabel = "FOLDER",
      defaultValue = "${env:KEELSON_CREDENTIALS}",
      description = "The folder with your certificate. Default: KEELSON_CREDENTIALS.")
  private @Nullable Path credentials;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long a call to the cluster may take, such as 90s or 5m. Default: 30s.")
  private Duration timeout = Duration.ofSeconds(30);

  @Option(
      names = "--rehearsal",
      description = "Use a restored database that has not been promoted, and no other.")
  private boolean rehearsal;

  /** Whether a cluster was named. If not, the local one is meant. */
  public boolean isClusterGiven() {
    return addresses != null && !addresses.isEmpty();
  }

  public ClientOptions clientOptions() {
    return clientOptionsFor(List.of());
  }

  /** With these nodes before any that the options name. */
  public ClientOptions clientOptionsFor(List<String> first) {
    String[] nodes =
        Stream.concat(first.stream(), addresses == null ? Stream.of() : addresses.stream())
            .map(String::strip)
            .distinct()
            .toArray(String[]::new);
    ClientOptions options =
        nodes.length == 0 ? runningLocalCluster().clientOptions() : ClientOptions.of(nodes);
    return (credentials == null ? options : options.withCredentials(credentials))
        .withTimeout(timeout)
        .withRehearsal(rehearsal);
  }

  /** An admin's command gets into a full node, and with --rehearsal into an unfinished restore. */
  public Database connect() {
    return Client.connectAsOperator(clientOptions());
  }

  public static LocalCluster runningLocalCluster() {
    if (LocalCluster.exists(LocalCluster.defaultFolder())) {
      LocalCluster cluster = LocalCluster.open(LocalCluster.defaultFolder());
      if (cluster.nodes().stream().anyMatch(cluster::isRunning)) {
        return cluster;
      }
    }
    throw new CommandException(
        "No local cluster is running. Run `keelson local start`, or give --cluster HOST:PORT.");
  }
}
