package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.DurationConverter;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.server.node.health.Health;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "maintenance",
    description = "Let a node be away for a while without rebuilding its replicas elsewhere.",
    footer =
        """

        It ends by itself when the time is up. A node that is still away then, or is drained
        or replaced, is rebuilt elsewhere. Run the command again to change the time. For a
        running node, it is refused if a quorum needs that node.

        A node that returns fetches only what has changed, even if its replicas were rebuilt
        elsewhere. It drops the old copies that it is not given back within five minutes, or
        when it restarts or needs the space.""")
public final class MaintenanceCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "NODE", description = "Its number.")
  int node;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long from now, such as 90m or 2d. At most 7 days.")
  @Nullable Duration time;

  @Option(names = "--end", description = "End it early, once the node is back.")
  boolean end;

  @Override
  public Integer call() {
    if (end == (time != null)) {
      throw misuse("Give either --for TIME or --end");
    } else if (time != null && time.toSeconds() < 1) {
      throw misuse("--for needs a second at least");
    }
    ClientOptions cluster = connection.clientOptions();
    try (Admin admin = Admin.connect(cluster)) {
      if (time != null) {
        admin.setMaintenance(node, time);
        out()
            .printf(
                "Node %d is in maintenance, and may be stopped for %s.%n", node, Moment.age(time));
      } else {
        checkIsBack(cluster);
        admin.setMaintenance(node, Duration.ZERO);
        out().printf("Node %d is out of maintenance.%n", node);
      }
    }
    return 0;
  }

  private void checkIsBack(ClientOptions cluster) {
    Health health = progress().await(cluster, cluster.timeout(), now -> now.leader() != 0);
    if (health.node(node).filter(member -> !member.up()).isPresent()) {
      throw new CommandException(
          "Node %d is still away. Start it first, or give it up with `keelson drain-node`."
              .formatted(node));
    }
  }
}
