package dev.keelson.client.internal.cache;

import java.util.function.LongSupplier;

/**
 * Learns how often pages are read again, so that eviction can tell a page whose time is over from
 * one that is read seldom but for ever. Both have been silent for long, and the first was read
 * more.
 *
 * <p>Pages are grouped by how long they have been silent, and by how that compares with the time
 * for which they were in use before. Each look at a page shows whether it was read since the last,
 * which counts for the group that it was in then. So reads cost nothing, and no rule assumes a
 * workload. It follows LHD (Beckmann and others, NSDI 2018).
 *
 * <p>Time is the cache's clock, which counts transactions.
 */
final class ReadRates {
  static final short NO_GROUP = -1;

  /** In doublings. */
  private static final int SILENCES = Integer.SIZE;

  /** The silence is from an eighth of the time in use to eight times that, in doublings. */
  private static final int RATIOS = 7;

  /** One more column is for pages that were never read. */
  private static final int COLUMNS = RATIOS + 1;

  /** What was learnt loses a quarter of its weight once each page has had this many looks. */
  private static final int LOOKS_TO_FADE = 8;

  private static final float FADING = 0.75f;

  private final LongSupplier clock;
  private final float[] reads = new float[SILENCES * COLUMNS];
  private final float[] time = new float[SILENCES * COLUMNS];
  private long looks;

  ReadRates(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Learns from a page, and puts it in the group where it now belongs.
   *
   * @param pages how many take turns to be looked at
   */
  void look(Page page, int pages) {
    long now = clock.getAsLong();
    long lastUsed = page.lastUsed;
    if (page.group != NO_GROUP) {
      boolean wasRead = (int) lastUsed - page.lookedAt > 0;
      reads[page.group] += wasRead ? 1 : 0;
      time[page.group] += Math.max(0, (int) now - page.lookedAt) * (wasRead ? 0.5f : 1);
    }
    if (++looks >= (long) LOOKS_TO_FADE * pages) {
      fade();
    }
    int silence = Math.min(doublings(now - lastUsed), SILENCES - 1);
    page.group = (short) (silence * COLUMNS + columnOf(silence, page.usedFor()));
    page.lookedAt = (int) now;
  }

  /**
   * The chance that a transaction reads a page that was just looked at. While little is known it
   * falls with the page's silence, so that every group gets the time to show its reads.
   */
  double likely(Page page) {
    long silence = clock.getAsLong() - page.lastUsed;
    double now = (reads[page.group] + 1) / (time[page.group] + 2.0 * (silence + 1));
    return Math.max(now, later(page));
  }

  /** A high estimate of the same, which is infinite while nothing is known. */
  double atMost(Page page) {
    return Math.max((reads[page.group] + 1) / time[page.group], later(page));
  }

  /**
   * The best chance that a page will have if it stays silent, as one has that is read at fixed
   * intervals. It is halved, since the page must first wait as long again.
   */
  private double later(Page page) {
    double best = 0;
    for (int silence = page.group / COLUMNS + 1; silence < SILENCES; silence++) {
      int group = silence * COLUMNS + columnOf(silence, page.usedFor());
      best = Math.max(best, reads[group] / (time[group] + 1));
    }
    return best / 2;
  }

  private static int columnOf(int silence, int usedFor) {
    return usedFor == 0
        ? RATIOS
        : Math.clamp(silence - doublings(usedFor) + RATIOS / 2, 0, RATIOS - 1);
  }

  private void fade() {
    looks = 0;
    for (int group = 0; group < reads.length; group++) {
      reads[group] *= FADING;
      time[group] *= FADING;
    }
  }

  private static int doublings(long transactions) {
    return Long.SIZE - Long.numberOfLeadingZeros(transactions);
  }
}
