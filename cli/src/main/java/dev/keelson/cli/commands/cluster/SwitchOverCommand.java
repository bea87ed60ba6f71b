package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.status.StatusCommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.server.node.health.Health;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "switch-over",
    description =
        "Make the second site the main one, and the main one its mirror. Nothing is lost.",
    footer =
        """

        Both sites must be up. Commits wait until the second site has the last one, and
        workstations move by themselves. To go back, name a node of the other site.""")
public final class SwitchOverCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(
      paramLabel = "NODE",
      description = "The number of any node of the site that is to serve.")
  int node;

  @Override
  public Integer call() {
    ClientOptions cluster = connection.clientOptions();
    Health before = progress().await(cluster, cluster.timeout(), now -> now.leader() != 0);
    if (before.leader() == 0) {
      throw new CommandException(
          before.summary() + " If the main site is lost, see `keelson take-over`.");
    }
    ClientOptions both =
        connection.clientOptionsFor(before.nodes().stream().map(Health.Member::address).toList());
    try (AdminClient admin = AdminClient.connect(both)) {
      admin.switchOver(node);
    }
    out().printf("The site of node %d is the main site. Its nodes are taking the votes.%n", node);
    Health after = progress().await(both, cluster.timeout(), this::isDone);
    out().println();
    StatusCommand.print(after, out());
    if (!isDone(after)) {
      throw new CommandException(
          "The switch-over is unfinished, or was undone. Keep both sites running, and run this again.");
    }
    return 0;
  }

  private boolean isDone(Health health) {
    return health.node(node).filter(one -> !one.mirror()).isPresent()
        && health.nodes().stream().noneMatch(one -> one.mirror() && one.voter())
        && health
            .node(health.leader())
            .filter(one -> one.measures().getOrDefault("mirror_ready", 0L) == 1)
            .isPresent();
  }
}
