package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.NameClashes;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Brings together what a restored database and the operator's folders know of names and rights. */
final class RestoredNames {
  private RestoredNames() {}

  /**
   * Shuts out the names that a folder with the same authority has revoked, which it may have done
   * since the backup: the given one, or the original's if the restored one knows where that is.
   * Then keeps the new cluster's own folder from issuing a name or a number that is ruled out.
   *
   * @param highestNode the highest number among the original's nodes, or 0
   * @param inBackup the names that the original had revoked at the backup, if that is at hand
   */
  static void share(
      ClientOptions cluster,
      ClusterFolder given,
      int highestNode,
      List<String> inBackup,
      PrintWriter out)
      throws IOException {
    Path own = cluster.credentials();
    if (own == null) {
      return;
    }
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      NameClashes.toRevokeFrom(given, admin.describe(), own).forEach(admin::revoke);
      Set<String> revoked = new HashSet<>(inBackup);
      List<ClusterFolder> originals =
          WithdrawalNotes.foldersOf(Original.databasesIn(admin.describe().source()), given, own);
      LostWithdrawals.repeat(LostWithdrawals.notedIn(originals), admin, out);
      for (ClusterFolder one : originals) {
        if (!one.hasIssued(own)) {
          NameClashes.toRevokeUnderAnotherAuthority(one.revoked(), admin.describe(), own)
              .forEach(admin::revoke);
          revoked.addAll(one.revoked());
        }
      }
      for (ClusterFolder one : given.issuersOf(own)) {
        Reply.Described target = admin.describe();
        List<String> noted = one.revokedInFoldersOf(Original.databasesIn(target.source()));
        NameClashes.toRevokeAmong(noted, target, own).forEach(admin::revoke);
        revoked.addAll(noted);
      }
      if (given.hasIssued(own)) {
        revoked.addAll(given.revoked());
        highestNode = Math.max(highestNode, given.highestNode());
      }
      Reply.Described database = admin.describe();
      NameClashes.toNoteOf(database).forEach(revoked::add);
      for (ClusterFolder one : given.issuersOf(own)) {
        if (one.isFor(database.identity())) {
          one.noteRevoked(database.revoked().stream().filter(revoked::contains).toList());
          one.noteNodesTaken(highestNode);
        }
      }
    }
  }
}
