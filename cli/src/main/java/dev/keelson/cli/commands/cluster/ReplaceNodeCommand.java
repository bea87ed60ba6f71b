package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-node",
    description = "Put a new node in the place of one that is alive or dead.",
    footer = "%nIf it is interrupted, run it again.")
public final class ReplaceNodeCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Parameters(index = "0", paramLabel = "NODE", description = "The old node's number.")
  int old;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = NodeLocation.LABEL,
      converter = NodeLocation.Converter.class,
      description =
          "Where the new one will run, by default in the same zone. Leave it out for the local cluster.")
  @Nullable NodeLocation location;

  @Override
  public Integer call() throws IOException {
    MembershipChanges membership = new MembershipChanges(connection, folder, this);
    if (!membership.finishLeaving(old)) {
      replace(membership);
    } else if (location != null && !membership.hasMemberAt(location)) {
      throw new CommandException(
          "Node %d has left already. Use `add-node` for %s.".formatted(old, location.address()));
    }
    membership.awaitBalance();
    membership.finish(old);
    return 0;
  }

  private void replace(MembershipChanges membership) throws IOException {
    Health.Member outgoing = membership.member(old);
    if (location != null && location.isAt(outgoing.address())) {
      if (membership.isRevoked(old)) {
        throw new CommandException(
            "Node %d is revoked, so its successor needs another address. Another port will do."
                .formatted(old));
      }
      out()
          .printf(
              "At the same address it stays node %d, keeps its certificate, and refills an empty disk by itself.%n",
              old);
      membership.sayHowToStart(old);
      membership.awaitUp(old);
    } else {
      membership.awaitUp(membership.enrol(location, outgoing));
      membership.drain(old);
      membership.awaitGone(old);
    }
  }
}
