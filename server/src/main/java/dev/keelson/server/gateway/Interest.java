package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which sessions track which objects. Those that track part of a page are in an {@link
 * ObjectInterest}. Whole pages are grouped 32 to an extent, which holds one long for each
 * interested session: its number and a mask of pages. That is 8 bytes a page at worst, and a
 * quarter of a byte for a well clustered cache. A closed session's entries are swept up later.
 */
final class Interest {
  private static final int EXTENT_BITS = 5;

  /** An extent's own memory, in entries. */
  private static final int EXTENT_WEIGHT = 12;

  private static final int SWEEP_ENTRIES = 20_000;

  private static final class Extent {
    final long key;
    long[] entries = new long[2];
    int size;

    /** Its index in the list of extents. */
    int place;

    Extent(long key) {
      this.key = key;
    }

    int indexOf(Session session) {
      for (int i = 0; i < size; i++) {
        if ((int) (entries[i] >>> 32) == session.number) {
          return i;
        }
      }
      return -1;
    }
  }

  private final IntFunction<@Nullable Session> sessions;
  private final long capacity;
  private final Long2ObjectOpenHashMap<Extent> byKey = new Long2ObjectOpenHashMap<>();
  private final List<Extent> extents = new ArrayList<>();
  private final ObjectInterest parts = new ObjectInterest();
  private long weight;
  private int sweepCursor;
  private long[] partsToSweep = {};
  private int partsCursor;
  private boolean needsSweep;

  Interest(long capacity, IntFunction<@Nullable Session> sessions) {
    this.capacity = capacity;
    this.sessions = sessions;
  }

  long bytes() {
    return (weight + parts.weight()) * Long.BYTES;
  }

  /**
   * Tracks these slots too. Returns false if the table, or the session's share, is full. No other
   * entry is ever lost.
   */
  boolean track(Session session, long page, long slots) {
    if (tracksWhole(session, page)) {
      return true;
    }
    long before = parts.isEmpty() ? 0 : parts.slots(session.number, page);
    long after = before | slots;
    if (after == Ids.ALL_SLOTS && trackWhole(session, page)) {
      after = 0;
    } else if (before == 0 && isFull(session)) {
      return false;
    }
    setPart(session, page, before, after);
    return true;
  }

  /** Makes it quicker to track or forget these pages next. */
  void expect(int count, IntToLongFunction pages) {
    if (count > 1 && !parts.isEmpty()) {
      parts.load(count, pages);
    }
  }

  void forget(Session session, Request.Forget request) {
    expect(request.pages().length, i -> request.pages()[i]);
    expect(request.objects().pageCount(), request.objects()::page);
    for (long page : request.pages()) {
      forget(session, page, Ids.ALL_SLOTS);
    }
    for (int i = 0; i < request.objects().pageCount(); i++) {
      forget(session, request.objects().page(i), request.objects().mask(i));
    }
  }

  /** A whole page stays tracked if there is no room to note the part that is left. */
  void forget(Session session, long page, long slots) {
    if (!tracksWhole(session, page)) {
      long before = parts.slots(session.number, page);
      setPart(session, page, before, before & ~slots);
    } else if (slots == Ids.ALL_SLOTS || !isFull(session)) {
      forgetWhole(session, page);
      setPart(session, page, 0, ~slots);
    }
  }

  /** Visits the sessions that track an object. The visitor may close them. */
  void forEachHolder(long id, Consumer<Session> visitor) {
    long page = Ids.page(id);
    Extent extent = byKey.get(page >>> EXTENT_BITS);
    if (extent != null) {
      long bit = bit(page);
      for (int i = 0; i < extent.size; i++) {
        if ((extent.entries[i] & bit) != 0) {
          visitIfOpen((int) (extent.entries[i] >>> 32), visitor);
        }
      }
    }
    if (!parts.isEmpty()) {
      parts.forEachHolder(page, Ids.bit(id), number -> visitIfOpen(number, visitor));
    }
  }

  private void visitIfOpen(int number, Consumer<Session> visitor) {
    if (sessions.apply(number) instanceof Session session) {
      visitor.accept(session);
    }
  }

  private boolean isFull(Session session) {
    return weight + parts.weight() >= capacity || session.interestWeight >= capacity / 16;
  }

  private void setPart(Session session, long page, long before, long after) {
    if (after != before) {
      parts.set(session.number, page, after);
      session.interestWeight +=
          ObjectInterest.HOLDER_WEIGHT * ((after == 0 ? 0 : 1) - (before == 0 ? 0 : 1));
    }
  }

  private boolean tracksWhole(Session session, long page) {
    if (!(byKey.get(page >>> EXTENT_BITS) instanceof Extent extent)) {
      return false;
    }
    int index = extent.indexOf(session);
    return index >= 0 && (extent.entries[index] & bit(page)) != 0;
  }

  private boolean trackWhole(Session session, long page) {
    Extent extent = byKey.get(page >>> EXTENT_BITS);
    int index = extent == null ? -1 : extent.indexOf(session);
    if (index < 0) {
      if (isFull(session)) {
        return false;
      }
      if (extent == null) {
        extent = new Extent(page >>> EXTENT_BITS);
        byKey.put(extent.key, extent);
        extent.place = extents.size();
        extents.add(extent);
        weight += EXTENT_WEIGHT;
      } else if (extent.size == extent.entries.length) {
        extent.entries = Arrays.copyOf(extent.entries, extent.size + extent.size / 4 + 2);
      }
      index = extent.size++;
      extent.entries[index] = (long) session.number << 32;
      weight++;
      session.interestWeight++;
    }
    Objects.requireNonNull(extent).entries[index] |= bit(page);
    return true;
  }

  private void forgetWhole(Session session, long page) {
    Extent extent = byKey.get(page >>> EXTENT_BITS);
    int index = extent == null ? -1 : extent.indexOf(session);
    if (index >= 0) {
      extent.entries[index] &= ~bit(page);
      if ((int) extent.entries[index] == 0) {
        remove(extent, index);
        session.interestWeight--;
        dropIfEmpty(extent);
      }
    }
  }

  void onSessionClosed(Session session) {
    needsSweep |= session.interestWeight > 0;
  }

  /** Does a bounded part of a pass that frees closed sessions' entries. */
  void sweep() {
    if (sweepCursor == 0 && partsCursor == 0 && needsSweep) {
      needsSweep = false;
      sweepCursor = extents.size();
      partsToSweep = parts.pages();
      partsCursor = partsToSweep.length;
    }
    for (int work = 0; partsCursor > 0 && work < SWEEP_ENTRIES; ) {
      work += parts.sweep(partsToSweep[--partsCursor], number -> sessions.apply(number) == null);
    }
    if (partsCursor == 0 && partsToSweep.length > 0) {
      partsToSweep = new long[0];
    }
    for (int work = 0; sweepCursor > 0 && work < SWEEP_ENTRIES; ) {
      Extent extent = extents.get(--sweepCursor);
      work += EXTENT_WEIGHT + extent.size;
      for (int i = extent.size - 1; i >= 0; i--) {
        if (sessions.apply((int) (extent.entries[i] >>> 32)) == null) {
          remove(extent, i);
        }
      }
      dropIfEmpty(extent);
    }
  }

  /** The last extent takes its place, so a sweep may see that one twice but misses none. */
  private void dropIfEmpty(Extent extent) {
    if (extent.size == 0) {
      byKey.remove(extent.key);
      Extent last = extents.getLast();
      last.place = extent.place;
      extents.set(extent.place, last);
      extents.removeLast();
      sweepCursor = Math.min(sweepCursor, extents.size());
      weight -= EXTENT_WEIGHT;
    }
  }

  private void remove(Extent extent, int index) {
    extent.entries[index] = extent.entries[--extent.size];
    weight--;
  }

  private static long bit(long page) {
    return 1L << (page & ((1 << EXTENT_BITS) - 1));
  }
}
