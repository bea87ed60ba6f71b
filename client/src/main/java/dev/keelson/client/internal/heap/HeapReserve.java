package dev.keelson.client.internal.heap;

import java.lang.ref.SoftReference;
import java.util.Arrays;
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

  private static final long RESERVE_BYTES = Math.clamp(HEAP_BYTES / 16, 5 << 20, 256 << 20);
  private static final int PARTS = (int) (RESERVE_BYTES / PART_BYTES);

  private @Nullable SoftReference<byte[][]> reserve;

  /** Whether the JVM has needed the reserve, and has no room for another. */
  synchronized boolean isHeapFull() {
    // A collector that finds the heap full of garbage may take the first, though room comes free.
    for (int i = 0; i < 2 && !isHeld(); i++) {
      reserve = reserve == null ? fill(PARTS) : refill();
    }
    return !isHeld();
  }

  private boolean isHeld() {
    return reserve != null && reserve.get() != null;
  }

  synchronized void release() {
    reserve = null;
  }

  /**
   * The JVM has needed the last one, so room for two must be shown. A heap that has just room for
   * the reserve's small parts may have none for a large array.
   */
  private static SoftReference<byte[][]> refill() {
    SoftReference<byte[][]> doubled = fill(2 * PARTS);
    if (doubled.get() instanceof byte[][] parts) {
      Arrays.fill(parts, PARTS, parts.length, null);
    }
    return doubled;
  }

  /** It is held softly while it grows, so filling it cannot exhaust the heap. */
  private static SoftReference<byte[][]> fill(int count) {
    var parts = new SoftReference<>(new byte[count][]);
    for (int i = 0; i < count && put(parts, i, new byte[PART_BYTES]); i++) {}
    return parts;
  }

  private static boolean put(SoftReference<byte[][]> reserve, int index, byte[] part) {
    byte[][] parts = reserve.get();
    if (parts != null) {
      parts[index] = part;
    }
    return parts != null;
  }
}
