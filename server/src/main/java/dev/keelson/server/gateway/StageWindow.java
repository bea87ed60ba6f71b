package dev.keelson.server.gateway;

import dev.keelson.server.wire.Staged;
import java.util.HashMap;
import java.util.Map;

/**
 * The staged bytes that one node has been sent on one lane and has not answered. A majority can
 * outrun the slowest replica, so without this bound that replica's link would fill with writes that
 * have long been decided, and its heartbeats and repairs would wait behind them.
 */
final class StageWindow {
  private static final long WINDOW_BYTES = 4 << 20;
  private static final long SILENT_MICROS = 300_000;
  private static final long LOST_MICROS = 3_000_000;

  private record Key(long stage, int shard) {}

  private final Map<Key, Long> unanswered = new HashMap<>();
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
    bytes += unanswered.putIfAbsent(new Key(stage, shard), weight) == null ? weight : 0;
  }

  void onAnswered(long stage, int shard, long now) {
    if (bytes > 0 && unanswered.remove(new Key(stage, shard)) instanceof Long weight) {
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
}
