package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-mirror",
    description = "Add nodes to the second site, and wait until it could take over.",
    footer =
        """

        Mirrors follow the cluster from afar, and no commit waits for them. Give the second site
        at least three nodes, with as much disk as the main site. `drain-node` removes one, and
        draining all of them removes the site.

        If the site's disks are full, give them room. Or add mirrors and drain the full ones, one
        at a time, since a full mirror is dropped at once.""")
public final class AddMirrorCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Parameters(
      arity = "1..*",
      paramLabel = NodeLocation.LABEL,
      converter = NodeLocation.Converter.class,
      description = "Where they will run.")
  List<NodeLocation> locations;

  @Option(names = "--no-wait", description = "Return as soon as they are members.")
  boolean noWait;

  @Override
  public Integer call() throws IOException {
    MembershipChanges membership = new MembershipChanges(connection, folder, this);
    List<Integer> nodes = new ArrayList<>();
    for (NodeLocation location : locations) {
      nodes.add(membership.enrolMirror(location));
    }
    if (!noWait) {
      nodes.forEach(membership::awaitUp);
      membership.awaitMirrored();
    }
    return 0;
  }
}
