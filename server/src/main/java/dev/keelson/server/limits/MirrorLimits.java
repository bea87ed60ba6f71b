package dev.keelson.server.limits;

/** The pace and the patience of the second site. */
public final class MirrorLimits {
  /** How long a mirror gathers what it lacks of a shard, before it asks the main site. */
  public static final long FETCH_PERIOD_MICROS = 30_000;

  /** A mirror node that has no news still reports this often. */
  public static final long IDLE_REPORT_MICROS = 200_000;

  /** How often at most a mirror node reports to the leader, and the leader announces the cut. */
  public static final long LEADER_REPORT_MICROS = 40_000;

  /** A mirror node's report counts for this long. */
  public static final long FRESH_MICROS = 1_500_000;

  /** The others wait this long for a silent mirror, before they apply what only they hold. */
  public static final long EXCUSED_MICROS = 10_000_000;

  /** A full link may delay the leader's heartbeats for this long. */
  public static final long SLOW_LINK_MICROS = 20_000_000;

  /** The first leader of a site that has restarted waits this long for its mirrors' word. */
  public static final long START_MICROS = 2_000_000;

  /**
   * A switch-over waits this long for the last commit to cross, and as long again for the votes. It
   * needs a shorter lag to begin.
   */
  public static final long SWITCH_MICROS = 4_000_000;

  private MirrorLimits() {}
}
