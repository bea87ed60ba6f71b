package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Copies one pinned snapshot of a running cluster into a file. */
public final class Backup {
  private Backup() {}

  public static Contents take(ClientOptions cluster, Path file, Meter meter) throws IOException {
    try (AdminClient admin = AdminClient.connect(cluster);
        Snapshot snapshot = admin.database().snapshot()) {
      // After the snapshot, so that it covers every page that the snapshot has objects in.
      Reply.Described ledger = admin.describe();
      Map<String, Long> roots = snapshot.roots();
      if (ledger.restoring() || roots.containsKey(Restore.UNFINISHED)) {
        throw new IOException("This database is only partly restored. Run the restore to its end.");
      }
      Section.Header header =
          new Section.Header(
              ledger.identity(),
              snapshot.commitNumber(),
              System.currentTimeMillis(),
              ledger.nextPages());
      try (BackupWriter writer = new BackupWriter(file, header, ledger.revoked(), meter)) {
        snapshot.scan(writer::add);
        return writer.finish(roots);
      }
    }
  }
}
