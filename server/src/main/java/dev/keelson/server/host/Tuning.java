package dev.keelson.server.host;

import dev.keelson.protocol.Limits;

/**
 * The sizes and periods of a node's logic. The simulation shrinks them to reach rare paths.
 *
 * @param checkpointBytes applied or logged bytes that start a checkpoint
 * @param checkpointMicros the longest time between checkpoints while anything changes
 * @param historyBytes the memory for recent versions, which the history also has on disk
 * @param historyMicros how long they stay in memory after their checkpoint
 * @param rememberedChanges how many changed ids the gateway remembers, a power of two
 * @param retainedLogBytes how much of the sequencer's log is kept for nodes that lag
 * @param stagedBytes the most that waits for a decision on this node
 * @param valueCacheBytes the gateway's memory for hot values, and as much again for shared pages
 * @param shardBytes a shard's soft size cap
 * @param deadNodeMicros the silence after which a node's replicas are rebuilt on others
 * @param leastAdmitted how many transactions a gateway has under way, however its threads lag
 * @param loggedWriteBytes the largest commit whose writes may go in the log instead of being staged
 * @param gateways how many gateway agents the node has
 * @param waitingBytes the most that commits hold, in the whole cluster, while they wait for
 *     reservations. The least of all nodes' holds.
 */
public record Tuning(
    long checkpointBytes,
    long checkpointMicros,
    long historyBytes,
    long historyMicros,
    int rememberedChanges,
    long retainedLogBytes,
    long stagedBytes,
    long valueCacheBytes,
    long shardBytes,
    long deadNodeMicros,
    int leastAdmitted,
    long loggedWriteBytes,
    int gateways,
    long waitingBytes) {
  /** More would only wait for the core. */
  private static final int MAX_GATEWAYS = 4;

  /** Each gateway needs room for the largest request and the largest answers. */
  private static final long HEAP_BYTES_PER_GATEWAY = 1L << 30;

  /**
   * A node takes in bulk up to half a checkpoint more than it leaves unsaved. Waiting commits get
   * less than that, so they never shut it out.
   */
  public Tuning(
      long checkpointBytes,
      long checkpointMicros,
      long historyBytes,
      long historyMicros,
      int rememberedChanges,
      long retainedLogBytes,
      long stagedBytes,
      long valueCacheBytes,
      long shardBytes,
      long deadNodeMicros,
      int leastAdmitted,
      long loggedWriteBytes,
      int gateways) {
    this(
        checkpointBytes,
        checkpointMicros,
        historyBytes,
        historyMicros,
        rememberedChanges,
        retainedLogBytes,
        stagedBytes,
        valueCacheBytes,
        shardBytes,
        deadNodeMicros,
        leastAdmitted,
        loggedWriteBytes,
        gateways,
        checkpointBytes / 3);
  }

  /** The defaults for a node with this much heap, and one gateway. */
  public static Tuning forHeap(long heapBytes) {
    return forMachine(heapBytes, 1);
  }

  /** The defaults for a node with this much heap and this many cores. */
  public static Tuning forMachine(long heapBytes, int cores) {
    return new Tuning(
        Math.min(512L << 20, heapBytes / 24),
        30_000_000,
        heapBytes / 12,
        5_000_000,
        (int) Long.highestOneBit(Math.min(1 << 23, heapBytes / 512)),
        Math.min(32L << 20, heapBytes / 64),
        Math.max(leastStagedBytes(heapBytes), heapBytes / 12),
        heapBytes / 32,
        8L << 30,
        300_000_000,
        48,
        64 << 10,
        Math.clamp(Math.min(cores / 3, heapBytes / HEAP_BYTES_PER_GATEWAY), 1, MAX_GATEWAYS));
  }

  /** A gateway's memory for who caches what. All together have up to an eighth of a large heap. */
  public long trackingBytes() {
    // The remembered changes stop growing at a heap of 4 GiB, whose value cache has 128 MiB.
    return 64L * rememberedChanges * Math.max(1, valueCacheBytes / (128 << 20));
  }

  /** One gateway's share. What bounds only a burst is cut less than what is always in use. */
  public Tuning forOneGateway() {
    int halves = Math.max(1, gateways / 2);
    return new Tuning(
        checkpointBytes,
        checkpointMicros,
        historyBytes,
        historyMicros,
        Integer.highestOneBit(rememberedChanges / halves),
        retainedLogBytes,
        stagedBytes / gateways,
        valueCacheBytes / halves,
        shardBytes,
        deadNodeMicros,
        leastAdmitted,
        loggedWriteBytes,
        gateways,
        waitingBytes);
  }

  /** Room for three of the largest transactions, or on a small heap for one and a half. */
  private static long leastStagedBytes(long heapBytes) {
    long largest = Limits.TRANSACTION_BYTES;
    return Math.clamp(heapBytes / 8, largest * 3 / 2, largest * 3);
  }
}
