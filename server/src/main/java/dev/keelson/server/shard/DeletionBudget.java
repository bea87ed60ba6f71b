package dev.keelson.server.shard;

/**
 * How far a full node's data may grow by what deleting transactions also write, such as a parent or
 * an index. Growth is measured and not predicted, so whatever is deleted or overwritten on this
 * node returns to the budget once the store has cleared it.
 *
 * <p>Transactions that add more than they delete can use it up for good. So half as much again is
 * left for those that seem to add nothing.
 */
final class DeletionBudget {
  private static final long UNUSED = Long.MAX_VALUE;

  // The stored sizes at which each part is spent. Each is fixed at its first use.
  private long ceilingBytes = UNUSED;
  private long shrinkingCeilingBytes = UNUSED;

  private long nextCeilingBytes = UNUSED;
  private long budgetBytes;
  private long storedBytes;

  /**
   * Notes the size of the data on a full disk.
   *
   * @param comingBytes what is committed and not stored yet
   */
  void onMeasured(long storedBytes, long comingBytes, long budgetBytes) {
    this.storedBytes = storedBytes;
    this.budgetBytes = budgetBytes;
    nextCeilingBytes = storedBytes + comingBytes + budgetBytes;
  }

  /** The disk has room. */
  void reset() {
    nextCeilingBytes = UNUSED;
    ceilingBytes = UNUSED;
  }

  /** Whether only writes that add nothing may still pass. */
  boolean isSpent() {
    return storedBytes >= ceilingBytes;
  }

  /** Whether another write may pass. */
  boolean admit(boolean addsNothing) {
    ceilingBytes = ceilingBytes == UNUSED ? nextCeilingBytes : ceilingBytes;
    if (!isSpent()) {
      shrinkingCeilingBytes = UNUSED;
      return true;
    } else if (addsNothing && shrinkingCeilingBytes == UNUSED) {
      shrinkingCeilingBytes = nextCeilingBytes - budgetBytes / 2;
    }
    return addsNothing && storedBytes < shrinkingCeilingBytes;
  }
}
