package dev.keelson.server.limits;

import dev.keelson.protocol.Limits;

/** What a node's shard replicas take on, and how long reads wait for them. */
public final class ShardLimits {
  /**
   * Staging is refused while this much waits for the disk. It is room for two of the largest
   * commits.
   */
  public static final long MAX_LOG_BACKLOG_BYTES = 2L * Limits.TRANSACTION_BYTES;

  /** Bounds the reads that queue at one node. More are declined, and go to another replica. */
  public static final int MAX_WAITING_READS = 4096;

  /**
   * A replica that is behind a read's snapshot waits this long to catch up, and then declines (I4).
   */
  public static final long FEED_WAIT_MICROS = 200_000;

  /**
   * With the time to transfer the answer, how long a read tries a shard's replicas before it fails.
   */
  public static final long READ_DEADLINE_MICROS = 3_000_000;

  /** That deadline starts again whenever a replica says that it is still reading, for this long. */
  public static final long SLOW_READ_MICROS = 60_000_000;

  private ShardLimits() {}
}
