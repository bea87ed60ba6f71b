package dev.keelson.server.replication;

/** How far a leader has sent its log to one follower, or to one group through a relay. */
class Cursor {
  /** The index of the next entry to send, at most {@code log.lastIndex() + 1}. */
  long next;

  /** The commit index in the last message. */
  long sentCommit;

  /** When the next heartbeat is due, on the monotonic clock. */
  long heartbeatMicros = Long.MIN_VALUE;
}
