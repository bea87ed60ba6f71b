package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.NameClashes;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Brings together what a restored database and the operator's folders know of names. */
final class RestoredNames {
  private RestoredNames() {}

  /**
   * Shuts out the names that a folder with the same authority has revoked, which it may have done
   * since the backup. Then keeps the new cluster's own folder from issuing a name or a number that
   * is ruled out.
   *
   * @param highestNode the highest number among the original's nodes, or 0
   */
  static void share(ClientOptions cluster, ClusterFolder given, int highestNode)
      throws IOException {
    Path own = cluster.credentials();
    if (own == null) {
      return;
    }
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      NameClashes.toRevokeFrom(given, admin.describe(), own).forEach(admin::revoke);
      if (given.hasIssued(own)) {
        highestNode = Math.max(highestNode, given.highestNode());
      }
      Reply.Described database = admin.describe();
      for (ClusterFolder one : List.of(given, ClusterFolder.around(own))) {
        if (one.hasIssued(own) && one.isFor(database.identity())) {
          one.noteRevoked(database.revoked());
          one.noteNodesTaken(highestNode);
        }
      }
    }
  }
}
