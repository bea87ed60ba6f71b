package dev.keelson.server.limits;

import dev.keelson.protocol.Limits;

/** What one gateway takes on, and how long it waits. A node has up to four gateways. */
public final class GatewayLimits {
  /** Bounds the memory for sessions and the time of a pass over them. More are refused. */
  public static final int MAX_SESSIONS = 20_000;

  /** The forwarded calls that may wait for the sequencer's answer. */
  public static final int MAX_FORWARDED_CALLS = 1 << 15;

  /** How long small writes may queue for a link or a disk. Further ones wait at their gateway. */
  public static final long WRITE_QUEUE_MICROS = 100_000;

  /** What may be under way to one node, or to the log, before anything is known of its speed. */
  public static final long WRITE_BURST_BYTES = 64 << 10;

  /** The small staged writes that one node may leave unanswered. Past that it is passed over. */
  public static final long STAGE_WINDOW_BYTES = 4 << 20;

  /** The pieces that one bulk commit may have on their way to one node's disk. */
  public static final long BULK_STAGE_WINDOW_BYTES = 2 << 20;

  /** A commit that has not begun to stage by then is refused as overloaded, which bounds delay. */
  public static final long COMMIT_QUEUE_MICROS = 5_000_000;

  /**
   * The same for a bulk commit, which may queue behind others of 64 MiB and is costly to resend.
   */
  public static final long BULK_COMMIT_QUEUE_MICROS = 30_000_000;

  /**
   * With the time to transfer the writes, how long a commit waits for a shard whose majority is not
   * heard from. It outlasts an election, and the time between two of a node's greetings.
   */
  public static final long STAGING_MICROS = 2_000_000;

  /**
   * How long the sequencer may take to answer. Then the commit is resolved, since asking again
   * could commit it twice (I7).
   */
  public static final long COMMIT_RESULT_MICROS = 1_500_000;

  /**
   * Staged writes with no decision are dropped after this long on the log's clock (I8), or later
   * where decisions are slow.
   */
  public static final long STAGE_LIFE_MILLIS = 20_000;

  /** Bounds that, since one decision may have waited out an outage. */
  public static final long LONGEST_STAGE_LIFE_MILLIS = 120_000;

  /**
   * Events that wait this long for a thread mean overload. Holding updates back costs each a
   * request, so a cluster that is only nearly full is left alone.
   */
  public static final long OVERLOAD_LAG_MICROS = 6_000;

  /** The lag that admission then aims at. Longer steps would save no more wake-ups. */
  public static final long TARGET_LAG_MICROS = 2_000;

  /** The longest that a commit's answer is held back. */
  public static final long MAX_HOLD_MICROS = 500_000;

  /**
   * A crowd that has lasted this long is no burst or fail-over, and clients are told to refuse
   * updates.
   */
  public static final long OVERLOAD_MICROS = 3_000_000;

  /** The same where the cluster has kept up its usual rate, so that a fail-over is ruled out. */
  public static final long BURST_MICROS = 2_000_000;

  /** A read that has waited this long to be let in is refused, and its client backs off. */
  public static final long MAX_ADMISSION_WAIT_MICROS = 1_000_000;

  /**
   * A gateway that cannot reach a majority for this long closes its sessions, so that their
   * workstations try another. It waits longer where reaching one usually takes about as long.
   */
  public static final long CUT_OFF_MICROS = 500_000;

  /** The same while it hears the voters, who may just be holding an election. */
  public static final long STALLED_MICROS = 1_000_000;

  /**
   * A session is pushed its invalidations once it has this many, so an idle one ties up little
   * memory.
   */
  public static final int MAX_PENDING_CHANGES = 2048;

  /** Bulk reads at the shards at one time. More would only lengthen the gateway's steps. */
  public static final long READ_WINDOW_BYTES = 8 << 20;

  /** The credit for bulk answers that one session may hold. A larger answer goes alone. */
  public static final long READ_CREDIT_BYTES_PER_SESSION = 16 << 20;

  /** The most credit that one answer takes: a full fetch, and the object that passes its limit. */
  public static final long MAX_READ_ANSWER_BYTES = Limits.FETCH_BYTES + Limits.OBJECT_BYTES;

  /** One session's fetches and scans that may wait for credit. */
  public static final int MAX_WAITING_READS_PER_SESSION = 256;

  /** The least time between pushes to a watch, so that a hot object cannot flood its watchers. */
  public static final long WATCH_INTERVAL_MICROS = 100_000;

  /**
   * An object is hot if it has changed this often in the last one to two {@link
   * #HOT_PERIOD_MICROS}.
   */
  public static final int HOT_CHANGES = 3;

  /** Short enough that an object which has gone quiet is soon treated like any other. */
  public static final long HOT_PERIOD_MICROS = 500_000;

  /**
   * In a larger cluster, replicas report staged writes only to their gateway, which then asks the
   * sequencer. That costs a hop, but so many replicas have nothing to batch, and would flood it.
   */
  public static final int MAX_NODES_TO_ASK_AHEAD = 24;

  /** Where a read waits this long at its gateway, a busy workstation gets a backlog. */
  public static final long BEHIND_MICROS = 25_000;

  private GatewayLimits() {}

  /** Whether the workstations of a gateway that reports these figures have a backlog. */
  public static boolean isBehind(long delayMicros, boolean limitsUpdates) {
    return delayMicros >= BEHIND_MICROS || limitsUpdates;
  }

  /**
   * For how long a node goes by what it last heard of revocations. It outlasts an election, and
   * several of a rehearsal's calls to its original.
   */
  public static final long REVOCATION_NEWS_MICROS = 10_000_000;
}
