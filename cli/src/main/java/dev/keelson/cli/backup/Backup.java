package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies one pinned snapshot of a running cluster into a file, several shards at a time.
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

  private Backup(ClientOptions cluster, AdminClient admin, BackupWriter writer, long since) {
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
      long since = base == null ? Request.Scan.LIVE_OBJECTS : commitOf(base, admin.describe());
      try (BackupWriter writer = BackupWriter.resumable(file, meter)) {
        Backup backup = new Backup(cluster, admin, writer, since);
        Preamble begun = writer.resume();
        Reply.Described ledger = admin.describe();
        if (begun != null && begun.origin().since() == since && begun.ledTo(ledger)) {
          long commit = begun.header().commitNumber();
          try (Snapshot snapshot = admin.database().history().asOf(commit)) {
            notes.accept("Resuming the interrupted backup of commit " + commit + ".");
            return backup.copy(snapshot, begun.header(), ledger);
          } catch (SnapshotTooOldException e) {
            notes.accept("The history no longer has commit " + commit + ". Starting again.");
          } catch (UnavailableException e) {
            if (commit >= admin.oldestInReach()) {
              throw e;
            }
            notes.accept("No node that answers has commit " + commit + ". Starting again.");
          }
        }
        return backup.start();
      }
    }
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

  private Contents start() throws IOException {
    try (Snapshot snapshot = admin.database().snapshot()) {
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
      long epoch = ledger.epochs().getLast().epoch();
      writer.begin(
          new Preamble(
              header,
              ledger.revoked(),
              new Section.Origin(epoch, since),
              new Section.Members(
                  ledger.nodes(),
                  ledger.gateways(),
                  Section.Members.authorityOf(cluster.credentials()),
                  ledger.source())));
      return copy(snapshot, header, ledger);
    }
  }

  private Contents copy(Snapshot snapshot, Section.Header header, Reply.Described ledger)
      throws IOException {
    var roots = snapshot.roots();
    int shards = header.nextPages().size();
    Workers.run(
        cluster,
        ledger,
        SHARDS_PER_CONNECTION,
        IntStream.range(0, shards).boxed().toList(),
        (worker, shard) ->
            worker.scan(header.commitNumber(), writer.nextId(shard), since, writer::add));
    // A worker may have connected after the database went back in time, which keeps its identity.
    var _ = admin.describe();
    return writer.finish(roots);
  }
}
