package dev.keelson.client.internal.session;

/**
 * Says when the gateway is next told to forget pages. A {@code Forget} just before a request also
 * spares the changes that have piled up for them, so it loses little by waiting for one.
 */
final class ForgetPace {
  /** So many pages are worth a call at any time. */
  private static final int MANY_PAGES = 256;

  /** Pulled pages keep changing, and evicted ones mostly do not. */
  private static final long PULLED_GAP_NANOS = 100_000_000;

  private static final long EVICTED_GAP_NANOS = 1_000_000_000;

  /** Only after this long does one take a packet of its own. */
  private static final long ALONE_GAP_NANOS = 2_000_000_000;

  private long lastNanos;

  ForgetPace(long nowNanos) {
    lastNanos = nowNanos - ALONE_GAP_NANOS;
  }

  boolean isDueWithRequest(int pages, boolean anyPulled, long nowNanos) {
    return isDue(pages, anyPulled ? PULLED_GAP_NANOS : EVICTED_GAP_NANOS, nowNanos);
  }

  boolean isDueAlone(int pages, long nowNanos) {
    return isDue(pages, ALONE_GAP_NANOS, nowNanos);
  }

  void onSent(long nowNanos) {
    lastNanos = nowNanos;
  }

  private boolean isDue(int pages, long gapNanos, long nowNanos) {
    return pages >= MANY_PAGES || nowNanos - lastNanos >= gapNanos;
  }
}
