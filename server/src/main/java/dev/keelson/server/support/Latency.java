package dev.keelson.server.support;

/** What a node keeps a histogram of. */
public enum Latency {
  /** From a sync's arrival at its gateway to its answer. */
  SYNC,
  /** From a commit's arrival at its gateway to its acknowledgement. */
  COMMIT,
  /** Of a commit, from its arrival until a majority of its replicas have its writes on disk. */
  STAGING,
  /** Of a commit, from asking the sequencer until its answer. */
  DECISION,
  /** The same for a commit that changes a hot object, and so waits for its readers. */
  HOT_DECISION,
  /** From asking to read hot objects until the grant. */
  READ_RESERVATION,
  /** From asking to change objects until the grant. */
  WRITE_RESERVATION,
  /** One quorum read, which all the read indexes that were waiting share. */
  QUORUM_READ,
  /** A read of a shard, at whichever replica answered first. */
  SHARD_READ,
  /** From appending to the log until that is durable, sampled ten times a second. */
  LOG_WRITE,
  /** To the few nodes that this one compares itself with. */
  PEER_ROUND_TRIP
}
