package dev.keelson.server.node.disk.io;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the total weight of values that their owners can load again, by CLOCK eviction. An owner
 * holds its own {@link Slot}, so a hit takes neither a lock nor a lookup. Any thread may use it.
 */
public final class ClockCache {
  /** Holds one value, or none. */
  public final class Slot<V> {
    private final Consumer<V> onEviction;
    private volatile @Nullable V value;
    private long weight;

    /** Only a hint, so races on it do no harm. */
    private boolean used;

    private Slot(Consumer<V> onEviction) {
      this.onEviction = onEviction;
    }

    public @Nullable V get() {
      if (!used) {
        used = true;
      }
      return value;
    }

    /** The value, without counting as a use. */
    public @Nullable V peek() {
      return value;
    }

    /** Keeps a value, and evicts others until it fits or is the only one. */
    public void put(V next, long nextWeight) {
      List<Runnable> evictions = new ArrayList<>();
      synchronized (ClockCache.this) {
        evict(evictions);
        while (total + nextWeight > capacity && !oldestFirst.isEmpty()) {
          Slot<?> oldest = oldestFirst.getFirst();
          if (oldest.used) {
            oldest.used = false;
            oldestFirst.addLast(oldest);
          } else {
            oldest.evict(evictions);
          }
        }
        value = next;
        weight = nextWeight;
        total += nextWeight;
        oldestFirst.add(this);
      }
      evictions.forEach(Runnable::run);
    }

    public void clear() {
      List<Runnable> evictions = new ArrayList<>();
      synchronized (ClockCache.this) {
        evict(evictions);
      }
      evictions.forEach(Runnable::run);
    }

    /** Leaves the callback for the caller to run outside the lock. */
    private void evict(List<Runnable> evictions) {
      V evicted = value;
      if (evicted != null) {
        value = null;
        total -= weight;
        oldestFirst.remove(this);
        evictions.add(() -> onEviction.accept(evicted));
      }
    }
  }

  private final long capacity;
  private final LinkedHashSet<Slot<?>> oldestFirst = new LinkedHashSet<>();
  private long total;

  public ClockCache(long capacity) {
    this.capacity = capacity;
  }

  public <V> Slot<V> slot() {
    return slot(_ -> {});
  }

  public <V> Slot<V> slot(Consumer<V> onEviction) {
    return new Slot<>(onEviction);
  }

  public synchronized long weight() {
    return total;
  }

  public synchronized boolean fits(long weight) {
    return total + weight <= capacity;
  }

  public synchronized boolean isHalfEmptyWith(long weight) {
    return total + weight <= capacity / 2;
  }
}
