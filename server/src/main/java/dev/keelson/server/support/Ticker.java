package dev.keelson.server.support;

import java.util.Arrays;

/**
 * Tells an agent when to tick, and measures its <em>lag</em>: how late the ticks run. A tick waits
 * for the thread as any event does, so lag shows a queue for CPU, and not a slow network or disk.
 */
public final class Ticker {
  private static final int SAMPLES = 5;

  private final Period period = new Period(AgentContext.TICK_MICROS);
  private final long[] lateMicros = new long[SAMPLES];
  private long ticks;
  private long lagMicros;
  private long lostMicros;
  private long lastWaitMicros;

  /** Whether a tick is due. If so, it counts as run. */
  public boolean isDue(long now) {
    long dueMicros = period.nextMicros();
    if (!period.isDue(now)) {
      return false;
    }
    onTick(ticks == 0 ? 0 : now - dueMicros);
    return true;
  }

  /** Counts a tick that has waited this long. */
  public void onTick(long waitedMicros) {
    lastWaitMicros = waitedMicros;
    lostMicros += Math.max(0, waitedMicros - AgentContext.TICK_MICROS);
    lateMicros[(int) (ticks++ % SAMPLES)] = waitedMicros;
    long[] sorted = lateMicros.clone();
    Arrays.sort(sorted);
    lagMicros = sorted[SAMPLES / 2];
  }

  /** The total time by which ticks were over a period late. The agent heard nobody in it. */
  public long lostMicros() {
    return lostMicros;
  }

  public long lastWaitMicros() {
    return lastWaitMicros;
  }

  public long nextMicros() {
    return period.nextMicros();
  }

  /** The median of the last few ticks, so that one pause is not taken for overload. */
  public long lagMicros() {
    return lagMicros;
  }
}
