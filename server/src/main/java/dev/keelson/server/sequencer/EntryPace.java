package dev.keelson.server.sequencer;

/**
 * Spaces out the log's entries. Each costs every node a packet, an fsync and a pass over the feed,
 * however few commits it holds. So commits gather once, at the leader, and every node then writes
 * the entry at once. See journal/measurements/rounds-of-the-log.md.
 */
final class EntryPace {
  /** Many commits stretch the interval up to this, since the followers are then busy too. */
  private static final long BUSY_MICROS = 2000;

  /** So many answers in an entry double the interval. */
  private static final int DOUBLING_ANSWERS = 16;

  /** What being idle saves up, so that a few commits in a row do not wait. */
  private static final int SAVED_ENTRIES = 4;

  /** When the last entry was proposed, less the time that idleness has saved up. */
  private long lastMicros = Long.MIN_VALUE / 2;

  /** The least time between two entries that are not urgent. It is no shorter than an fsync. */
  private long intervalMicros;

  /** A moving average of the answers in an entry, beyond the first. */
  private double sharedAnswers;

  long dueMicros() {
    return lastMicros + intervalMicros;
  }

  /** {@code syncMicros} is how far apart the leader would have its own fsyncs. */
  void onProposed(int answers, long syncMicros, long now) {
    sharedAnswers += (Math.max(0, answers - 1) - sharedAnswers) / 16;
    long stretched = (long) (syncMicros * (1 + sharedAnswers / DOUBLING_ANSWERS));
    long dueMicros = dueMicros();
    intervalMicros = Math.max(syncMicros, Math.min(stretched, BUSY_MICROS));
    lastMicros = Math.clamp(dueMicros, now - SAVED_ENTRIES * intervalMicros, now);
  }
}
