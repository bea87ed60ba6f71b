package dev.keelson.cli.backup;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one pinned snapshot of a running cluster into a file, several shards at a time. A part has
 * only some of the shards. Its run needs nothing from the others but their commit number.
 *
 * <p>An interrupted run leaves a partial file. The next one goes on with it, at the same commit,
 * which the history still shows. An incremental backup needs no history: every stored version,
 * deletions included, carries its commit number. So each baseline is copied as an increment too.
 */
public final class Backup {
  private final ClientOptions cluster;
  private final AdminClient admin;
  private final BackupWriter writer;
  private final @Nullable Preamble base;
  private final long since;
  private final Section.Part part;

  private Backup(
      ClientOptions cluster,
      AdminClient admin,
      BackupWriter writer,
      @Nullable Preamble base,
      Section.Part part) {
    this.part = part;
    this.cluster = cluster;
    this.admin = admin;
    this.writer = writer;
    this.base = base;
    since = sinceOf(base);
  }

  /**
   * Makes the file, or finishes it.
   *
   * @param base an earlier backup, if only what has changed since is wanted
   * @param notes hears that a run is being resumed
   */
  public static Contents take(
      ClientOptions cluster, Path file, @Nullable Path base, Meter meter, Consumer<String> notes)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).inOneDatabase()) {
      Preamble earlier = base == null ? null : preambleOf(base, admin.describe());
      try (BackupWriter writer = BackupWriter.resumable(file, meter)) {
        Backup backup = new Backup(cluster, admin, writer, earlier, Section.Part.WHOLE);
        checkSeesAll(admin);
        Preamble begun = writer.resume();
        Reply.Described ledger = admin.describe();
        if (begun != null && writer.isBegunAtNewest() && backup.continues(begun, ledger)) {
          long commit = begun.header().commitNumber();
          try (Snapshot snapshot = admin.database().history().asOf(commit)) {
            notes.accept("Resuming the interrupted backup of commit " + commit + ".");
            return backup.copy(snapshot, begun, ledger);
          } catch (SnapshotTooOldException e) {
            notes.accept("The history no longer has commit " + commit + ". Starting again.");
          }
        }
        try (Snapshot snapshot = admin.database().snapshot()) {
          return backup.start(snapshot, true);
        }
      }
    }
  }

  /** Returns the newest commit, and pins it until the next call, for parts that start late. */
  public static long begin(ClientOptions cluster) {
    try (AdminClient admin = AdminClient.connect(cluster).inOneDatabase()) {
      long newest = admin.database().history().newest();
      admin.pinFor(Request.Pin.BACKUPS, newest, newest);
      return newest;
    }
  }

  /**
   * Makes or finishes the backup, or one part of it, of a commit that the history still has.
   *
   * @param base any file of an earlier backup, if only what has changed since is wanted
   */
  public static Contents takePart(
      ClientOptions cluster,
      Path file,
      Section.Part part,
      long commit,
      @Nullable Path base,
      Meter meter,
      Consumer<String> notes)
      throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster).inOneDatabase()) {
      if (part.count() > 1) {
        var _ = admin.pins(); // Parts are for an admin, as this call is.
      }
      Preamble earlier = base == null ? null : preambleOf(base, admin.describe());
      long since = sinceOf(earlier);
      if (since > commit) {
        throw new IOException(
            "%s is of commit %d, which comes after %d.".formatted(base, since, commit));
      }
      try (Snapshot snapshot = admin.database().history().asOf(commit);
          BackupWriter writer = BackupWriter.resumable(file, meter)) {
        Backup backup = new Backup(cluster, admin, writer, earlier, part);
        checkSeesAll(admin);
        Preamble begun = writer.resume();
        Reply.Described ledger = admin.describe();
        if (begun != null
            && begun.header().commitNumber() == commit
            && backup.continues(begun, ledger)) {
          notes.accept("Resuming the interrupted backup of commit " + commit + ".");
          return backup.copy(snapshot, begun, ledger);
        }
        return backup.start(snapshot, false);
      }
    }
  }

  private static void checkSeesAll(AdminClient admin) {
    if (admin.describe().scope().rights().isRestricted()) {
      throw new AccessDeniedException("A group may not take a backup. It can export its areas");
    }
  }

  private static long sinceOf(@Nullable Preamble base) {
    return base == null ? Request.Scan.LIVE_OBJECTS : base.header().commitNumber();
  }

  /** A run that was interrupted in a baseline cannot go on once that is dropped. */
  private boolean continues(Preamble begun, Reply.Described ledger) {
    long stage = writer.stage();
    return begun.origin().since() == since
        && begun.part().equals(part)
        && begun.ledTo(ledger)
        && (stage < 0 || stage == Section.Stage.LAST || isBaseline(stage));
  }

  private boolean isBaseline(long commit) {
    return admin.baselines().stream().anyMatch(baseline -> baseline.commit() == commit);
  }

  /** Those of this commit and of earlier ones, whenever they were named. */
  private List<Section.Baseline> baselinesAt(long commit) {
    return admin.baselines().stream()
        .filter(kept -> kept.confirmed() && kept.commit() <= commit)
        .map(
            kept ->
                new Section.Baseline(
                    kept.serial(),
                    kept.name(),
                    kept.commit(),
                    kept.author(),
                    kept.millis(),
                    kept.rank(),
                    isInAllOfBase(kept)))
        .toList();
  }

  /** One that was confirmed after the base's commit may have come too late for some parts. */
  private boolean isInAllOfBase(Reply.Baselines.Entry baseline) {
    return base != null
        && base.lists(baseline.serial(), baseline.commit())
        && (base.part().count() == 1 || baseline.confirmedAt() < since);
  }

  /** Parts must agree on it, whichever leader each of them meets. */
  private long epochOf(long commit, Reply.Described ledger) {
    long epoch = ledger.epochs().getFirst().epoch();
    for (Reply.Described.Epoch later : ledger.epochs()) {
      if (part.count() == 1 || later.startNumber() < commit) {
        epoch = later.epoch();
      }
    }
    return epoch;
  }

  private static Preamble preambleOf(Path base, Reply.Described ledger) throws IOException {
    try (BackupReader reader = BackupReader.open(base, (_, _) -> {})) {
      if (!reader.preamble().ledTo(ledger)) {
        throw new IOException(
            base
                + " is not a backup that this version took of this database, or a take-over has lost its last commits. Take a full backup.");
      }
      return reader.preamble();
    }
  }

  private Contents start(Snapshot snapshot, boolean isNewest) throws IOException {
    // After the snapshot, so that it covers every page that the snapshot has objects in.
    Reply.Described ledger = admin.describe();
    if (ledger.restoring() || snapshot.roots().containsKey(Restore.UNFINISHED)) {
      throw new IOException("This database is only partly restored. Run the restore to its end.");
    }
    Section.Header header =
        new Section.Header(
            ledger.identity(),
            snapshot.commitNumber(),
            System.currentTimeMillis(),
            ledger.nextPages());
    long epoch = epochOf(snapshot.commitNumber(), ledger);
    Preamble preamble =
        new Preamble(
            header,
            ledger.revoked(),
            new Section.Origin(epoch, since),
            new Section.Members(
                ledger.nodes(),
                ledger.bothSites(),
                Section.Members.authorityOf(cluster.credentials()),
                ledger.source()),
            part,
            new Section.Past(ledger.epochs(), baselinesAt(snapshot.commitNumber())),
            ledger.scope().areas());
    writer.begin(preamble, isNewest);
    return copy(snapshot, preamble, ledger);
  }

  private Contents copy(Snapshot snapshot, Preamble preamble, Reply.Described ledger)
      throws IOException {
    var roots = snapshot.roots();
    StageCopier copier = new StageCopier(cluster, ledger, preamble, writer);
    long previous = since;
    for (long commit : stagesOf(preamble)) {
      if (commit < writer.stage()) {
        previous = writer.hasStage(commit) ? commit : previous;
        continue;
      }
      try (Snapshot pinned = pin(commit)) {
        if (pinned != null) {
          writer.beginStage(commit, pinned.roots());
          copier.copy(previous, pinned);
          previous = commit;
        }
      } catch (SnapshotTooOldException | UnavailableException e) {
        if (isBaseline(commit)) {
          throw unreadableBaseline(preamble, commit, e);
        }
        throw e;
      }
    }
    writer.beginStage(Section.Stage.LAST, Map.of());
    copier.copy(previous, snapshot);
    // A worker may have connected after the database went back in time, which keeps its identity.
    var _ = admin.describe();
    return writer.finish(roots);
  }

  private static IOException unreadableBaseline(Preamble preamble, long commit, Exception cause) {
    List<String> names =
        preamble.past().baselines().stream()
            .filter(baseline -> baseline.commit() == commit)
            .map(Section.Baseline::name)
            .toList();
    return new IOException(
        "Cannot read the baseline \"%s\" (%s). Run the backup again. If the baseline is lost for good, drop it first."
            .formatted(String.join("\", also named \"", names), cause.getMessage()),
        cause);
  }

  private static long[] stagesOf(Preamble preamble) {
    return preamble.past().baselines().stream()
        .filter(baseline -> !baseline.inherited())
        .mapToLong(Section.Baseline::commit)
        .sorted()
        .distinct()
        .toArray();
  }

  /**
   * Returns null for a baseline that has been dropped since the backup began, unless the file has
   * part of it. Leaving out the rest would make that part pass for the whole.
   */
  private @Nullable Snapshot pin(long baseline) {
    try {
      return admin.database().history().asOf(baseline);
    } catch (SnapshotTooOldException e) {
      if (writer.hasStage(baseline) || isBaseline(baseline)) {
        throw e;
      }
      return null;
    }
  }
}
