package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-node",
    description = "Add a node, and wait until it holds its share.",
    footer =
        """

        For an address that is a member already, it sets the zone and ends any draining.

        A new node gets the highest history_days and history_disk_percent of the running
        nodes.""")
public final class AddNodeCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Parameters(
      arity = "0..1",
      paramLabel = NodeLocation.LABEL,
      converter = NodeLocation.Converter.class,
      description = "Where it will run. Leave it out to add a process to the local cluster.")
  @Nullable NodeLocation location;

  @Option(names = "--no-wait", description = "Return as soon as it is a member.")
  boolean noWait;

  @Override
  public Integer call() throws IOException {
    MembershipChanges membership = new MembershipChanges(connection, folder, this);
    int node = membership.enrol(location, null);
    if (!noWait) {
      membership.awaitUp(node);
      membership.awaitBalance();
    }
    membership.finish(0);
    return 0;
  }
}
