package dev.keelson.client.internal.session;

/** The bytes that a long link could have carried while the client waited for a few. */
public final class WaitCredit {
  /** A link of 50 Mbit/s. */
  private static final long NANOS_A_BYTE = 160;

  /** Bounds what waits of long ago can pay for. */
  private static final int MOST_WAITS = 64;

  private final RoundTrips roundTrips;
  private double waits;

  WaitCredit(RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
  }

  public synchronized void onWait() {
    waits = Math.min(waits + 1, MOST_WAITS);
  }

  /** Tells whether there was enough. */
  public synchronized boolean trySpend(long bytes) {
    long roundTripNanos = Math.max(roundTrips.shortestNanos(), RoundTrips.DISTANT_NANOS);
    double price = (double) bytes * NANOS_A_BYTE / roundTripNanos;
    if (price > waits) {
      return false;
    }
    waits -= price;
    return true;
  }
}
