package dev.keelson.server.history;

import dev.keelson.server.host.Host;
import org.jspecify.annotations.Nullable;

/**
 * Has the next large array of a {@link Generation} made ahead of time, on another thread. The first
 * touch of 8 MB can take 25 ms in a virtual machine, which the logic's thread cannot spare.
 */
final class ChunkSupply {
  private static final int LARGE_BYTES = 128 << 10;

  private final Host host;
  private byte @Nullable [] ready;
  private boolean ordered;

  ChunkSupply(Host host) {
    this.host = host;
  }

  /** An unused array of at least one size, and if possible of about the other. */
  byte[] take(int leastBytes, int usualBytes) {
    byte[] chunk = ready;
    if (chunk == null
        || chunk.length < leastBytes
        || Math.max(leastBytes, usualBytes) < LARGE_BYTES) {
      chunk = new byte[Math.max(leastBytes, usualBytes)];
    } else {
      ready = null;
    }
    order(usualBytes);
    return chunk;
  }

  /** Whether {@link #take} would be quick. If not, it will be after some later event. */
  boolean isReady(int leastBytes, int usualBytes) {
    int bytes = Math.max(leastBytes, usualBytes);
    if (ready != null && ready.length < leastBytes) {
      ready = null;
    }
    order(bytes);
    return ready != null || bytes < LARGE_BYTES;
  }

  private void order(int bytes) {
    if (ready == null && !ordered && bytes >= LARGE_BYTES) {
      ordered = true;
      host.read(
          () -> new byte[bytes],
          made -> {
            ordered = false;
            ready = made;
          });
    }
  }
}
