package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus.Measure;

/** The figures of a node that go up and down. */
public enum Gauge implements Metric {
  READY("1 if this node counts in every group, and 0 while it waits for something."),
  SLOW_NODES("Nodes that the cluster is working around, as far as this node knows."),
  SLOW_NODE("1 for each node that the cluster is working around, with the reason."),
  BROKEN_LINKS("Connections with other nodes that this node needs, and that do not work."),
  BROKEN_LINK("1 for each such connection, with the other node and the size of its messages."),
  LEADER("The number of the node that leads the sequencer, or 0 if this node knows of none."),
  TERM("The number of the sequencer's election term at this node."),
  COMMIT_NUMBER("The number of the latest commit that this node knows of."),
  NODES("Nodes that are members of the cluster."),
  SHARDS("Shards in the database."),
  SESSIONS("Open sessions of clients at this node."),
  INTEREST_BYTES("Bytes of memory that record which objects the sessions have cached."),
  VALUE_CACHE_BYTES("Bytes of recent values and other nodes' pages that the gateways cache."),
  COMMITS_IN_FLIGHT("Commits that this node's gateways have begun and not yet answered."),
  UPDATE_LIMIT(
      "Commits in flight past which this node's gateways hold answers back, under overload."),
  STAGED_BYTES("Bytes of writes that this node's replicas hold until their commits are decided."),
  WRITES_THROTTLED_PERCENT(
      "Percent of the last ten seconds for which this node slowed writers down."),
  HISTORY_BYTES("Bytes of memory that history takes."),
  HISTORY_DISK_BYTES("Bytes of disk that history takes, with the snapshots that it keeps."),
  HISTORY_SECONDS("Seconds since about the start of the oldest history that this node keeps."),
  HISTORY_OLDEST_COMMIT(
      "The commit at which the history begins. Every later one can be read and undone."),
  HISTORY_REACH_SECONDS("Seconds for which the cluster has served since that commit, at least."),
  HISTORY_VERSIONS_FETCHED("Versions of history fetched from other nodes since this node started."),
  HISTORY_FETCHING(
      "Shards whose history this node may still lack, or has fetched and not yet saved."),
  REPLICATION("Copies of each shard that the cluster is set to keep."),
  DAMAGED_PAGES("Damaged pages that wait for repair from another replica."),
  PINNED_SNAPSHOTS("Commits that open snapshots pin, so that their versions are kept."),
  BASELINES("Named baselines."),
  UNAPPLIED_DECISIONS(
      "Decided commits that this node's replicas have yet to apply, summed over replicas."),
  MIRROR_READY("1 if the second site has just said that it could take over, and otherwise 0."),
  MIRRORED_COMMIT("The last commit that the second site is known to have."),
  MIRROR_LAG_MILLIS("Milliseconds of work, at most, that a take-over would lose now."),
  RESTORING("1 while a restore into this database is unfinished, and otherwise 0."),
  REHEARSAL("1 if this is a restored database that has not been promoted, and otherwise 0."),
  SUSPENDED("1 while `keelson promote` keeps this node from taking commits, and otherwise 0."),
  UNSETTLED_BATCHES(
      "Batches of the sequencer's decisions that this node holds and that are not yet "
          + "settled."),
  CORE_LAG_MICROS(
      "Microseconds that events wait for the node's main thread, as a recent median."
          + " Above 2,000 for long, that thread is full."),
  DISK_HUNG("1 while an fsync of the log has taken over 3 seconds, and otherwise 0."),
  AGENT_THREADS(
      "Threads that run the node's logic now. More than 1 means that the main thread was busy."),
  CLIENT_CONNECTIONS("Open connections of clients."),
  CLIENT_BACKLOG_BYTES("Bytes that wait to be sent to clients."),
  CLIENT_CALL_BYTES("Bytes of memory set aside for clients' calls that are arriving or under way."),
  CLIENT_CALLS_WAITING(
      "Calls of clients that wait for memory before they are read."
          + " Above 0 for long, large commits outrun the disks."),
  PEER_BACKLOG_BYTES("Bytes that wait to be sent to other nodes."),
  STORE_BYTES("Bytes of disk that the store's tables take, but for those being written."),
  STORE_TABLES("Table files in the store."),
  STORE_OPEN_TABLES("Table files that the store has open."),
  STORE_RUNS("Sorted runs in the store. Each takes 320 bytes of heap, and its summary 600."),
  STORE_INDEX_BYTES(
      "Bytes of memory that cached indexes of the store take."
          + " At a sixth of the heap, more memory makes misses faster."),
  STORE_INDEX_SUMMARY_BYTES(
      "Bytes of memory that cached summaries of the store's indexes take."
          + " At a twelfth of the heap, misses become much slower."),
  STORE_MERGE_LAG(
      "Runs too many in the store's deepest tier, which wait to be merged."
          + " Up to 16 is normal under heavy writes."),
  STORE_MERGES_BEHIND("1 while merges lag by more runs than is normal, and otherwise 0."),
  HISTORY_DAYS("Days of history that this node is set to keep."),
  HISTORY_DISK_PERCENT("Percent of the disk that history is allowed to take."),
  WAL_BACKLOG_BYTES("Bytes that wait to be written to the write-ahead log."),
  DISK_USED_BYTES("Bytes of disk that this node's data takes."),
  DISK_FREE_BYTES("Bytes of disk that are free for this node."),
  DISK_SPARE_BYTES("Bytes of further data that would fit before the disk counts as full."),
  DISK_UNREADABLE_FILES("Files with a read error that has neither passed nor lasted a minute."),
  DAMAGED_FILES_KEPT("1 while the files that a repair has set aside are in the data folder."),
  DISK_WRITES_REFUSED("Writes that wait because the disk has no bytes, inodes or quota left."),
  DISK_FULL(
      "1 while the disk is full, or too full for the commits that the node has yet to store."),
  CANNOT_RETIRE(
      "1 if this node's certificate names no database, so that it could not retire a replaced original that came back, and otherwise 0."),
  UNRETIRED_NODES("Nodes of a replaced original that run, and refuse this node's call to retire."),
  CERTIFICATE_EXPIRY_SECONDS("Seconds until this node's certificate expires, and negative after."),
  AUTHORITY_EXPIRY_SECONDS(
      "Seconds until the authority's certificate expires, and negative after."),
  JVM_HEAP_USED_BYTES("Bytes of the Java heap in use, including garbage."),
  JVM_HEAP_MAX_BYTES("Bytes to which the Java heap may grow."),
  JVM_UPTIME_MILLIS("Milliseconds since the Java process started.");

  private final String help;

  Gauge(String help) {
    this.help = help;
  }

  @Override
  public String help() {
    return help;
  }

  public Measure of(long value) {
    return new Measure(key(), value);
  }
}
