package dev.keelson.server.history;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells the snapshots that stay open from those of short reads, which would be closed before a copy
 * for them had arrived. Those that were open when the node started count as lasting.
 */
final class LastingPins {
  private static final long PERIOD_MICROS = 5_000_000;

  private long @Nullable [] lastOpen;
  private long periodEndMicros = Long.MIN_VALUE;

  /** Those that have been open since this period began. */
  private long[] candidates = {};

  /** Those that were open throughout the period before. */
  private long[] lasting = {};

  /** The open ones ascend. */
  void update(long nowMicros, long[] open) {
    if (lastOpen == null) {
      candidates = open;
    } else if (!Arrays.equals(open, lastOpen)) {
      candidates =
          Arrays.stream(candidates).filter(pin -> Arrays.binarySearch(open, pin) >= 0).toArray();
    }
    lastOpen = open;
    if (nowMicros >= periodEndMicros) {
      periodEndMicros = nowMicros + PERIOD_MICROS;
      lasting = candidates;
      candidates = open;
    }
  }

  boolean has(long pin) {
    return Arrays.binarySearch(lasting, pin) >= 0;
  }
}
