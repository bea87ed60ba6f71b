package dev.keelson.server.support;

/** What a node keeps a histogram of. */
public enum Latency {
  /** From a sync's arrival at its gateway to its answer. */
  SYNC,
  /** From a commit's arrival at its gateway to its acknowledgement. */
  COMMIT,
  /** A read of a shard, at whichever replica answered first. */
  SHARD_READ,
  /** From appending to the log until that is durable, sampled ten times a second. */
  LOG_WRITE,
  /** To the few nodes that this one compares itself with. */
  PEER_ROUND_TRIP
}
