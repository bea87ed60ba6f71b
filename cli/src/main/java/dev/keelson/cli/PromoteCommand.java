package dev.keelson.cli;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promote",
    description = "Let workstations use a restored database.",
    footer =
        "%nYou declare that it replaces the original, whose nodes are stopped for good."
            + " This cannot be undone.")
final class PromoteCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--keep-changes",
      description = "Promote it even though it was changed as a rehearsal.")
  boolean keepChanges;

  @Override
  public Integer call() {
    out().println(promote(connection.clientOptions(), keepChanges));
    return 0;
  }

  /** Returns what to tell the operator. It may be repeated. */
  static String promote(ClientOptions cluster, boolean keepChanges) {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      Reply.Described target = admin.describe();
      if (!target.rehearsal() && target.source().isEmpty()) {
        throw new CommandException(
            "Database %016x is no rehearsal. Give the addresses of the restored cluster."
                .formatted(target.identity()));
      }
      admin.promote(keepChanges ? admin.database().read(View::commitNumber) : target.restoredAt());
      return "Database %016x now serves workstations, in place of %s."
          .formatted(target.identity(), target.source());
    }
  }
}
