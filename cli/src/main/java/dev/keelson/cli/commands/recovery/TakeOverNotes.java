package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.TakeOverNumbers;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.TakeOverRun;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TakeOver;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries over a take-over the revocations and withdrawals that the cluster's folder notes, which
 * the second site may have missed.
 */
record TakeOverNotes(ClusterFolder given, @Nullable Path credentials, PrintWriter out) {
  /** Comes before the take-over, so that those clients get no session right after it. */
  void announce(long database, TakeOverRun run) throws IOException {
    List<ClusterFolder> folders = WithdrawalNotes.foldersOf(List.of(database), given, credentials);
    List<String> names =
        revokedIn(folders).stream().filter(name -> !ClusterFolder.isNodeName(name)).toList();
    if (credentials != null) {
      var own = Credentials.load(credentials).certificate();
      if (names.contains(Credentials.subjectOf(own).name())
          || names.contains(Credentials.keyNameOf(own))) {
        throw new CommandException(
            "These credentials have been revoked. Use another admin's. Nothing was done.");
      }
    }
    run.keepOut(names, LostWithdrawals.notedIn(folders));
  }

  void repeat(AdminClient admin) throws IOException {
    if (credentials == null) {
      return;
    }
    Reply.Described database = admin.describe();
    List<Long> lineage = new ArrayList<>(Original.databasesIn(database.source()));
    lineage.add(database.identity());
    List<ClusterFolder> folders = WithdrawalNotes.foldersOf(lineage, given, credentials);
    if (folders.isEmpty()) {
      out.println(
          "The cluster's folder was not found. Run this again with it as --folder, so that the last revocations and withdrawals are repeated.");
    }
    Set<String> names = revokedIn(folders);
    database.revoked().forEach(names::remove);
    for (String name : names) {
      if (!ClusterFolder.isNodeName(name)) {
        admin.revoke(name);
        out.printf(
            "Revoked %s again. It may have got in since the take-over.%n",
            Printable.printable(name));
      } else if (ClusterFolder.nodeNumbers(Stream.of(name)).allMatch(database.nodes()::contains)) {
        out.printf("%s was revoked. Revoke it again once the site can do without it.%n", name);
      }
    }
    LostWithdrawals.repeat(LostWithdrawals.notedIn(folders), admin, out);
  }

  /** Tells later restores of earlier backups how far the commit numbers have leapt. */
  void noteLeap(long database, TakeOver last) throws IOException {
    for (ClusterFolder folder : given.issuersOf(credentials)) {
      TakeOverNumbers.note(folder, database, last.resumedAt());
    }
  }

  private static Set<String> revokedIn(List<ClusterFolder> folders) throws IOException {
    Set<String> names = new LinkedHashSet<>();
    for (ClusterFolder folder : folders) {
      names.addAll(folder.revoked());
    }
    return names;
  }
}
