package dev.keelson.server.node.disk.wal;

/**
 * A place between two batches of the log.
 *
 * @param batch the number of the batch that follows, here or at the start of the next segment
 */
public record LogPosition(long segment, int offset, long batch) {
  public static final LogPosition START = new LogPosition(1, Segment.FIRST_OFFSET, 1);

  LogPosition afterBatchOf(int payloadBytes) {
    return new LogPosition(segment, offset + Segment.batchBytes(payloadBytes), batch + 1);
  }

  LogPosition inNextSegment() {
    return new LogPosition(segment + 1, Segment.FIRST_OFFSET, batch);
  }
}
