package dev.keelson.site;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * A budget in which a holder may take more only while it has less than is free. So holders that are
 * stuck leave some for the others.
 */
final class SharedBudget<K> {
  private final Object2LongOpenHashMap<K> held = new Object2LongOpenHashMap<>();

  /** The last taker may have overdrawn it. */
  private long free;

  SharedBudget(long total) {
    this.free = total;
  }

  boolean admits(K holder) {
    return held.getLong(holder) < free;
  }

  void take(K holder, long amount) {
    held.addTo(holder, amount);
    free -= amount;
  }

  /** Gives back this much, or all that the holder has if that is less. */
  void release(K holder, long amount) {
    long had = held.removeLong(holder);
    free += Math.min(had, amount);
    if (had > amount) {
      held.put(holder, had - amount);
    }
  }
}
