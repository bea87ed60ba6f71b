package dev.keelson.server.limits;

/**
 * The size and timeouts of the sequencer's Raft group. Every transaction waits for an election, so
 * they are short. No answer depends on them.
 */
public final class RaftLimits {
  /** Five survive two failures. More would only slow each commit and quorum read. */
  public static final int MAX_VOTERS = 5;

  /** A message takes no further entry once its entries weigh this much. */
  public static final long APPEND_BYTES = 256 << 10;

  /** The weight of the entries that a follower is sent ahead of those that it has acknowledged. */
  public static final long APPEND_WINDOW_BYTES = 4 << 20;

  /**
   * A mirror takes no entries while those that it has not applied weigh more. The leader's window
   * cannot hold it back once it has applied less than the leader keeps.
   */
  public static final long UNAPPLIED_BYTES = 3 * APPEND_WINDOW_BYTES;

  /** An order to take over lapses after this long, unless it has led to an election. */
  public static final long TAKE_OVER_MICROS = 30_000_000;

  /** How much of a snapshot is sent ahead of what its receiver has confirmed. */
  public static final int SNAPSHOT_WINDOW_BYTES = 4 << 20;

  /** How often an idle leader sends. Several in a row may be lost before an election. */
  public static final long HEARTBEAT_MICROS = 50_000;

  /**
   * A voter that has not heard the leader for this long, and up to half as long again, stands for
   * election. It outlasts a resent TCP segment.
   */
  public static final long ELECTION_TIMEOUT_MICROS = 300_000;

  /** How often a candidate asks for its pre-votes. */
  public static final long CAMPAIGN_MICROS = 100_000;

  /** How long a candidate waits for its votes. No timeout that doubles is shorter. */
  public static final long VOTING_MICROS = 2 * CAMPAIGN_MICROS;

  /** The most that a vote's wait is lengthened for slow fsyncs. A disk may have hung only once. */
  public static final long MAX_FSYNCS_MICROS = 10_000_000;

  /** The timeouts are short again once leaders have worked for this long with none running out. */
  public static final long LASTING_TERM_MICROS = 3_000_000;

  /** Enough for a step or a round trip of 19 s, and few enough to elect within a minute. */
  public static final int MAX_DOUBLINGS = 6;

  /**
   * A restarted node does not stand before it has listened for this long, so that nodes which its
   * disk knows nothing of can call it first.
   */
  public static final long LISTENING_MICROS = 1_000_000;

  /**
   * A leader that has not heard a majority for this long steps down, since another has probably
   * been elected.
   */
  public static final long QUORUM_SILENCE_MICROS = 400_000;

  /**
   * A leader that has stepped down on purpose waits this long before it stands, so that another
   * wins.
   */
  public static final long ABDICATION_MICROS = 2_000_000;

  private RaftLimits() {}
}
