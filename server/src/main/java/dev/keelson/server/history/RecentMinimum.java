package dev.keelson.server.history;

/** The least of the recent values. Each counts for one period at least, and for two at most. */
final class RecentMinimum {
  private final long periodMicros;
  private long periodEndMicros = Long.MIN_VALUE;
  private long current = Long.MAX_VALUE;
  private long previous = Long.MAX_VALUE;

  RecentMinimum(long periodMicros) {
    this.periodMicros = periodMicros;
  }

  void add(long nowMicros, long value) {
    if (nowMicros >= periodEndMicros) {
      periodEndMicros = nowMicros + periodMicros;
      previous = current;
      current = value;
    }
    current = Math.min(current, value);
  }

  /** The least of them and one more. */
  long with(long value) {
    return Math.min(value, Math.min(current, previous));
  }
}
