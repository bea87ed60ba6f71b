package dev.keelson.server.replication;

/** What the leader knows of one incarnation of another node. */
final class Progress extends Cursor {

  /** The incarnation's random id, or 0 until it has answered. */
  long boot;

  /**
   * The highest index up to which it has this leader's log on disk. It never falls, and is below
   * {@link #next}.
   */
  long match;

  /**
   * Whether the place where the logs agree is being searched for. It is sent no entries meanwhile.
   */
  boolean probing;

  /** Whether it is at the second site. */
  boolean isMirror;

  /** As it last said. While it is, it counts in no majority unless it has re-formed the group. */
  boolean rejoining = true;

  /** The marker that this incarnation must hold before it counts, or 0. */
  long admitIndex;

  /** When it last answered, on the monotonic clock, or 0. */
  long heardMicros;

  /** The same on the clock of {@link ElectionBackoff}. */
  long heardAt = Long.MIN_VALUE;

  /** When it was last sent a heartbeat past its relay, and its {@link #match} then. */
  long pingedMicros;

  long pingedMatch = -1;
}
