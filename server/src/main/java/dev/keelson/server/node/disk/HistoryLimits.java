package dev.keelson.server.node.disk;

/**
 * How much history a node keeps.
 *
 * @param diskPercent of its disk, or of the limit on its data folder
 */
public record HistoryLimits(int days, int diskPercent) {
  public static final HistoryLimits DEFAULT = new HistoryLimits(7, 25);

  /** Transactions read old versions too, so even 0 days is this long. */
  private static final long LEAST_MILLIS = 300_000;

  /** Limits that keep all that either of the two keeps. */
  public HistoryLimits max(HistoryLimits other) {
    return new HistoryLimits(Math.max(days, other.days), Math.max(diskPercent, other.diskPercent));
  }

  long keepMillis() {
    return Math.max(LEAST_MILLIS, days * 86_400_000L);
  }
}
