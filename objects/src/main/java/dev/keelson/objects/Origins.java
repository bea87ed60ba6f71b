package dev.keelson.objects;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where record instances were read from, for as long as each lives. A record has no room
 * for fields that it does not declare, so this is how they follow it.
 *
 * <p>An object that the program's types hold exactly needs no bytes: only that it was read is
 * remembered, since a write of it is a copy. A program never writes most of what it reads. So a
 * read only appends to a log, and the entries that are still alive go into a hash table when a
 * write asks for one. Each read also sweeps a little of the log, which costs the collector far less
 * than a reference queue and a table of them all.
 */
final class Origins {
  /** An entry with its places in the log and the table, and a dead one that is yet to be swept. */
  static final int ENTRY_BYTES = 128;

  private static final int CHUNK_ENTRIES = 64;

  /** A chunk is swept for this many bytes that are remembered, so dead ones stay a small share. */
  private static final int SWEEP_BYTES = CHUNK_ENTRIES * ENTRY_BYTES / 2;

  private static final ClassValue<AtomicBoolean> IS_REMEMBERED =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          return new AtomicBoolean();
        }
      };

  private static final Origins ALL = new Origins();

  private static final class Entry extends WeakReference<Object> {
    /** Null for an object that is held exactly. */
    final @Nullable Origin origin;

    // Once it is in the table.
    int hash;
    @Nullable Entry next;

    Entry(Object record, @Nullable Origin origin) {
      super(record);
      this.origin = origin;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();

  // Each entry is in one chunk. Those that have a hash, as all live ones in `indexed` do, are
  // in the table too.
  private final ArrayDeque<@Nullable Entry[]> fresh = new ArrayDeque<>();
  private final ArrayDeque<@Nullable Entry[]> indexed = new ArrayDeque<>();
  private @Nullable Entry[] filling = new Entry[CHUNK_ENTRIES];
  private int filled;
  private long unsweptBytes;

  private @Nullable Entry[] table = new Entry[CHUNK_ENTRIES];
  private int tableSize;

  private Origins() {}

  /** Whether any instance of a class has ever been remembered. */
  static AtomicBoolean isRemembered(Class<?> type) {
    return IS_REMEMBERED.get(type);
  }

  /**
   * Remembers an object's records that hold something unknown, and the others of their types, which
   * must be told from them. Returns the heap that this takes.
   *
   * @param traces the object's own record comes last
   */
  static long remember(byte[] bytes, List<Decoding.Trace> traces) {
    List<RecordBinding> types = new ArrayList<>();
    for (int i = 0; i < traces.size(); i++) {
      Decoding.Trace trace = traces.get(i);
      if ((trace.holdsUnknown() || i + 1 == traces.size()) && !types.contains(trace.binding())) {
        types.add(trace.binding());
        trace.binding().noteRemembered();
      }
    }
    long heap = bytes.length;
    ALL.lock.lock();
    try {
      for (int i = 0; i < traces.size(); i++) {
        Decoding.Trace trace = traces.get(i);
        if (types.contains(trace.binding())) {
          int offset = i + 1 < traces.size() ? trace.offset() : 0;
          ALL.append(new Entry(trace.record(), new Origin(bytes, offset, trace.isOneOfSeveral())));
          heap += ENTRY_BYTES;
        }
      }
      ALL.sweep(heap);
    } finally {
      ALL.lock.unlock();
    }
    return heap;
  }

  /** Remembers an object that the program's types hold exactly. */
  static void rememberExact(Object record) {
    Entry entry = new Entry(record, null);
    ALL.lock.lock();
    try {
      ALL.append(entry);
      ALL.sweep(ENTRY_BYTES);
    } finally {
      ALL.lock.unlock();
    }
  }

  /** Where this very instance was read from, if that holds more than the instance does. */
  static @Nullable Origin of(RecordBinding binding, Object record) {
    return binding.isRemembered() && entryOf(record) instanceof Entry entry ? entry.origin : null;
  }

  /** Whether this very instance is the value of an object that was read. */
  static boolean wasRead(Object record) {
    return entryOf(record) != null;
  }

  private static @Nullable Entry entryOf(Object record) {
    ALL.lock.lock();
    try {
      return ALL.find(record);
    } finally {
      ALL.lock.unlock();
    }
  }

  private void append(Entry entry) {
    filling[filled++] = entry;
    if (filled == CHUNK_ENTRIES) {
      fresh.add(filling);
      filling = new Entry[CHUNK_ENTRIES];
      filled = 0;
    }
  }

  private void sweep(long addedBytes) {
    unsweptBytes += addedBytes;
    long chunks = unsweptBytes / SWEEP_BYTES;
    unsweptBytes %= SWEEP_BYTES;
    sweep(fresh, chunks);
    sweep(indexed, chunks);
    if (chunks > 1) {
      sweep(filling);
    }
  }

  private void sweep(ArrayDeque<@Nullable Entry[]> chunks, long count) {
    for (long left = Math.min(count, chunks.size()); left > 0; left--) {
      @Nullable Entry[] chunk = chunks.remove();
      if (sweep(chunk)) {
        chunks.add(chunk);
      }
    }
  }

  /** Drops the entries whose records have gone, and says whether any are left. */
  private boolean sweep(@Nullable Entry[] chunk) {
    boolean anyLeft = false;
    for (int i = 0; i < chunk.length; i++) {
      Entry entry = chunk[i];
      if (entry != null && entry.refersTo(null)) {
        chunk[i] = null;
        if (entry.hash != 0) {
          unlink(entry);
        }
      } else {
        anyLeft |= entry != null;
      }
    }
    return anyLeft;
  }

  private @Nullable Entry find(Object record) {
    while (fresh.poll() instanceof Entry[] chunk) {
      index(chunk);
      indexed.add(chunk);
    }
    index(filling);
    int hash = hashOf(record);
    for (Entry entry = table[cellOf(hash)]; entry != null; entry = entry.next) {
      if (entry.hash == hash && entry.refersTo(record)) {
        return entry;
      }
    }
    return null;
  }

  /** Those of a chunk that are in the table already come first. */
  @SuppressWarnings("ReferenceEquality")
  private void index(@Nullable Entry[] chunk) {
    for (int i = (chunk == filling ? filled : chunk.length) - 1; i >= 0; i--) {
      Entry entry = chunk[i];
      if (entry != null && entry.hash != 0) {
        return;
      } else if (entry != null && entry.get() instanceof Object record) {
        entry.hash = hashOf(record);
        link(entry);
        if (++tableSize > table.length) {
          resize(2 * table.length);
        }
      }
    }
  }

  /** It is never 0. */
  private static int hashOf(Object record) {
    return System.identityHashCode(record) | Integer.MIN_VALUE;
  }

  private int cellOf(int hash) {
    return hash & (table.length - 1);
  }

  private void link(Entry entry) {
    entry.next = table[cellOf(entry.hash)];
    table[cellOf(entry.hash)] = entry;
  }

  @SuppressWarnings("ReferenceEquality")
  private void unlink(Entry gone) {
    int cell = cellOf(gone.hash);
    if (table[cell] == gone) {
      table[cell] = gone.next;
    }
    for (Entry entry = table[cell]; entry != null; entry = entry.next) {
      if (entry.next == gone) {
        entry.next = gone.next;
      }
    }
    tableSize--;
  }

  private void resize(int cells) {
    @Nullable Entry[] old = table;
    table = new Entry[cells];
    for (Entry entry : old) {
      while (entry != null) {
        Entry next = entry.next;
        link(entry);
        entry = next;
      }
    }
  }
}
