package dev.keelson.cli;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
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
  private static final int ASKED_AT_ONCE = 64;

  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Option(
      names = "--keep-changes",
      description = "Promote it even though it was changed as a rehearsal.")
  boolean keepChanges;

  @Override
  public Integer call() throws IOException {
    out().println(promote(connection.clientOptions(), folder.get(), keepChanges));
    return 0;
  }

  /** Returns what to tell the operator. It may be repeated. */
  static String promote(ClientOptions cluster, ClusterFolder folder, boolean keepChanges)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      Reply.Described target = admin.describe();
      if (!target.rehearsal() && target.source().isEmpty()) {
        throw new CommandException(
            "Database %016x is no rehearsal. Give the addresses of the restored cluster."
                .formatted(target.identity()));
      } else if (target.rehearsal()) {
        Original.in(target.source()).ifPresent(one -> requireStopped(one, cluster, folder));
      }
      RestoredNames.share(cluster, folder, 0);
      admin.promote(keepChanges ? admin.database().read(View::commitNumber) : target.restoredAt());
      return "Database %016x now serves workstations, in place of %s."
          .formatted(target.identity(), target.source());
    }
  }

  /** Even a node without a majority counts, since the rest may return to it. */
  private static void requireStopped(
      Original original, ClientOptions cluster, ClusterFolder folder) {
    List<String> addresses = new ArrayList<>(original.addresses());
    if (folder.isFor(original.database())) {
      addresses.addAll(folder.addresses());
    }
    try (Admin admin = Admin.connect(cluster.withTimeout(StatusPoll.PATIENCE))) {
      List<String> running =
          addresses.stream()
              .distinct()
              .gather(
                  Gatherers.mapConcurrent(
                      ASKED_AT_ONCE,
                      address -> Optional.of(address).filter(_ -> mayBe(original, admin, address))))
              .flatMap(Optional::stream)
              .toList();
      if (!running.isEmpty()) {
        throw new CommandException(
            "The original still runs at %s. Stop its nodes for good, and then run `keelson promote`."
                .formatted(String.join(", ", running)));
      }
    }
  }

  /**
   * Whether the original answers at this address, or a node that will not say whose it is. Another
   * program, or a revoked node, must not be able to hold up a promotion.
   */
  private static boolean mayBe(Original original, Admin admin, String address) {
    try {
      return admin.status(address).identity() == original.database();
    } catch (KeelsonException e) {
      String why = String.valueOf(e.getMessage());
      return why.contains(Wire.OTHER_VERSION) || why.matches(".*The credentials of .* revoked");
    }
  }
}
