package dev.keelson.server.limits;

/** When the nodes' clocks give commits a time. No other answer depends on them. */
public final class ClockLimits {
  /** Clocks agree if they are no further apart than this. */
  public static final long AGREEMENT_MILLIS = 1_000;

  /**
   * A time that moves by more than this has been set. It moves by less when other clocks come to
   * make the majority, so this is above {@link #AGREEMENT_MILLIS}.
   */
  public static final long STEP_MILLIS = 2 * AGREEMENT_MILLIS;

  /** How often the leader asks every node for its time. */
  public static final long ASK_MICROS = 200_000;

  /** A clock was heard just now if its last answer arrived no longer ago than this. */
  public static final long FRESH_MICROS = 2_000_000;

  /** A time of day that gains or loses this much on the monotonic clock at once has been set. */
  public static final long LEAP_MILLIS = 100;

  /** Once most voters have told their time, commits wait this long for the other nodes'. */
  public static final long STRAGGLER_MICROS = 1_000_000;

  /** Commits never wait longer for clocks. It is above any round trip that Raft puts up with. */
  public static final long LONGEST_WAIT_MICROS = 45_000_000;

  /** After the clocks are set forward, times that they skipped are refused for this long. */
  public static final long SETTLING_MICROS = 30_000_000;

  private ClockLimits() {}
}
