package dev.keelson.client.internal.heap;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells a heap that is full from one that only has much garbage, under any collector and without
 * running it. Some memory is held softly. The JVM takes it back before it would run out, which both
 * shows the shortage and leaves room to deal with it.
 */
final class HeapReserve {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Small enough to need no region of its own. */
  private static final int PART_BYTES = 32 << 10;

  private static final long RESERVE_BYTES = Math.clamp(HEAP_BYTES / 16, 8 << 20, 256 << 20);

  /** The first reserve is made once this much is free. Garbage counts as used. */
  private static final long ROOM_BYTES = RESERVE_BYTES + HEAP_BYTES / 16;

  /** A shortage ends only with more, since collectors keep part of the heap for themselves. */
  private static final long AMPLE_BYTES = RESERVE_BYTES + HEAP_BYTES / 6;

  private @Nullable SoftReference<byte[][]> reserve;

  /** Whether the JVM has needed the reserve, and no room has come back since. */
  synchronized boolean isHeapFull() {
    if (reserve != null && reserve.get() != null) {
      return false;
    }
    Runtime heap = Runtime.getRuntime();
    long freeBytes = HEAP_BYTES - heap.totalMemory() + heap.freeMemory();
    if (freeBytes < (reserve == null ? ROOM_BYTES : AMPLE_BYTES)) {
      return reserve != null;
    }
    reserve = new SoftReference<>(new byte[(int) (RESERVE_BYTES / PART_BYTES)][PART_BYTES]);
    return false;
  }

  synchronized void release() {
    reserve = null;
  }
}
