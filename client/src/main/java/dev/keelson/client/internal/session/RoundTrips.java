package dev.keelson.client.internal.session;

/**
 * The distance to the gateway: the shortest time that any call has taken in the last few seconds.
 * The public methods need no lock.
 */
public final class RoundTrips {
  /** No network within a site takes this long for every call, even under load. */
  static final long DISTANT_NANOS = 18_000_000;

  private static final long PERIOD_NANOS = 2_000_000_000;

  /** The first calls are slow anywhere, since they connect and load classes. */
  private static final int FIRST_SAMPLES = 4;

  /** A site node counts as cold while it has to pass on this share of the client's fetches. */
  private static final double COLD_SHARE = 0.75;

  private static final double FETCH_WEIGHT = 1.0 / 8;

  public final WaitCredit credit = new WaitCredit(this);

  private volatile double passedOnShare = 1;
  private long samples;
  private long periodStartNanos;
  private long shortestOfPeriod = Long.MAX_VALUE;
  private long shortestBefore = Long.MAX_VALUE;
  private boolean pingedInPeriod;
  private volatile long shortestNanos;

  void onAnswer(long sentNanos, long now, boolean isHeartbeat) {
    if (samples++ == 0 || now - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = now;
      shortestBefore = shortestOfPeriod;
      shortestOfPeriod = Long.MAX_VALUE;
      pingedInPeriod = false;
    }
    pingedInPeriod |= isHeartbeat;
    shortestOfPeriod = Math.min(shortestOfPeriod, now - sentNanos);
    shortestNanos = samples < FIRST_SAMPLES ? 0 : Math.min(shortestOfPeriod, shortestBefore);
  }

  /** A site node has answered a fetch after this long. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the client's lock writes.
  void onFetchAtSite(long nanos) {
    passedOnShare += FETCH_WEIGHT * ((nanos >= shortestNanos / 2 ? 1 : 0) - passedOnShare);
  }

  /** Whether a miss at the site node will probably cost as much as one at the gateway. */
  public boolean isSiteCold() {
    return passedOnShare >= COLD_SHARE;
  }

  /**
   * Whether a heartbeat, which is answered at once, must tell distance from slow calls. True once
   * in a period at most.
   */
  boolean takePing() {
    boolean due = !pingedInPeriod && samples >= FIRST_SAMPLES && shortestOfPeriod >= DISTANT_NANOS;
    pingedInPeriod |= due;
    return due;
  }

  /** 0 until it is known. */
  public long shortestNanos() {
    return shortestNanos;
  }

  /** With a margin, so that a client at the threshold does not keep changing its mind. */
  boolean isClearlyNear() {
    return shortestNanos < DISTANT_NANOS / 2;
  }

  /** Whether the client is at another site than its gateway. */
  public boolean isDistant() {
    return shortestNanos >= DISTANT_NANOS;
  }
}
