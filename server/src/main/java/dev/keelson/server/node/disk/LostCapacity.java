package dev.keelson.server.node.disk;

import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.node.disk.io.Space;

/**
 * Tells a disk that another program has filled from one that the data has outgrown. The first is
 * one node's fault, and must not stop its shards from growing.
 *
 * <p>A folder's <em>capacity</em> is what the node's own files really take, plus what they could.
 * Only others lessen that by much. They are to blame if, since any moment of this run, the capacity
 * has fallen by several margins more than the data has grown.
 */
final class LostCapacity {
  private long peakCapacityBytes = Long.MIN_VALUE;

  /** The greatest sum of capacity and data so far. */
  private long peakSumBytes = Long.MIN_VALUE;

  /** How far both are below their peaks. */
  private long lostBytes;

  void onMeasured(long capacityBytes, long dataBytes) {
    peakCapacityBytes = Math.max(peakCapacityBytes, capacityBytes);
    peakSumBytes = Math.max(peakSumBytes, capacityBytes + dataBytes);
    lostBytes = Math.min(peakCapacityBytes, peakSumBytes - dataBytes) - capacityBytes;
  }

  long lostBytes() {
    return lostBytes;
  }

  /** Makes a full disk overfull, if others have filled it. */
  DiskSpace adjust(DiskSpace verdict, long marginBytes) {
    return verdict.state() == DiskSpace.State.FULL
            && lostBytes > Space.OVERFULL_MARGINS * marginBytes
        ? DiskSpace.OVERFULL
        : verdict;
  }
}
