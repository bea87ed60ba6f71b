package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.wal.LogPosition;
import java.util.List;

/**
 * The small file whose replacement commits a checkpoint or a merge. See {@link ManifestLog}.
 *
 * @param sequence that of the last checkpoint
 * @param cut where the log that the checkpoint does not cover begins
 * @param manifest the number of the manifest's file, or 0 if there is none yet
 * @param manifestBytes how much of that file is committed
 * @param image the number of the file with the logic's state, or 0 if there is none yet
 */
public record CheckpointRecord(
    long sequence,
    LogPosition cut,
    long manifest,
    long manifestBytes,
    long image,
    List<Snapshot> snapshots) {
  /**
   * An old snapshot of the store, which the history reads.
   *
   * @param exceptions the shards that it shows at another sequence
   */
  public record Snapshot(long name, long sequence, List<ShardSequence> exceptions) {}

  /** The sequence at which a snapshot shows a shard. */
  public record ShardSequence(int shard, long sequence) {}

  static final CheckpointRecord NONE =
      new CheckpointRecord(0, LogPosition.START, 0, 0, 0, List.of());
}
