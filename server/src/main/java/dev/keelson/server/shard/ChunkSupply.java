package dev.keelson.server.shard;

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
    if (chunk == null || chunk.length < leastBytes || usualBytes < LARGE_BYTES) {
      chunk = new byte[Math.max(leastBytes, usualBytes)];
    } else {
      ready = null;
    }
    if (ready == null && !ordered && usualBytes >= LARGE_BYTES) {
      ordered = true;
      host.read(
          () -> new byte[usualBytes],
          made -> {
            ordered = false;
            ready = made;
          });
    }
    return chunk;
  }
}
