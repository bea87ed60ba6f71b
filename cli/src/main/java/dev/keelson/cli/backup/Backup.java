package dev.keelson.cli.backup;

import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;

/** Copies one pinned snapshot of a running cluster into a file. */
public final class Backup {
  private Backup() {}

  public static Contents take(ClientOptions cluster, Path file, Meter meter) throws IOException {
    try (Database database = Database.connect(cluster);
        Snapshot snapshot = database.snapshot()) {
      Map<String, Long> roots = snapshot.roots();
      if (roots.containsKey(Restore.UNFINISHED)) {
        throw new IOException("This database is only partly restored. Run the restore again.");
      }
      try (BackupWriter writer = new BackupWriter(file, header(cluster, snapshot), meter)) {
        snapshot.scan(writer::add);
        return writer.finish(roots);
      }
    }
  }

  /**
   * A page is handed out before any commit to it, so a node that has reached the snapshot knows
   * all.
   */
  private static Section.Header header(ClientOptions cluster, Snapshot snapshot)
      throws IOException {
    try (Survey survey = new Survey(cluster)) {
      Health health = survey.take();
      if (health.shards().isEmpty() || health.commitNumber() < snapshot.commitNumber()) {
        throw new IOException("The cluster is changing; try again. " + health.summary());
      }
      return new Section.Header(
          HexFormat.fromHexDigitsToLong(health.database()),
          snapshot.commitNumber(),
          System.currentTimeMillis(),
          health.shards().stream().map(NodeStatus.Shard::nextPage).toList());
    }
  }
}
