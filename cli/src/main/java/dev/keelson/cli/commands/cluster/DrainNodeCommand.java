package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain-node",
    description = "Move everything off a node, alive or dead, and wait until it has left.",
    footer =
        """

        The node's certificate is revoked as it leaves. A silent node that may have the only
        copy of some history leaves after five minutes. To cancel a drain, run `add-node` with
        the node's address.""")
public final class DrainNodeCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Parameters(paramLabel = "NODE", description = "Its number.")
  int node;

  @Option(names = "--no-wait", description = "Return as soon as the draining has begun.")
  boolean noWait;

  @Override
  public Integer call() throws IOException {
    MembershipChanges membership = new MembershipChanges(connection, folder, this);
    if (membership.finishLeaving(node)) {
      return 0;
    }
    membership.drain(membership.member(node).node());
    if (!noWait) {
      membership.awaitGone(node);
      membership.awaitBalance();
    }
    return 0;
  }
}
