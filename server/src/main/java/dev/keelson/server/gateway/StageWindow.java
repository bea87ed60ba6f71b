package dev.keelson.server.gateway;

import dev.keelson.server.wire.Staged;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * The staged bytes that one node has been sent on one lane and has not answered. A majority can
 * outrun the slowest replica, so without this bound that replica's link would fill with writes that
 * have long been decided, and its heartbeats and repairs would wait behind them.
 */
final class StageWindow {
  private static final long WINDOW_BYTES = 4 << 20;
  private static final long SILENT_MICROS = 300_000;
  private static final long LOST_MICROS = 3_000_000;

  private final Long2LongOpenHashMap unanswered = new Long2LongOpenHashMap();
  private long bytes;
  private long progressMicros;

  boolean hasRoom() {
    return bytes < WINDOW_BYTES;
  }

  /** Whether it is so slow to answer that nobody should wait for it. */
  boolean isSilent(long now) {
    return bytes > 0 && now > progressMicros + SILENT_MICROS + Staged.transferMicros(bytes);
  }

  void onSent(long stage, int shard, long weight, long now) {
    if (bytes == 0) {
      progressMicros = now;
    }
    bytes += weight - unanswered.put(keyOf(stage, shard), weight);
  }

  void onAnswered(long stage, int shard, long now) {
    long weight = unanswered.remove(keyOf(stage, shard));
    if (weight > 0) {
      bytes -= weight;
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
    bytes = 0;
  }

  /** A gateway's stage keys are consecutive, so those in flight never differ by this much. */
  private static long keyOf(long stage, int shard) {
    return stage + ((long) shard << 40);
  }
}
