package dev.keelson.server.host;

/**
 * Tells many clients that call now and then from a few that call again as soon as they are
 * answered. A longer wait costs each of the former once, and the latter with every call. A commit
 * crosses several batches, and may lose meanwhile, so it counts with the latter. See
 * journal/cpu-of-a-read.md.
 */
public final class Crowd {
  /** A call is chained if it comes this soon after its connection's last answer. */
  private static final long CHAINED_MICROS = 3_000;

  private static final long PERIOD_MICROS = 100_000;

  /** How many more unchained calls than chained ones a full crowd makes in a period. */
  private static final int FULL_SURPLUS = 40;

  private long nowMicros;
  private long periodBeganMicros;
  private int surplus;
  private volatile double size;

  /** When the present batch began. It spares each call a look at the clock. */
  public long nowMicros() {
    return nowMicros;
  }

  /** Counts a call on a connection that was last answered at that {@link #nowMicros}. */
  public void onCall(long answeredMicros) {
    surplus += nowMicros - answeredMicros < CHAINED_MICROS ? -1 : 1;
  }

  /** Counts a commit, in place of {@link #onCall}. */
  public void onCommit() {
    surplus--;
  }

  /** A batch begins. */
  public void advanceTo(long micros) {
    nowMicros = micros;
    double periods = (double) (micros - periodBeganMicros) / PERIOD_MICROS;
    if (periods >= 1) {
      size = Math.clamp(surplus / periods / FULL_SURPLUS, 0, 1);
      surplus = 0;
      periodBeganMicros = micros;
    }
  }

  /** From 0 to 1, by the last period. Any thread may ask. */
  public double size() {
    return size;
  }
}
