package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies one pinned snapshot of a running cluster into a file, several shards at a time. A part has
 * only some of the shards. Its run needs nothing from the others but their commit number.
 *
 * <p>An interrupted run leaves a partial file. The next one goes on with it, at the same commit,
 * which the history still shows. An incremental backup needs no history: every stored version,
 * deletions included, carries its commit number.
 */
public final class Backup {
  private static final int SHARDS_PER_CONNECTION = 2;

  private final ClientOptions cluster;
  private final AdminClient admin;
  private final BackupWriter writer;
  private final long since;
  private final Section.Part part;

  private Backup(
      ClientOptions cluster,
      AdminClient admin,
      BackupWriter writer,
      long since,
      Section.Part part) {
    this.part = part;
    this.cluster = cluster;
    this.admin = admin;
    this.writer = writer;
    this.since = since;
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
      noteBaselines(admin, notes);
      long since = base == null ? Request.Scan.LIVE_OBJECTS : commitOf(base, admin.describe());
      try (BackupWriter writer = BackupWriter.resumable(file, meter)) {
        Backup backup = new Backup(cluster, admin, writer, since, Section.Part.WHOLE);
        Preamble begun = writer.resume();
        Reply.Described ledger = admin.describe();
        if (begun != null && backup.continues(begun, ledger)) {
          long commit = begun.header().commitNumber();
          try (Snapshot snapshot = admin.database().history().asOf(commit)) {
            notes.accept("Resuming the interrupted backup of commit " + commit + ".");
            return backup.copy(snapshot, begun.header(), ledger);
          } catch (SnapshotTooOldException e) {
            notes.accept("The history no longer has commit " + commit + ". Starting again.");
          }
        }
        try (Snapshot snapshot = admin.database().snapshot()) {
          return backup.start(snapshot);
        }
      }
    }
  }

  /**
   * Makes or finishes one part of the backup of a commit that the history still has.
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
      noteBaselines(admin, notes);
      long since = base == null ? Request.Scan.LIVE_OBJECTS : commitOf(base, admin.describe());
      if (since > commit) {
        throw new IOException(
            "%s is of commit %d, which comes after %d.".formatted(base, since, commit));
      }
      try (Snapshot snapshot = admin.database().history().asOf(commit);
          BackupWriter writer = BackupWriter.resumable(file, meter)) {
        Backup backup = new Backup(cluster, admin, writer, since, part);
        Preamble begun = writer.resume();
        Reply.Described ledger = admin.describe();
        if (begun != null
            && begun.header().commitNumber() == commit
            && backup.continues(begun, ledger)) {
          notes.accept("Resuming the interrupted backup of commit " + commit + ".");
          return backup.copy(snapshot, begun.header(), ledger);
        }
        return backup.start(snapshot);
      }
    }
  }

  private static void noteBaselines(AdminClient admin, Consumer<String> notes) {
    int baselines = admin.database().history().baselines().size();
    if (baselines > 0) {
      notes.accept(
          "A backup does not carry baselines, and this database has %d. Save each with `keelson export --at baseline:NAME`."
              .formatted(baselines));
    }
  }

  private boolean continues(Preamble begun, Reply.Described ledger) {
    return begun.origin().since() == since && begun.part().equals(part) && begun.ledTo(ledger);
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

  private static long commitOf(Path base, Reply.Described ledger) throws IOException {
    try (BackupReader reader = BackupReader.open(base, (_, _) -> {})) {
      if (!reader.preamble().ledTo(ledger)) {
        throw new IOException(
            base + " is not a backup that this version took of this database. Take a full backup.");
      }
      return reader.preamble().header().commitNumber();
    }
  }

  private Contents start(Snapshot snapshot) throws IOException {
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
    writer.begin(
        new Preamble(
            header,
            ledger.revoked(),
            new Section.Origin(epoch, since),
            new Section.Members(
                ledger.nodes(),
                ledger.gateways(),
                Section.Members.authorityOf(cluster.credentials()),
                ledger.source()),
            part));
    return copy(snapshot, header, ledger);
  }

  private Contents copy(Snapshot snapshot, Section.Header header, Reply.Described ledger)
      throws IOException {
    var roots = snapshot.roots();
    int shards = header.nextPages().size();
    Workers.run(
        cluster,
        ledger,
        SHARDS_PER_CONNECTION,
        IntStream.range(0, shards).filter(part::holds).boxed().toList(),
        (worker, shard) ->
            worker.scan(header.commitNumber(), writer.nextId(shard), since, writer::add));
    // A worker may have connected after the database went back in time, which keeps its identity.
    var _ = admin.describe();
    return writer.finish(roots);
  }
}
