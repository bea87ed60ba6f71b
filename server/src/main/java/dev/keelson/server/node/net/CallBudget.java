package dev.keelson.server.node.net;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;

/**
 * Bounds the memory in clients' decoded calls, from their arrival until they are answered. A call
 * can take 30 times the size of its frame, so it is given an allowance before it is decoded.
 */
final class CallBudget {
  /** The largest commit: its values, its most scattered read set, and room for its writes. */
  static final long MAX_CALL_BYTES =
      Limits.TRANSACTION_BYTES
          + (long) ObjectSet.PAGE_HEAP_BYTES * Limits.TRANSACTION_READS
          + 128L * Limits.TRANSACTION_WRITES;

  /** What any call costs: its records, and the logic's state for it. */
  static final int OVERHEAD_BYTES = 256;

  /** Each client may always have this much, so that no other can shut it out. */
  private static final int OWN_BYTES = 4 << 10;

  /** Calls up to this size, which includes every heartbeat, may use the room kept for them. */
  private static final int SMALL_CALL_BYTES = 32 << 10;

  private final long largeLimitBytes;
  private final long limitBytes;
  private long usedBytes;

  CallBudget(long heapBytes) {
    long keptBytes = heapBytes / 32;
    largeLimitBytes = Math.max(MAX_CALL_BYTES + keptBytes, heapBytes / 8);
    limitBytes = largeLimitBytes + keptBytes;
  }

  /** The most that the next call may take, from a client whose other calls take this much. */
  long allowance(long ownBytes) {
    // A client's own calls count twice, so that it leaves as much for others as it holds.
    long large = Math.min(largeLimitBytes - usedBytes - ownBytes, MAX_CALL_BYTES);
    long small = Math.min(limitBytes - usedBytes, SMALL_CALL_BYTES);
    return Math.max(Math.max(large, small), OWN_BYTES - ownBytes);
  }

  void add(long bytes) {
    usedBytes += bytes;
  }

  long usedBytes() {
    return usedBytes;
  }
}
