package dev.keelson.bench.hops;

/** What a transaction can be doing. At any moment it is doing exactly one of these. */
public enum Phase {
  /** It is due and has a lane, but the load generator has not started it yet. */
  START,
  /** Waiting for the workstation's earlier transactions. */
  LANE,
  /** Waiting for its client: a limiter, its own earlier commit, or giving up on a connection. */
  CLIENT_QUEUE,
  /** Running the body that committed, with its cached reads. */
  BODY,
  /** Running the client's code before and after the body. */
  LIBRARY,
  READ_INDEX,
  /** An update waits for its cache to catch up with the gateway. */
  REFRESH,
  /** Waiting for a fetch of its own. */
  MISS,
  /** Waiting for a fetch that read-ahead had sent. */
  READ_AHEAD,
  RESERVATION,
  COMMIT,
  /** Running a body that was run again. */
  LOST_BODY,
  /** Waiting for a commit that lost or was refused. */
  LOST_COMMIT,
  /** Waiting for any other request. */
  OTHER_CALL,
  /** A wait that ran out: a back-off, or patience with read-ahead. */
  PAUSE,
  /** Its answer has come, and its thread is not running yet. */
  WAKING
}
