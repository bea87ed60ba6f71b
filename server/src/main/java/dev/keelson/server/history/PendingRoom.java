package dev.keelson.server.history;

/**
 * The room that dropped spans are about to free. What a span deleted leaves the disk only with the
 * store's next merges, and no more history should go for that same room meanwhile.
 */
final class PendingRoom {
  /** Merges that have not cleared it by then do not find it worth clearing. */
  private static final long LONGEST_MICROS = 60_000_000;

  private long bytes;
  private long storedOnceCleared;
  private long untilMicros = Long.MIN_VALUE;

  /** A span that shrank the store by so much has gone, while the store had that size. */
  void add(long shrunkBytes, long storedBytes, long nowMicros) {
    if (shrunkBytes > 0) {
      bytes = left(storedBytes, nowMicros) + shrunkBytes;
      storedOnceCleared = storedBytes - bytes;
      untilMicros = nowMicros + LONGEST_MICROS;
    }
  }

  long left(long storedBytes, long nowMicros) {
    bytes = nowMicros < untilMicros ? Math.clamp(storedBytes - storedOnceCleared, 0, bytes) : 0;
    return bytes;
  }
}
