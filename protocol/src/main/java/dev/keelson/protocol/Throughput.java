package dev.keelson.protocol;

/**
 * How much has lately passed a link or a disk. A sender that keeps only that much under way builds
 * a queue of about the delay that it has chosen, whatever the speed. While there is no queue the
 * amount doubles with each round trip, since all that passes adds to it.
 *
 * <p>Times may be in any one unit.
 */
public final class Throughput {
  private final long delay;

  /** The quickest passage is put down to distance, not to a queue. */
  private long quickest = -1;

  private double amount;
  private long time;

  public Throughput(long delay) {
    this.delay = delay;
  }

  /** How long a passage takes when the queue is as long as it should get. */
  public long horizon() {
    return delay + Math.max(0, quickest);
  }

  /** A slow passage counts only in part, since one fsync may end a whole queue at once. */
  public void onPassed(long more, long began, long now) {
    long took = now - began;
    quickest = quickest < 0 ? took : Math.min(quickest, took);
    amount = lately(now) + more * Math.min(1, (double) horizon() / Math.max(1, took));
    time = now;
  }

  /** What passes within the horizon, at the recent rate. */
  public double lately(long now) {
    return amount == 0 ? 0 : amount * StrictMath.exp((double) (time - now) / horizon());
  }
}
