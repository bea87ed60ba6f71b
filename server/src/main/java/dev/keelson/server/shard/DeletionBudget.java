package dev.keelson.server.shard;

/**
 * How far a full node's data may grow by what deleting transactions also write, such as a parent or
 * an index. Growth is measured and not predicted, so whatever is deleted or overwritten on this
 * node returns to the budget once the store has cleared it.
 */
final class DeletionBudget {
  private static final long UNUSED = Long.MAX_VALUE;

  /** The stored size at which the budget is spent. It is fixed at the first use. */
  private long ceilingBytes = UNUSED;

  private long nextCeilingBytes = UNUSED;
  private long storedBytes;

  /**
   * Notes the size of the data on a full disk.
   *
   * @param comingBytes what is committed and not stored yet
   */
  void onMeasured(long storedBytes, long comingBytes, long budgetBytes) {
    this.storedBytes = storedBytes;
    nextCeilingBytes = storedBytes + comingBytes + budgetBytes;
  }

  /** The disk has room. */
  void reset() {
    nextCeilingBytes = UNUSED;
    ceilingBytes = UNUSED;
  }

  /** Whether another write may pass. */
  boolean admit() {
    ceilingBytes = ceilingBytes == UNUSED ? nextCeilingBytes : ceilingBytes;
    return storedBytes < ceilingBytes;
  }
}
