package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.NameClashes;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.commands.recovery.Rivals.Reached;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Retires a rehearsal's {@link Rivals}. Each of their nodes is either retired or declared gone by
 * the operator, and no word passes over a node that runs.
 *
 * <p>Retiring cannot be undone. So all nodes are first suspended, which can, and the checks are
 * made again on logs that no longer change. A node whose suspension has ended since then refuses to
 * retire.
 */
final class Retirement {
  private static final String REFUSED = "Nothing was retired or promoted. ";

  /** A leader is the likeliest to refuse, so it goes first. */
  private static final Comparator<Reached> ORDER =
      Comparator.comparing(node -> !node.log().leads());

  /** Longer than a node counts as heard after it has stopped. */
  private static final Duration FALLING_SILENT = Duration.ofSeconds(10);

  private final ClientOptions cluster;
  private final PromotionMark mark;
  private final AdminClient rehearsal;
  private final Reply.Described successor;
  private final PromotionOptions declared;
  private final PrintWriter out;

  /** The addresses at which this run has suspended a node. */
  private final Set<String> suspended = new LinkedHashSet<>();

  /** The addresses at which a failure resumes a node. None, once any node may have retired. */
  private final Set<String> toResume = new LinkedHashSet<>();

  Retirement(
      ClientOptions cluster,
      AdminClient rehearsal,
      PromotionMark mark,
      PromotionOptions declared,
      PrintWriter out) {
    // A rehearsal's client would refuse the original's nodes once the rehearsal has revoked them.
    this.cluster = cluster.withRehearsal(false);
    this.rehearsal = rehearsal;
    this.mark = mark;
    this.declared = declared;
    this.out = out;
    successor = rehearsal.describe();
  }

  /**
   * Retires every node that it reaches, or none if the operator has not declared enough.
   *
   * @param hints addresses to ask besides those that the backup and the nodes themselves name
   * @param folder if it is an original's, its nodes are revoked too
   */
  void carryOut(Collection<String> hints, ClusterFolder folder) throws IOException {
    try (AdminClient brief = AdminClient.connect(cluster.withTimeout(StatusPoll.PATIENCE));
        AdminClient patient = AdminClient.connect(cluster)) {
      Rivals rivals;
      Siblings siblings;
      try {
        do {
          rivals =
              new Rivals(
                  brief, successor, Stream.concat(hints.stream(), suspended.stream()).toList());
          // An interrupted run may have suspended them. Any that it has retired are missing.
          if (rivals.missing().isEmpty() || !mark.mayHaveRetired()) {
            rivals.reached().forEach(node -> toResume.add(node.address()));
          }
          siblings = new Siblings(rivals, folder.issuersOf(cluster.credentials()));
          check(rivals, siblings);
          checkWord(rivals);
        } while (suspendAny(rivals, patient));
        shutOut(rivals, folder, brief);
        siblings.followWith(rehearsal);
        Stream<Long> running = rivals.reached().stream().map(node -> node.log().identity());
        mark.noteReplaced(
            Stream.concat(running, siblings.finished()).toList(),
            siblings.unfinished(),
            Stream.concat(gone(rivals, siblings).stream(), rivals.declaredGoneEarlier())
                .distinct()
                .toList(),
            rivals.toCall());
        retireAll(rivals, patient);
      } finally {
        if (!toResume.isEmpty() && mark.isOvertaken()) {
          out.println("Another `keelson promote` has taken over, so this one resumes no node.");
        } else {
          toResume.forEach(address -> resume(address, brief));
        }
      }
      rivals.reached().forEach(node -> awaitStop(node.address(), brief));
      siblings
          .unreached()
          .forEach(database -> out.printf("Gone, by your word: database %016x.%n", database));
      report(rivals);
      if (!rivals.missing().isEmpty() && !rivals.isOriginal(folder.database())) {
        reportUnreadFolders(folder);
      }
    }
  }

  /** The databases that the operator must declare gone, and that the promoted one then calls. */
  private static List<Long> gone(Rivals rivals, Siblings siblings) {
    return Stream.concat(rivals.databasesOfMissing(), siblings.unreached().stream())
        .distinct()
        .toList();
  }

  private void check(Rivals rivals, Siblings siblings) {
    List<String> ahead = rivals.ahead();
    // What the rehearsal has dropped is among the changes that the operator keeps.
    List<String> baselines =
        rivals.baselinesBeyond(
            Stream.concat(rehearsal.baselines().stream(), successor.droppedBaselines().stream())
                .toList());
    Set<String> missing = rivals.missing();
    List<String> running = rivals.runningUnanswered();
    Set<String> vanished = new LinkedHashSet<>(suspended);
    rivals.reached().forEach(node -> vanished.remove(node.address()));
    List<String> objections = new ArrayList<>();
    if (!rivals.beingPromoted().isEmpty()) {
      objections.add(
          "Another restore is being promoted at %s. Stop those nodes, or finish their interrupted promotion."
              .formatted(String.join(", ", rivals.beingPromoted())));
    }
    if (!running.isEmpty()) {
      objections.add(
          "These nodes run, may belong to the original, and cannot be retired: %s. Stop them for good, and then give --unreached-are-gone."
              .formatted(String.join("; ", running)));
    }
    if (!ahead.isEmpty() && !declared.abandonLaterCommits) {
      objections.add(
          "The original, or a promoted restore of it, still runs at %s, with commits that the backup lacks. Restore a newer backup, or give --abandon-later-commits to stop it for good."
              .formatted(String.join(", ", ahead)));
    }
    if (ahead.isEmpty() && !rivals.incomparable().isEmpty() && !declared.abandonLaterCommits) {
      objections.add(
          ("The original at %s has no higher commit number than the backup. But numbers repeat after a vouch or a rollback, and an earlier release has left too little to rule that out."
                  + " Upgrade the original and restore a new backup of it, or give --abandon-later-commits, which loses nothing if neither has happened since the backup.")
              .formatted(String.join(", ", rivals.incomparable())));
    }
    if (!baselines.isEmpty() && !declared.abandonLaterCommits) {
      objections.add(
          "The original has baselines that the restored database lacks: \"%s\". Restore a newer backup, or give them up with --abandon-later-commits."
              .formatted(String.join("\", \"", baselines)));
    }
    if (!vanished.isEmpty()) {
      objections.add(
          "These nodes have just stopped answering: %s. Run the command again."
              .formatted(String.join(", ", vanished)));
    }
    if (running.isEmpty() && !missing.isEmpty() && !declared.unreachedAreGone) {
      objections.add(
          "These nodes of the original cannot be retired: %s. If they came back out of the restored cluster's reach, two databases would take commits. Start them, or make sure that they never run again and give --unreached-are-gone."
              .formatted(String.join("; ", missing)));
    }
    if (!siblings.unreached().isEmpty()
        && !(declared.unreachedAreGone && declared.abandonLaterCommits)) {
      List<String> silent = rivals.unreachedBeyondBackup();
      objections.add(
          ("The folder notes other promoted restores of the original, which were not reached and may be in use: %s.%s"
                  + " Run the command where it reaches them, or give --unreached-are-gone and --abandon-later-commits to give up their commits and stop them for good.")
              .formatted(
                  String.join(
                      ", ",
                      siblings.unreached().stream().map("database %016x"::formatted).toList()),
                  silent.isEmpty()
                      ? ""
                      : " Nothing answered at " + String.join(", ", silent) + "."));
    }
    for (long child : siblings.restoredFrom(successor.identity())) {
      if (gone(rivals, siblings).contains(child)) {
        objections.add(
            "Database %016x was restored from this rehearsal and promoted, so its nodes would not retire at this one's call. Run the command where it reaches them all, or restore into a new cluster."
                .formatted(child));
      }
    }
    if (!objections.isEmpty()) {
      throw new CommandException(REFUSED + String.join(" ", objections));
    }
  }

  /** Refuses the operator's word for a node that its peers still hear. */
  private static void checkWord(Rivals rivals) {
    if (rivals.missing().isEmpty()) {
      return;
    }
    List<String> heard;
    try {
      heard = Waiting.poll(FALLING_SILENT, rivals::askWhoIsHeard, List::isEmpty);
    } catch (KeelsonException e) {
      throw new CommandException(REFUSED + e.getMessage() + ". Run the command again.");
    }
    if (!heard.isEmpty()) {
      throw new CommandException(
          REFUSED
              + "These nodes run, since other nodes hear them: %s. Run the command from a machine that reaches them, or stop them for good."
                  .formatted(String.join(", ", heard)));
    }
  }

  /** Returns false if all were suspended already. */
  private boolean suspendAny(Rivals rivals, AdminClient admin) {
    boolean any = false;
    for (Reached node : rivals.reached()) {
      if (suspended.add(node.address())) {
        toResume.add(node.address());
        any = true;
        try {
          admin.suspend(node.address(), node.log().identity(), successor.identity(), mark.run());
        } catch (KeelsonException | IllegalArgumentException e) {
          throw new CommandException(REFUSED + e.getMessage() + ".");
        }
      }
    }
    return any;
  }

  private void resume(String address, AdminClient admin) {
    try {
      admin.resume(address, successor.identity());
    } catch (KeelsonException e) {
      out.printf(
          "The node at %s may still be suspended. Restart it if `keelson status` says so.%n",
          Printable.printable(address));
    }
  }

  /** Repeats what the rivals have revoked and withdrawn, and revokes their nodes. */
  private void shutOut(Rivals rivals, ClusterFolder folder, AdminClient admin) throws IOException {
    Path own = cluster.credentials();
    if (own == null) {
      return;
    }
    Set<String> names = new LinkedHashSet<>(rivals.revoked());
    names.addAll(rehearsal.refusedNames(successor.identity()));
    // Each node hears from the original by itself.
    successor.gateways().forEach(address -> names.addAll(refusedAt(address, admin)));
    NameClashes.toRevokeAmong(List.copyOf(names), successor, own).forEach(rehearsal::revoke);
    List<Long> lineage = new ArrayList<>(Original.databasesIn(successor.source()));
    lineage.add(successor.identity());
    var noted = LostWithdrawals.notedIn(WithdrawalNotes.foldersOf(lineage, folder, own));
    if (WithdrawalNotes.foldersOf(List.of(successor.identity()), folder, own).isEmpty()) {
      // Only its own folder knows what was withdrawn in the rehearsal alone.
      if (!noted.isEmpty()) {
        out.println(LostWithdrawals.MAY_BE_MISSING);
      }
    } else if (rivals.leaders().isEmpty()) {
      List<Long> originals = Original.databasesIn(successor.source());
      LostWithdrawals.grantAgain(
          WithdrawalNotes.foldersOf(originals, folder, own), rehearsal, noted, out);
    } else {
      for (String leader : rivals.leaders()) {
        LostWithdrawals.grantAgain(leader, admin, rehearsal, noted, out);
      }
    }
    for (String address : rivals.bestInformed()) {
      LostWithdrawals.follow(address, admin, cluster, rehearsal, out);
    }
    List<Integer> inFolder =
        folder.hasIssued(own) && rivals.isOriginal(folder.database()) ? folder.nodes() : List.of();
    Stream.concat(rivals.nodeNumbers(), inFolder.stream())
        .distinct()
        .filter(node -> !successor.nodes().contains(node))
        .forEach(node -> rehearsal.revoke(Credentials.Subject.ofNode(node).name()));
  }

  /** A promotion must not wait for a node that is down. */
  private List<String> refusedAt(String address, AdminClient admin) {
    try {
      return admin.refusedNames(address, successor.identity());
    } catch (KeelsonException e) {
      out.printf(
          "The rehearsal's node at %s did not say which names it refuses. If only it had heard that one was revoked, revoke that again.%n",
          Printable.printable(address));
      return List.of();
    }
  }

  private void retireAll(Rivals rivals, AdminClient admin) {
    for (Reached node : rivals.reached().stream().sorted(ORDER).toList()) {
      long through = declared.abandonLaterCommits ? Long.MAX_VALUE : rivals.lastCommitKept(node);
      try {
        admin.retire(
            node.address(), node.log().identity(), successor.identity(), through, mark.run());
        toResume.clear();
      } catch (AdminClient.NotRetiredException refusal) {
        throw didNotRetire(node, refusal);
      } catch (KeelsonException inDoubt) {
        toResume.clear();
        throw didNotRetire(node, inDoubt);
      }
      out.printf(
          "Retired node %d of database %016x, at %s.%n",
          node.log().node(), node.log().identity(), Printable.printable(node.address()));
    }
  }

  private static CommandException didNotRetire(Reached node, RuntimeException cause) {
    return new CommandException(
        "Nothing was promoted, since %s did not retire: %s. Run `keelson promote` again."
            .formatted(node.address(), cause.getMessage()));
  }

  private void awaitStop(String address, AdminClient admin) {
    if (!Waiting.until(cluster.timeout(), () -> !answers(address, admin))) {
      throw new CommandException(address + " is retired, but has not stopped yet.");
    }
  }

  private static boolean answers(String address, AdminClient admin) {
    try {
      var _ = admin.identify(address);
      return true;
    } catch (KeelsonException e) {
      return false;
    }
  }

  /** With its nodes gone, an original's folder may be the only record of a revocation. */
  private void reportUnreadFolders(ClusterFolder given) throws IOException {
    Set<Path> unread = new LinkedHashSet<>();
    for (ClusterFolder issuer : given.issuersOf(cluster.credentials())) {
      issuer.forerunners().stream()
          .filter(one -> !one.isReadable())
          .forEach(one -> unread.add(one.path()));
    }
    for (Path path : unread) {
      out.printf(
          "%s cannot be read, so names that only it lists as revoked are let in. If it has moved, run `keelson promote` again with it as --folder.%n",
          Printable.printable(path.toString()));
    }
  }

  private void report(Rivals rivals) {
    rivals
        .missing()
        .forEach(node -> out.println("Gone, by your word: " + Printable.printable(node) + "."));
    if (!rivals.missing().isEmpty() && cluster.credentials() != null) {
      out.println(
          "If only those nodes knew that a name was revoked after the backup, revoke it again. The same goes for a right that was taken away.");
    }
  }
}
