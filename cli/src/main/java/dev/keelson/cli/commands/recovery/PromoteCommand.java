package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "promote",
    description = "Let workstations use a restored database.",
    footer =
        """

        It first retires every node of the original that it reaches: they stop, and never
        start again. This cannot be undone. Give the original's --folder, so that the names
        that it has revoked stay out, and the rights that it has taken away stay away.

        It ends the rehearsal's sessions, locks and claims. A retired node keeps its data,
        which `salvage` can read. What you revoked in the rehearsal is recorded only in the
        rehearsal's own folder.

        The original means the database that was backed up, those that it was restored from,
        and their other promoted restores. A backup of 0.3.0 or earlier names only the first.
        The command asks at the addresses in the backup and in --folder, at those of clusters
        related by `init --authority-from`, and at those that the nodes there name.
        --unreached-are-gone also covers a promoted restore that runs anywhere else.

        A node cannot identify itself if it runs at version 0.5 or earlier, has revoked your
        name, or hangs. Stop it for good, and it counts as out of reach. No option passes over a
        node that the others still hear.

        Giving up another promoted restore that is out of reach takes both --unreached-are-gone
        and --abandon-later-commits, and is refused if it was restored from this rehearsal. If
        two restores were each declared gone for the other, the later promotion wins. If those
        promotions overlapped, both may be retired.

        It refuses while another restore is being promoted. If that promotion was interrupted,
        finish it or stop its nodes. Repeated after a success, it retires nothing, and fails if
        it finds the original running.

        Commit numbers go on past those of every database that it replaces. If that takes a
        skip, the history of the rehearsal's own commits ends there. Baselines stay.

        Nodes' certificates from before 0.6.0 must be renewed.

        It takes over the names that the nodes reached have revoked, leaves no group a right that
        it has lost there, and revokes the original's nodes.

        It suspends the original's commits, checks again, and only then retires any node. A
        refusal resumes them. If the command is interrupted, run it again: the nodes retired so
        far then count as out of reach. If none is retired yet, restarting the original's nodes
        resumes it.""")
public final class PromoteCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;
  @Mixin PromotionOptions declared;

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
    promote(cluster, folder.get(), declared, keepChanges, out());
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
            || Original.databasesIn(live.source()).contains(meant));
  }

  /** Promotes a restored database. It may be repeated. */
  static void promote(
      ClientOptions cluster,
      ClusterFolder folder,
      PromotionOptions declared,
      boolean keepChanges,
      PrintWriter out)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).ofEitherKind().inOneDatabase()) {
      // All that can refuse the promotion comes before the original is retired.
      RestoredNames.share(cluster, folder, 0, List.of(), out);
      Reply.Described target = admin.describe();
      if (target.restoring()) {
        throw new CommandException("The restore is unfinished. Run `keelson restore` first.");
      } else if (target.rehearsal()) {
        if (!keepChanges
            && (admin.database().read(View::commitNumber) != target.restoredAt()
                || admin.describe().baselinesChanged())) {
          throw new CommandException(
              "The rehearsal has changed since its restore. Restore into a new cluster, or run"
                  + " `keelson promote --keep-changes` while nothing writes.");
        } else if (cluster.credentials() != null) {
          NodeCertificates.check(target, cluster.credentials());
        }
        try (PromotionMark mark = new PromotionMark(admin)) {
          new Retirement(cluster, admin, mark, declared, out)
              .carryOut(addressesIn(folder, cluster), folder);
          List<Areas.Withdrawal> kept = LostWithdrawals.notesOfTrials(admin);
          mark.promote(
              keepChanges
                  ? admin.database().read(View::commitNumber)
                  : admin.describe().restoredAt(),
              !keepChanges);
          LostWithdrawals.replaceNotes(
              kept,
              WithdrawalNotes.foldersOf(
                  Original.databasesIn(target.source()), folder, cluster.credentials()));
        }
      } else {
        checkAlone(target, cluster, folder);
      }
      out.printf(
          "Database %016x %s serves workstations, in place of %s.%n",
          target.identity(),
          target.rehearsal() ? "now" : "was promoted earlier and",
          Original.inWords(target.source()));
      var _ = admin.database().history().newest(); // The gateway then knows of the promotion.
      Siblings.note(admin.describe(), folder.issuersOf(cluster.credentials()));
      RestoredNames.share(cluster, folder, 0, List.of(), out);
    }
  }

  /** Fails if a related database is live too. Either may be the newer, so it retires nothing. */
  private static void checkAlone(Reply.Described live, ClientOptions cluster, ClusterFolder folder)
      throws IOException {
    try (AdminClient brief = AdminClient.connect(cluster.withTimeout(StatusPoll.PATIENCE))) {
      Rivals rivals = new Rivals(brief, live, addressesIn(folder, cluster));
      // The original's nodes are revoked by now, so they show only that they run.
      List<String> others = new ArrayList<>(rivals.runningUnanswered());
      rivals.reached().stream()
          .filter(node -> !node.log().rehearsal())
          .map(Rivals.Reached::address)
          .forEach(others::add);
      if (!others.isEmpty()) {
        throw new CommandException(
            "Database %016x was promoted earlier, but nodes that may belong to its original or to another promoted restore run at %s. Both databases may take commits, so stop one for good."
                .formatted(live.identity(), String.join(", ", others)));
      }
    }
  }

  /** Where the given folder, and the one that holds the credentials, know of nodes. */
  private static List<String> addressesIn(ClusterFolder folder, ClientOptions cluster)
      throws IOException {
    List<String> addresses = new ArrayList<>(folder.addresses());
    addresses.addAll(folder.kinsAddresses());
    Path own = cluster.credentials();
    if (own != null) {
      addresses.addAll(ClusterFolder.around(own).kinsAddresses());
    }
    return addresses;
  }
}
