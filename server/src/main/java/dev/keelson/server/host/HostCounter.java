package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus.Measure;

/** What a node's host counts, from the node's start. */
public enum HostCounter implements Metric {
  CORE_THREAD_CPU_MICROS("Microseconds of CPU time that the node's main thread has used."),
  LOOP_TURNS("Iterations of the threads that run the node's logic."),
  LOOP_SLOW_TURNS(
      "Iterations of the logic's threads that took over 10 milliseconds."
          + " They show a lack of CPU, or pauses to collect garbage."),
  GATEWAY_MOVES("Times that a gateway moved between threads."),
  BYTES_SENT("Bytes of messages sent to clients and other nodes, before TLS."),
  BYTES_RECEIVED("Bytes of messages received from clients and other nodes, without TLS."),
  SOCKET_WRITES("Times that a connection's gathered messages were flushed to its socket."),
  CONNECTIONS_DROPPED(
      "Connections that this node closed for a fault, such as bad input or a limit."),
  PEER_MESSAGES_DROPPED(
      "Messages not sent because the other node was too far behind or had no known address."),
  DISK_READ_ERRORS("Reads of the data folder that failed. The node's log names the files."),
  WAL_SYNCS("Fsyncs of the write-ahead log."),
  WAL_SLOW_SYNCS("Fsyncs of the write-ahead log that took over 10 milliseconds."),
  WAL_BYTES("Bytes written to the write-ahead log."),
  WAL_SYNC_MICROS("Microseconds spent writing and syncing the write-ahead log."),
  STORE_CHECKPOINTS("Checkpoints written to the store."),
  STORE_CHECKPOINT_MICROS("Microseconds spent on writing checkpoints."),
  STORE_CHECKPOINTED_BYTES("Bytes of runs that checkpoints wrote to the store."),
  STORE_DAMAGED_BLOCKS("Times that a damaged page or manifest was found in the store."),
  STORE_DAMAGED_INDEXES("Times that a damaged index was found in the store."),
  STORE_MANIFEST_BYTES("Bytes written to the manifest, which lists the store's runs."),
  STORE_MERGE_WAIT_MICROS("Microseconds that checkpoints waited for merges."),
  STORE_MERGED_BYTES("Bytes that merges wrote to the store."),
  PROCESS_CPU_MICROS("Microseconds of CPU time that the process has used."),
  JVM_COLLECTIONS("Garbage collections, as the JVM's collectors count them."),
  JVM_COLLECTION_MILLIS("Milliseconds of garbage collection, as the JVM's collectors count them.");

  private final String help;

  HostCounter(String help) {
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
