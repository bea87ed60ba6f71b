package dev.keelson.cli;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promote",
    description = "Let workstations use a restored database.",
    footer =
        "%nYou declare that it replaces the original, whose nodes are stopped for good."
            + " It is refused while one of them answers, and cannot be undone."
            + " Give the original's --folder, so that the names that it has revoked stay out.")
final class PromoteCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Option(
      names = "--keep-changes",
      description = "Promote it even though it was changed as a rehearsal.")
  boolean keepChanges;

  @Override
  public Integer call() throws IOException {
    ClientOptions cluster = connection.clientOptions();
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind()) {
      Reply.Described target = admin.describe();
      if (!target.rehearsal() && !mayBeRepeated(target, cluster)) {
        throw new CommandException(
            "Database %016x is no rehearsal. Give the addresses of the restored cluster."
                .formatted(target.identity()));
      }
    }
    out().println(promote(cluster, folder.get(), keepChanges));
    return 0;
  }

  /**
   * Whether an earlier run may have promoted this live database. Credentials from the folder of a
   * cluster that is neither it nor one of its originals show that the operator means that cluster.
   */
  private static boolean mayBeRepeated(Reply.Described live, ClientOptions cluster)
      throws IOException {
    Path credentials = cluster.credentials();
    long meant = 0;
    if (credentials != null) {
      ClusterFolder own = ClusterFolder.around(credentials);
      meant = own.hasIssued(credentials) ? own.database() : 0;
    }
    return !live.source().isEmpty()
        && (meant == 0
            || meant == live.identity()
            || Original.in(live.source()).stream()
                .map(Original::database)
                .toList()
                .contains(meant));
  }

  /** Promotes a restored database, and returns what to tell the operator. It may be repeated. */
  static String promote(ClientOptions cluster, ClusterFolder folder, boolean keepChanges)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      Reply.Described target = admin.describe();
      if (target.rehearsal()) {
        new Rivals(cluster, target).requireStopped(folder);
      }
      RestoredNames.share(cluster, folder, 0);
      admin.promote(keepChanges ? admin.database().read(View::commitNumber) : target.restoredAt());
      return "Database %016x %s serves workstations, in place of %s."
          .formatted(
              target.identity(),
              target.rehearsal() ? "now" : "was promoted earlier and",
              target.source());
    }
  }
}
