package dev.keelson.objects;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where record instances were read from, for as long as each lives. A record has no room
 * for fields that it does not declare, so this is how they follow it.
 *
 * <p>An object that the program's types hold exactly needs no bytes: only that it was read is
 * remembered, since a write of it is a copy.
 */
final class Origins {
  /** An entry with its place in the table, and a share of the dead ones that are still there. */
  static final int ENTRY_BYTES = 128;

  private static final ClassValue<AtomicBoolean> IS_REMEMBERED =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          return new AtomicBoolean();
        }
      };

  private static final Map<Entry, Entry> ENTRIES = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> DEAD = new ReferenceQueue<>();

  /** An {@link Origin} whose bytes may have to be fetched. */
  private record Place(Source source, int offset, boolean isOneOfSeveral) {}

  /** It equals another of the very same instance. */
  private static final class Entry extends WeakReference<Object> {
    /** Null for an object that is held exactly. */
    final @Nullable Place place;

    /** Of a set or map: its items or keys as they were stored, unless there were several orders. */
    volatile Object @Nullable [] order;

    private final int hash;

    Entry(Object record, @Nullable Place place, @Nullable ReferenceQueue<Object> queue) {
      super(record, queue);
      this.place = place;
      hash = System.identityHashCode(record);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof Entry entry && get() instanceof Object own && entry.refersTo(own));
    }
  }

  private Origins() {}

  /** Whether any instance of a class has ever been remembered. */
  static AtomicBoolean isRemembered(Class<?> type) {
    return IS_REMEMBERED.get(type);
  }

  /**
   * Remembers an object's records that hold something unknown, and the others of their types, which
   * must be told from them. Returns the heap that this takes, apart from the source.
   *
   * @param traces the object's own record comes last
   */
  static long remember(Source source, List<Decoding.Trace> traces) {
    List<RecordBinding> types = new ArrayList<>();
    for (int i = 0; i < traces.size(); i++) {
      Decoding.Trace trace = traces.get(i);
      if ((trace.holdsUnknown() || i + 1 == traces.size()) && !types.contains(trace.binding())) {
        types.add(trace.binding());
        trace.binding().noteRemembered();
      }
    }
    long heap = 0;
    for (int i = 0; i < traces.size(); i++) {
      Decoding.Trace trace = traces.get(i);
      if (types.contains(trace.binding())) {
        int offset = i + 1 < traces.size() ? trace.offset() : 0;
        add(trace.record(), new Place(source, offset, trace.isOneOfSeveral()));
        heap += ENTRY_BYTES;
      }
    }
    return heap;
  }

  /** Remembers an object that the program's types hold exactly. */
  static void rememberExact(Object record) {
    add(record, null);
  }

  /** Remembers the stored order of a set or map of {@link ChanceOrder}. */
  static void rememberOrder(Object copy, Object[] order) {
    forgetTheDead();
    Entry entry = new Entry(copy, null, DEAD);
    entry.order = order;
    // A constructor may give one instance to many records.
    if (ENTRIES.putIfAbsent(entry, entry) instanceof Entry shared
        && !Arrays.equals(shared.order, order)) {
      shared.order = null;
    }
  }

  static Object @Nullable [] orderOf(Object copy) {
    return entryOf(copy) instanceof Entry entry ? entry.order : null;
  }

  /** Where this very instance was read from, if that holds more than the instance does. */
  static @Nullable Origin of(RecordBinding binding, Object record, Source.Finder finder) {
    return binding.isRemembered()
            && entryOf(record) instanceof Entry entry
            && entry.place instanceof Place place
        ? new Origin(place.source.bytes(binding, finder), place.offset, place.isOneOfSeveral)
        : null;
  }

  /** Whether this very instance is the value of an object that was read. */
  static boolean wasRead(Object record) {
    return entryOf(record) != null;
  }

  private static @Nullable Entry entryOf(Object record) {
    return ENTRIES.get(new Entry(record, null, null));
  }

  private static void add(Object record, @Nullable Place place) {
    forgetTheDead();
    Entry entry = new Entry(record, place, DEAD);
    ENTRIES.put(entry, entry);
    if (place != null) {
      place.source.addInstance();
    }
  }

  private static void forgetTheDead() {
    while (DEAD.poll() instanceof Entry dead) {
      ENTRIES.remove(dead);
      if (dead.place != null) {
        dead.place.source.dropInstance();
      }
    }
  }
}
