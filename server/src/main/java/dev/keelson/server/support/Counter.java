package dev.keelson.server.support;

import dev.keelson.server.host.Metric;

/** What a node counts. Every abnormal path has one. */
public enum Counter implements Metric {
  SYNCS("Syncs that this node answered, each of which brings a client's cache up to date."),
  SYNC_MICROS("Microseconds from the arrival of syncs to their answers, summed."),
  REFRESHES("Calls in which clients asked for the changes known here, without a full sync."),
  COMMITS("Commits that this node acknowledged to its clients."),
  COMMITS_UNSTAGED("Acknowledged commits that staged no writes at replicas beforehand."),
  COMMITS_UNDATED("Commits that this node, as the leader, could give no time."),
  COMMIT_MICROS(
      "Microseconds from the arrival of commits to their acknowledgement, and in queues for reservations, summed."),
  DELTA_WRITES("Writes that clients sent as differences from an earlier value."),
  CONFLICTS("Commits that were answered with a conflict, or told to reserve their objects first."),
  COMMITS_WAITED("Commits that waited, before staging, for one that writes what they read."),
  STAGED_CONFLICTS("Commits that lost a conflict after their writes had been staged."),
  REFUSALS("Calls of clients that were answered with a refusal."),
  UPDATES_DEFERRED(
      "Reads, and answers to commits, that were held back because the gateway was crowded."),
  COMMITS_RESOLVED("Commits whose outcome the gateway had to find out, for lack of an answer."),
  FETCHES("Calls in which clients fetched objects."),
  PAGES_FROM_MEMORY("Pages of fetches that were answered from the gateway's memory."),
  PAGES_FROM_SHARDS("Pages of fetches that were read from shards."),
  HOT_READS("Reads of a large, changing object from a shard, for lack of its value in memory."),
  CHANGES_SENT("Changes of objects that clients were told of."),
  DIFFERENCES_SENT("Changes that were sent to clients as differences from an earlier value."),
  PUSHES("Messages of changes that were sent to clients unasked."),
  SESSIONS_OPENED("Sessions that clients opened at this node."),
  SESSIONS_REFERRED("Sessions that were referred to another node."),
  SESSIONS_SHED(
      "Sessions that the leader ordered away because this node was slow or had far too many."),
  SESSIONS_EVACUATED("Sessions that were sent away because this node was slow or stopping."),
  SESSIONS_LAPSED("Sessions that ended because their clients were silent for a whole lease."),
  SESSIONS_DROPPED(
      "Sessions that this node ended, as when it lacked room, fell behind or was drained."),
  PAGES_NOT_TRACKED(
      "Pages that a client fetched to cache, and whose changes the gateway could not track."),
  QUORUM_READS("Rounds in which this node asked a majority how far the sequencer's log has come."),
  CAMPAIGNS("Elections in which this node stood, without the trial votes before them."),
  HANDOVERS("Times that this node asked another to take over the leadership."),
  TIMES_SLOW("Times that this node found itself slow."),
  LOG_ENTRIES("Entries that this node, as the leader, added to the sequencer's log."),
  SNAPSHOTS_SENT("Snapshots of the ledger that this node began to send to other nodes."),
  FOREIGN_MESSAGES(
      "Messages that were ignored because they came from a revoked node or another database."),
  RESERVATIONS("Reservations of objects that this node, as the leader, granted or queued."),
  RESERVATIONS_LAPSED(
      "Reservations that ended because their client or gateway was silent or gone."),
  RESERVATIONS_EXPIRED("Reservations that ended because they were held past their time limit."),
  COMMITS_PARKED("Commits that waited at the sequencer for others' reservations."),
  COMMITS_DEFERRED(
      "Commits that waited at the sequencer for readers, while later readers could see their "
          + "values."),
  COMMITS_SENT_BACK("Commits that the sequencer sent back, keeping their place in the queue."),
  DEFERRED_VALUES_SHOWN(
      "Values of deferred commits that were shown with the grant of a reservation."),
  STAGES_PASSED_OVER(
      "Times that a commit's writes were not sent to a replica that was behind or silent."),
  STAGE_BATCHES("Batches of small writes that this node's gateways sent to replicas."),
  STAGES_DECLINED("Requests to stage writes that this node's replicas declined."),
  STAGES_EXPIRED("Staged sets of writes that were dropped because no decision came in time."),
  READS_DECLINED("Reads that this node's replicas declined, or dropped as too late."),
  READS_RETRIED("Reads of a shard that were asked again because a replica was slow to answer."),
  VERSIONS_APPLIED("Versions of objects that this node's replicas applied from commits."),
  VERSIONS_REPAIRED(
      "Versions of objects that were fetched from peers because their staged writes were "
          + "missing."),
  MIRROR_BYTES_FETCHED("Bytes of new values that this mirror node has fetched from the main site."),
  VERSIONS_COPIED("Versions of objects that were copied from other replicas."),
  PAGES_REPAIRED("Damaged pages that were fetched anew from another replica."),
  LEDGER_CHECKS("Comparisons in which this node's ledger agreed with a majority's."),
  CHECKPOINTS("Checkpoints that this node began.");

  private final String help;

  Counter(String help) {
    this.help = help;
  }

  @Override
  public String help() {
    return help;
  }
}
