package dev.keelson.server.wire;

/**
 * The progress of a node whose replicas have not all counted since it started.
 *
 * @param appliedMillis the time on the log's clock up to which all its replicas have applied
 * @param workBytes the work that it has done since it started: what it has copied, {@link
 *     #DECISION_BYTES} for each commit in the log, and {@link #workOf} for each replica's commit
 */
public record CatchUp(long appliedMillis, long workBytes) {
  /** About what a commit takes in the log, which every node follows. */
  public static final long DECISION_BYTES = 128;

  private static final long ID_BYTES = 32;

  /** What a commit costs one replica of a shard that it changes. */
  public static long workOf(Command.Commit commit) {
    return 1024L * commit.kibibytes()
        + ID_BYTES * (commit.written().length + commit.deleted().length);
  }
}
