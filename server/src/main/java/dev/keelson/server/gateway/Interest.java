package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which sessions track which objects. Whole pages are grouped 64 to an extent, so a page costs a
 * holder 16 bytes at worst, and a quarter of a byte in a well clustered cache. A session may also
 * track some of a page's objects, or a cache of scattered objects would be told of every change.
 *
 * <p>A session goes by its <em>seat</em>, a small number that can index an array or a set of bits.
 * A closed session's entries are swept up later, and only then is its seat given to another.
 */
final class Interest {
  private static final int SWEEP_WEIGHT = 20_000;
  private static final long[] NO_KEYS = {};

  private final long capacity;

  /** By extent, the holders of its whole pages. */
  private final Holders wholes = new Holders();

  /** By page, the holders of some of its slots. */
  private final Holders parts = new Holders();

  private final List<@Nullable Session> bySeat = new ArrayList<>();
  private final BitSet taken = new BitSet();

  // The seats that were vacated since the sweep began, and before.
  private final BitSet vacated = new BitSet();
  private final BitSet sweeping = new BitSet();

  // What the sweep goes through, extents first, and how many of those keys it has done.
  private long[] extentsToSweep = NO_KEYS;
  private long[] pagesToSweep = NO_KEYS;
  private int swept;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  /** A table of at most about this many longs. */
  Interest(long capacity) {
    this.capacity = capacity;
  }

  long bytes() {
    return weight() * Long.BYTES;
  }

  /** No object has more holders than this. */
  int seats() {
    return taken.length();
  }

  void seat(Session session) {
    session.seat = taken.nextClearBit(0);
    taken.set(session.seat);
    if (session.seat == bySeat.size()) {
      bySeat.add(session);
    } else {
      bySeat.set(session.seat, session);
    }
  }

  void vacate(Session session) {
    bySeat.set(session.seat, null);
    if (session.interestWeight > 0) {
      vacated.set(session.seat);
    } else {
      taken.clear(session.seat);
    }
  }

  /** Null if the session has closed. */
  @Nullable Session sessionAt(int seat) {
    return bySeat.get(seat);
  }

  /**
   * Tracks these slots too. Returns false if the table, or the session's share, is full. No other
   * entry is ever lost.
   */
  boolean track(Session session, long page, long slots) {
    long pages = wholes.bits(session.seat, extent(page));
    if ((pages & bit(page)) != 0) {
      return true;
    }
    long before = parts.bits(session.seat, page);
    long after = before | slots;
    if (after == Ids.ALL_SLOTS && (pages != 0 || !isFull(session))) {
      set(wholes, session, extent(page), pages, pages | bit(page));
      after = 0;
    } else if (before == 0 && isFull(session)) {
      return false;
    }
    set(parts, session, page, before, after);
    return true;
  }

  /** Makes it quicker to track or forget these pages next. */
  void expect(int count, IntToLongFunction pages) {
    long sum = 0;
    for (int i = 0; i < count && count > 1 && parts.weight() > 0; i++) {
      sum += parts.touchHolders(pages.applyAsLong(i), Ids.ALL_SLOTS);
    }
    loaded = sum;
  }

  /** Makes it quicker to collect these objects' holders next, with cache misses that overlap. */
  void expect(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      sum += wholes.touch(extent(Ids.page(id))) + parts.touch(Ids.page(id));
    }
    for (long id : ids) {
      sum += wholes.touchHolders(extent(Ids.page(id)), bit(Ids.page(id)));
    }
    loaded = sum;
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
    if (!Ids.isValidPage(page)) {
      return;
    }
    long pages = wholes.bits(session.seat, extent(page));
    if ((pages & bit(page)) == 0) {
      long before = parts.bits(session.seat, page);
      set(parts, session, page, before, before & ~slots);
    } else if (slots == Ids.ALL_SLOTS || !isFull(session)) {
      set(wholes, session, extent(page), pages, pages & ~bit(page));
      set(parts, session, page, 0, ~slots);
    }
  }

  /** Fills the list with the seats that track an object. Some may have been vacated. */
  void collectHolders(long id, IntArrayList seats) {
    seats.clear();
    wholes.collect(extent(Ids.page(id)), bit(Ids.page(id)), seats);
    parts.collect(Ids.page(id), Ids.bit(id), seats);
  }

  /** The sessions that track any of these objects. It looks at each of their entries once. */
  List<Session> holdersOfAny(ObjectSet objects) {
    BitSet found = new BitSet();
    IntArrayList seats = new IntArrayList();
    long pagesOfExtent = 0;
    for (int i = 0; i < objects.pageCount(); i++) {
      long page = objects.page(i);
      parts.collect(page, objects.mask(i), seats);
      pagesOfExtent |= bit(page);
      if (i + 1 == objects.pageCount() || extent(objects.page(i + 1)) != extent(page)) {
        wholes.collect(extent(page), pagesOfExtent, seats);
        pagesOfExtent = 0;
      }
      seats.intStream().forEach(found::set);
      seats.clear();
    }
    return found.stream().mapToObj(bySeat::get).filter(Objects::nonNull).toList();
  }

  /** Does a bounded part of a pass that frees closed sessions' entries, and then their seats. */
  void sweep() {
    if (sweeping.isEmpty()) {
      if (vacated.isEmpty()) {
        return;
      }
      sweeping.or(vacated);
      vacated.clear();
      extentsToSweep = wholes.keys();
      pagesToSweep = parts.keys();
      swept = 0;
    }
    int keys = extentsToSweep.length + pagesToSweep.length;
    for (int work = 0; swept < keys && work < SWEEP_WEIGHT; swept++) {
      work +=
          swept < extentsToSweep.length
              ? wholes.sweep(extentsToSweep[swept], sweeping::get)
              : parts.sweep(pagesToSweep[swept - extentsToSweep.length], sweeping::get);
    }
    if (swept == keys) {
      taken.andNot(sweeping);
      sweeping.clear();
      extentsToSweep = NO_KEYS;
      pagesToSweep = NO_KEYS;
    }
  }

  private long weight() {
    return wholes.weight() + parts.weight();
  }

  private boolean isFull(Session session) {
    return weight() >= capacity || session.interestWeight >= capacity / 16;
  }

  private static void set(Holders table, Session session, long key, long before, long after) {
    if (after != before) {
      table.set(session.seat, key, after);
      session.interestWeight +=
          Holders.HOLDER_WEIGHT * ((after == 0 ? 0 : 1) - (before == 0 ? 0 : 1));
    }
  }

  private static long extent(long page) {
    return page / Long.SIZE;
  }

  private static long bit(long page) {
    return 1L << (page % Long.SIZE);
  }
}
