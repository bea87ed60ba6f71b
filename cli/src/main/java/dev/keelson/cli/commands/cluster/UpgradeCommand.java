package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.client.Admin;
import dev.keelson.protocol.ReleaseNumber;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = "Finish an upgrade of the nodes, or shut out old clients.",
    subcommands = {UpgradeCommand.Finish.class, UpgradeCommand.OldestClient.class},
    footer =
        """

        Each release keeps its jars in its own folder of lib, and the launcher runs the one
        unpacked last. Delete an older folder once no process uses it. A release that changes
        no format needs no `finish`.""")
public final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "finish",
      description = "Let the cluster use the formats of the release that all its nodes run.",
      footer = "%nAfterwards no node can go back to a release with older formats.")
  static final class Finish extends Subcommand {
    @Mixin ConnectionOptions connection;

    @Override
    public Integer call() {
      try (Admin admin = Admin.connect(connection.clientOptions())) {
        admin.finishUpgrade();
      }
      out().println("The upgrade is finished: all nodes run one release, and use its formats.");
      return 0;
    }
  }

  @Command(
      name = "oldest-client",
      description = "Turn away clients of earlier releases.",
      footer =
          """

          `keelson status` lists the clients that are connected, by release.

          Older clients finish their calls in flight, then get AccessDeniedException, and try to
          connect at most once a minute. Older `keelson` commands are shut out too, except
          `status` and `vouch`, so RELEASE cannot be newer than this command. A restored
          database has no such limit.""")
  static final class OldestClient extends Subcommand {
    @Mixin ConnectionOptions connection;

    @Parameters(
        paramLabel = "RELEASE",
        description = "Such as 0.6 or 0.6.1. With 0.0, all may connect.")
    String release;

    @Override
    public Integer call() {
      try (Admin admin = Admin.connect(connection.clientOptions())) {
        admin.setOldestClient(release);
      }
      ReleaseNumber oldest = ReleaseNumber.parse(release);
      out()
          .println(
              oldest.equals(ReleaseNumber.NONE)
                  ? "Clients of any release may connect."
                  : "Clients older than " + oldest + " are turned away.");
      return 0;
    }
  }
}
