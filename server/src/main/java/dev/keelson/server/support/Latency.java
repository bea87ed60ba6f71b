package dev.keelson.server.support;

import dev.keelson.server.host.Metric;

/** What a node keeps a histogram of. */
public enum Latency implements Metric {
  SYNC("Seconds from a sync's arrival at its gateway to its answer."),
  FETCH("Seconds from a fetch's arrival at its gateway to its pages, unless it reads ahead."),
  READ_AHEAD("Seconds from the arrival of a fetch that reads ahead to its pages."),
  COMMIT(
      "Seconds from a commit's arrival at its gateway to its acknowledgement, and those that it "
          + "had queued for reservations."),
  COMMIT_CALL("Seconds from a commit's arrival at its gateway to its acknowledgement."),
  STAGING(
      "Seconds from a commit's arrival until a majority of its replicas have its writes on "
          + "disk."),
  DECISION("Seconds from asking the sequencer to decide a commit until its answer."),
  HOT_DECISION(
      "Seconds until the sequencer decides a commit that changes a hot object, and so waits "
          + "for its readers."),
  READ_RESERVATION("Seconds from asking to read hot objects until the grant."),
  WRITE_RESERVATION("Seconds from asking to change objects until the grant."),
  QUORUM_READ(
      "Seconds for one round of asking a majority, which all the reads that were waiting "
          + "share."),
  SHARD_READ("Seconds for a read of a shard, at whichever replica answered first."),
  LOG_WRITE("Seconds from appending to the log until that is durable, sampled ten times a second."),
  PEER_ROUND_TRIP("Seconds for a round trip to the few nodes that this one compares itself with.");

  private final String help;

  Latency(String help) {
    this.help = help;
  }

  @Override
  public String help() {
    return help;
  }
}
