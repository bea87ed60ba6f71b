package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.console.Printable;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.WithdrawalNotes;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Withdrawal;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Takes away again the rights that a restore or a take-over would bring back, and no more. */
final class LostWithdrawals {
  static final String MAY_BE_MISSING =
      "A right that was granted again may be missing. See `keelson area list`.";

  private LostWithdrawals() {}

  static List<Withdrawal> notedIn(List<ClusterFolder> folders) throws IOException {
    List<Withdrawal> noted = new ArrayList<>();
    for (ClusterFolder folder : folders) {
      noted.addAll(WithdrawalNotes.in(folder));
    }
    return noted;
  }

  /**
   * Gives back the backup's rights that the original has withdrawn and then granted again. Only a
   * leader is sure that it has not withdrawn them once more, so its word counts if there is one.
   *
   * @param noted these stand, such as one that was made in the rehearsal alone
   */
  static void grantAgain(
      String leader,
      AdminClient brief,
      AdminClient target,
      List<Withdrawal> noted,
      PrintWriter out) {
    Reply.Described database = target.describe();
    Areas own = database.scope().areas();
    List<Request.Admin.Grant> due;
    try {
      Areas there = brief.rightsAt(leader).areas();
      // A grant without a serial may be the very one that the backup has.
      due =
          own.grantsAgain(target.rightsAtAny(database.gateways()).restored(), there).stream()
              .filter(one -> isNumbered(one, there))
              .toList();
    } catch (KeelsonException e) {
      return; // Before version 0.8 a grant does not say when it was made.
    }
    grant(due, target, noted, out);
  }

  /**
   * The same by the original's notes, which a new restore of the backup would go by too. It leaves
   * alone a grant that the rehearsal has heard of, since only a later withdrawal can have undone
   * that.
   */
  static void grantAgain(
      List<ClusterFolder> originals, AdminClient target, List<Withdrawal> noted, PrintWriter out)
      throws IOException {
    Reply.Described database = target.describe();
    Areas own = database.scope().areas();
    Areas missed = Areas.NONE;
    for (ClusterFolder folder : originals) {
      for (Request.Admin.Grant one : WithdrawalNotes.grantedAgainIn(folder)) {
        Areas.Area area = own.named(one.area()).orElse(null);
        if (area != null && one.grant().serial() > area.lastSerial()) {
          missed = missed.with(missed.named(area.name()).orElse(area).with(one.grant()));
        }
      }
    }
    Areas ofBackup;
    try {
      ofBackup = missed.isEmpty() ? Areas.NONE : target.rightsAtAny(database.gateways()).restored();
    } catch (KeelsonException e) {
      out.println(MAY_BE_MISSING);
      return;
    }
    grant(own.grantsAgain(ofBackup, missed), target, noted, out);
  }

  private static boolean isNumbered(Request.Admin.Grant one, Areas there) {
    return there.named(one.area()).orElseThrow().ownGrantOf(one.grant().group()).serial() != 0;
  }

  private static void grant(
      List<Request.Admin.Grant> due, AdminClient target, List<Withdrawal> noted, PrintWriter out) {
    for (Request.Admin.Grant one : due) {
      if (noted.stream().noneMatch(note -> note.lowers(one.area(), one.grant()))) {
        target.grant(one.area(), one.grant());
        out.printf(
            "The right of %s to %s had been granted again, and is: %s.%n",
            one.grant().group(), one.area(), one.grant().right().name().toLowerCase(Locale.ROOT));
      }
    }
  }

  /** Leaves no group a right that it has lost at this node, of the original or of a sibling. */
  static void follow(
      String address,
      AdminClient brief,
      ClientOptions cluster,
      AdminClient target,
      PrintWriter out) {
    Areas own = target.describe().scope().areas();
    if (own.all().stream().anyMatch(area -> !area.grants().isEmpty())) {
      Reply.OwnRights there;
      try {
        there = rightsAt(address, brief, cluster);
      } catch (KeelsonException e) {
        out.printf(
            "The node at %s did not tell its rights. If only it knew that one was taken away, do that again.%n",
            Printable.printable(address));
        return;
      }
      repeat(own.withdrawalsMadeIn(there.areas(), there.widest()), target, out);
    }
  }

  /** What a rehearsal was granted beyond its backup stays, since only an operator keeps that. */
  static void repeat(List<Withdrawal> withdrawals, AdminClient target, PrintWriter out) {
    Reply.Described database = target.describe();
    Areas areas = database.scope().areas();
    List<Withdrawal> due = withdrawals.stream().filter(areas::lack).toList();
    List<Withdrawal> trials = due.isEmpty() ? List.of() : trialsIn(database, target);
    for (Withdrawal one : due) {
      boolean isTrial =
          trials.stream()
              .anyMatch(
                  trial ->
                      trial.area().equals(one.area())
                          && trial.left().group().equals(one.left().group()));
      if (!isTrial && target.describe().scope().areas().lack(one)) {
        target.grant(one.area(), one.left());
        out.printf(
            "The right of %s to %s had been reduced, and is again: %s.%n",
            one.left().group(), one.area(), one.left().right().name().toLowerCase(Locale.ROOT));
      }
    }
  }

  /** The grants that a rehearsal has beyond its backup, as the notes that would keep them. */
  static List<Withdrawal> notesOfTrials(AdminClient target) {
    Reply.Described database = target.describe();
    List<Withdrawal> notes = new ArrayList<>();
    for (Withdrawal trial : trialsIn(database, target)) {
      String group = trial.left().group();
      Areas.Area area = database.scope().areas().named(trial.area()).orElse(null);
      if (area != null) {
        var kept = new Areas.Grant(group, area.ownRightOf(group));
        notes.add(new Withdrawal(area.name(), kept, area.serialAt(database.restoredAt())));
      }
    }
    return notes;
  }

  /** Replaces the notes that these outdate, as a grant in a live database does. */
  static void replaceNotes(List<Withdrawal> notes, List<ClusterFolder> folders) throws IOException {
    for (ClusterFolder folder : folders) {
      for (Withdrawal note : notes) {
        if (folder.isWritable()
            && WithdrawalNotes.mention(folder, note.area(), note.left().group())) {
          WithdrawalNotes.add(folder, note);
        }
      }
    }
  }

  private static List<Withdrawal> trialsIn(Reply.Described database, AdminClient target) {
    if (database.rehearsal() && database.baselinesChanged()) {
      try {
        Reply.OwnRights rights = target.rightsAtAny(database.gateways());
        return rights.areas().withdrawalsDownTo(rights.restored());
      } catch (KeelsonException e) {
        // A trial grant then goes too.
      }
    }
    return List.of();
  }

  /** Before cluster version 0.8, a node tells its areas only in a session. */
  private static Reply.OwnRights rightsAt(
      String address, AdminClient brief, ClientOptions cluster) {
    try {
      return brief.rightsAt(address);
    } catch (KeelsonException earlierRelease) {
      ClientOptions options =
          ClientOptions.of(address)
              .withCredentials(cluster.credentials())
              .withTimeout(StatusPoll.PATIENCE);
      try (AdminClient original = AdminClient.connect(options)) {
        return new Reply.OwnRights(original.describe().scope().areas(), Areas.NONE, Areas.NONE);
      }
    }
  }
}
