package dev.keelson.server.gateway.commit;

import dev.keelson.server.wire.Staged;

/**
 * The staged bytes that one node has been sent on one lane and has not answered. A majority can
 * outrun the slowest replica, so without a bound that replica's link would fill with writes that
 * have long been decided, and its heartbeats and repairs would wait behind them.
 */
final class StageWindow {
  private static final long WINDOW_BYTES = 4 << 20;
  private static final long SILENT_MICROS = 300_000;
  private static final long LOST_MICROS = 3_000_000;

  private final WritesUnderWay unanswered = new WritesUnderWay();
  private long progressMicros;

  /** Whether it may be sent more, rather than be passed over. */
  boolean hasRoom() {
    return unanswered.bytes() < WINDOW_BYTES;
  }

  /** Whether more would only queue for its link or its disk. */
  boolean isFull(long now) {
    return !hasRoom() || unanswered.isFull(now);
  }

  /** Whether it is so slow to answer that nobody should wait for it. */
  boolean isSilent(long now) {
    long bytes = unanswered.bytes();
    return bytes > 0 && now > progressMicros + SILENT_MICROS + Staged.transferMicros(bytes);
  }

  void onSent(long stage, int shard, long weight, long now) {
    if (unanswered.bytes() == 0) {
      progressMicros = now;
    }
    unanswered.add(keyOf(stage, shard), weight, now);
  }

  void onAnswered(long stage, int shard, boolean isDurable, long now) {
    if (unanswered.end(keyOf(stage, shard), isDurable, now)) {
      progressMicros = now;
    }
  }

  /** Gives up on answers that should have come long ago, so that the node is tried again. */
  void forgetLost(long now) {
    if (isSilent(now - LOST_MICROS)) {
      clear();
    }
  }

  void clear() {
    unanswered.clear();
  }

  /** A gateway's stage keys are consecutive, so those in flight never differ by this much. */
  private static long keyOf(long stage, int shard) {
    return stage + ((long) shard << 40);
  }
}
