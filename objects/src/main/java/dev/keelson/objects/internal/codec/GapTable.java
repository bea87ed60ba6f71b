package dev.keelson.objects.internal.codec;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Gaps} of the live instances that have any, by identity. There is one table for each
 * record class, so a class whose instances are all read whole pays for no look-up.
 */
public final class GapTable {
  /** What an entry takes of the heap, roughly. */
  public static final int ENTRY_BYTES = 192;

  /** The table for sets of any class. */
  static final GapTable SETS = new GapTable();

  private static final ReferenceQueue<Object> DEAD = new ReferenceQueue<>();

  private static final ClassValue<GapTable> TABLES =
      new ClassValue<>() {
        @Override
        protected GapTable computeValue(Class<?> type) {
          return new GapTable();
        }
      };

  private final class Instance extends WeakReference<Object> {
    private final int hash;

    Instance(Object value, @Nullable ReferenceQueue<Object> queue) {
      super(value, queue);
      hash = System.identityHashCode(value);
    }

    void forget() {
      gaps.remove(this);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof Instance that && get() instanceof Object own && that.refersTo(own));
    }
  }

  private final Map<Instance, Gaps> gaps = new ConcurrentHashMap<>();

  /** A plain field will do: an instance reaches other threads only after it has been added. */
  private boolean isUsed;

  private GapTable() {}

  static GapTable of(Class<?> type) {
    return TABLES.get(type);
  }

  void add(Object value, Gaps found) {
    while (DEAD.poll() instanceof Instance dead) {
      dead.forget();
    }
    isUsed = true;
    gaps.put(new Instance(value, DEAD), found);
  }

  @Nullable Gaps find(Object value) {
    return isUsed ? gaps.get(new Instance(value, null)) : null;
  }
}
