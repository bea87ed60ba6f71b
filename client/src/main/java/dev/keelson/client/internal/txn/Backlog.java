package dev.keelson.client.internal.txn;

/**
 * Whether this client has a lasting backlog of updates. That may lie in the application, and shows
 * only in that each update begins while others are under way. Random arrivals do so too, when
 * commits are slow, but not without a break.
 *
 * <p>Threads may overwrite one another's changes, which only delays the verdict.
 */
final class Backlog {
  static final long LASTING_NANOS = 2_000_000_000;

  /**
   * Refusals keep the queue short. The overload is over once less than this share of updates find
   * another waiting, which is so when about as many arrive as the client gets through.
   */
  private static final double RELIEVED = 0.3;

  private static final double WEIGHT = 1.0 / 16;

  private volatile long calmNanos;
  private volatile double queuedShare;
  private volatile boolean isLasting;

  /** An update begins, while so many others run. */
  void onArrival(int running, boolean othersWait, long nowNanos) {
    boolean queued = running > 1 || othersWait;
    double share = queuedShare + WEIGHT * ((othersWait ? 1 : 0) - queuedShare);
    if (!queued) {
      calmNanos = nowNanos;
    } else if (nowNanos - calmNanos >= LASTING_NANOS) {
      share = 1;
      isLasting = true;
    }
    queuedShare = share;
    if (share < RELIEVED) {
      isLasting = false;
    }
  }

  boolean isLasting() {
    return isLasting;
  }
}
