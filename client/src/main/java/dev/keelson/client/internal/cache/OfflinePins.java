package dev.keelson.client.internal.cache;

import java.util.TreeMap;

/**
 * The commit numbers at which offline views are reading. The cache keeps replaced versions for
 * them, as it does for open views. An offline view is never closed, so its pin expires when unused.
 * There is at most one for each answer that moved the cache in that time. Guarded by the client's
 * lock.
 */
public final class OfflinePins {
  private static final long IDLE_NANOS = 600_000_000_000L;
  private static final long LONGEST_TICK_NANOS = 10_000_000_000L;

  /** When each number was last used. */
  private final TreeMap<Long, Long> usedAt = new TreeMap<>();

  /** The time of the last call of {@link #expire}, which spares each read a look at the clock. */
  private long nowNanos;

  private long sweptNanos;
  private boolean clockSet;

  public void renew(long number) {
    usedAt.put(number, nowNanos);
  }

  /** Is called every few seconds while a session is open. Other time does not count as idle. */
  public void expire(long nanos) {
    if (!clockSet || nanos - nowNanos > LONGEST_TICK_NANOS) {
      usedAt.replaceAll((key, old) -> nanos);
      sweptNanos = nanos;
    }
    clockSet = true;
    nowNanos = nanos;
    if (nanos - sweptNanos >= LONGEST_TICK_NANOS) {
      sweptNanos = nanos;
      usedAt.values().removeIf(used -> nanos - used > IDLE_NANOS);
    }
  }

  boolean isEmpty() {
    return usedAt.isEmpty();
  }

  /** Whether a pin lies in this range, both ends included. */
  boolean anyIn(long from, long to) {
    return usedAt.ceilingKey(from) instanceof Long pin && pin <= to;
  }
}
