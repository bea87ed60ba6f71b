package dev.keelson.server.node.disk;

import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.node.disk.io.Space;

/**
 * Tells a disk that another program has filled from one that the data has outgrown. The first is
 * one node's fault, and must not stop its shards from growing.
 *
 * <p>A folder's <em>capacity</em> is what the node's own files really take, plus what they could.
 * Only others lessen that by much. They are to blame if, since any earlier moment, the capacity has
 * fallen by several margins more than the data has grown. They also are if they leave it less than
 * one margin in all, whatever it had before.
 */
final class LostCapacity {
  /** The greatest capacity so far, and the greatest sum of capacity and data. */
  record Peaks(long capacityBytes, long sumBytes) {
    static final Peaks NONE = new Peaks(Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private Peaks peaks;

  /** How far both are below their peaks. */
  private long lostBytes;

  private long capacityBytes = Long.MAX_VALUE;

  LostCapacity(Peaks peaks) {
    this.peaks = peaks;
  }

  Peaks peaks() {
    return peaks;
  }

  void onMeasured(long capacityBytes, long dataBytes) {
    long peakCapacityBytes = Math.max(peaks.capacityBytes, capacityBytes);
    long peakSumBytes = Math.max(peaks.sumBytes, capacityBytes + dataBytes);
    peaks = new Peaks(peakCapacityBytes, peakSumBytes);
    lostBytes = lostAt(capacityBytes, dataBytes);
    this.capacityBytes = capacityBytes;
  }

  /** What others have taken, by a measurement that may be too rough to count towards the peaks. */
  long lostAt(long capacityBytes, long dataBytes) {
    return peaks.equals(Peaks.NONE)
        ? 0
        : Math.max(0, Math.min(peaks.capacityBytes, peaks.sumBytes - dataBytes) - capacityBytes);
  }

  /** Makes a full disk overfull, if others have filled it. */
  DiskSpace adjust(DiskSpace verdict, long marginBytes) {
    return verdict.state() == DiskSpace.State.FULL
            && (lostBytes > Space.OVERFULL_MARGINS * marginBytes || capacityBytes < marginBytes)
        ? DiskSpace.OVERFULL
        : verdict;
  }
}
