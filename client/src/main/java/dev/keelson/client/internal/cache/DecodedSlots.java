package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The decoded values of one page's heads. They lie in a bare array, a <i>layer</i>, so that a read
 * goes from the page to the value in one step. A layer has a decoder and its value side by side for
 * each slot, then the values' weights, and then the next layer, for slots that further decoders
 * have read.
 *
 * <p>Readers take no lock. A pair is cleared only when its head is replaced, which a reader notices
 * from the page. Any other removal drops whole layers, so no value is paired with the wrong
 * decoder.
 */
final class DecodedSlots {
  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(Object[].class);
  private static final int WEIGHTS = 2 * Ids.SLOTS;
  private static final int NEXT = WEIGHTS + 1;

  /** More than an object has types, and a bound for programs that make a decoder for each read. */
  private static final int MAX_LAYERS = 6;

  static final long LAYER_BYTES =
      ObjectSizes.references(NEXT + 1) + ObjectSizes.bytes((long) Integer.BYTES * Ids.SLOTS);

  private DecodedSlots() {}

  static @Nullable Object[] newLayer() {
    @Nullable Object[] layer = new Object[NEXT + 1];
    layer[WEIGHTS] = new int[Ids.SLOTS];
    return layer;
  }

  @SuppressWarnings("ReferenceEquality") // Results are cached by decoder identity.
  static @Nullable Object find(@Nullable Object @Nullable [] layer, int slot, Object decoder) {
    while (layer != null) {
      Object maker = CELL.getAcquire(layer, 2 * slot);
      if (maker == decoder) {
        return CELL.getAcquire(layer, 2 * slot + 1);
      }
      layer = maker == null ? null : next(layer);
    }
    return null;
  }

  /** Adds a value that is not there, and returns how much the weight has grown. */
  static long put(@Nullable Object[] first, int slot, Object decoder, Object value, int weight) {
    long growth = weight;
    @Nullable Object[] layer = first;
    for (int depth = 2; layer[2 * slot] != null; depth++) {
      @Nullable Object[] next = next(layer);
      if (next == null || (depth == MAX_LAYERS && next[2 * slot] != null)) {
        growth += LAYER_BYTES - (next == null ? 0 : weightOf(next));
        next = newLayer();
        CELL.setRelease(layer, NEXT, next);
      }
      layer = next;
    }
    weights(layer)[slot] = weight;
    CELL.setRelease(layer, 2 * slot + 1, value);
    CELL.setRelease(layer, 2 * slot, decoder);
    return growth;
  }

  /** Removes the values of a head that is about to be replaced, and returns their weight. */
  static long clear(@Nullable Object @Nullable [] layer, int slot) {
    long weight = 0;
    for (; layer != null && layer[2 * slot] != null; layer = next(layer)) {
      weight += weights(layer)[slot];
      weights(layer)[slot] = 0;
      CELL.setRelease(layer, 2 * slot, (Object) null);
      CELL.setRelease(layer, 2 * slot + 1, (Object) null);
    }
    return weight;
  }

  private static long weightOf(@Nullable Object[] layer) {
    long weight = LAYER_BYTES;
    for (int each : weights(layer)) {
      weight += each;
    }
    return weight;
  }

  private static int[] weights(@Nullable Object[] layer) {
    return (int[]) Objects.requireNonNull(layer[WEIGHTS]);
  }

  private static @Nullable Object @Nullable [] next(@Nullable Object[] layer) {
    return (Object[]) CELL.getAcquire(layer, NEXT);
  }
}
