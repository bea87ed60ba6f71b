package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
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
 *
 * <p>The table is cut into segments by hash. Each grows and is swept by itself, so that neither
 * holds up the gateway.
 *
 * <p>In a large cluster most commits change nothing that a gateway's sessions hold. A filter says
 * so without a look at the table. It may err only towards "held" (I5). Forgotten pages leave it
 * when it is rebuilt, which is due once it has grown by half.
 */
public final class Interest {
  private static final int SWEEP_WEIGHT = 20_000;

  /** What a segment weighs when the table is full, in longs. */
  private static final int SEGMENT_WEIGHT = 1 << 17;

  private static final int MAX_SEGMENTS = 1 << 12;

  /** A filter with no more pages is not worth rebuilding. */
  private static final int FEW_PAGES = 16;

  /** The extents and pages that hash alike. */
  private static final class Segment {
    /** By extent, the holders of its whole pages. */
    final Holders wholes = new Holders();

    // By page, the holders of some of its slots. A seat's slots of one page are in only one of
    // them.
    final LoneHolders lone = new LoneHolders();
    final Holders parts = new Holders();

    long weight() {
      return wholes.weight() + lone.weight() + parts.weight();
    }
  }

  private final long capacity;
  private final Segment[] segments;

  /** The weight of all segments. */
  private long weight;

  private final List<@Nullable Session> bySeat = new ArrayList<>();
  private final BitSet taken = new BitSet();

  // The seats that were vacated since the sweep began, and before.
  private final BitSet vacated = new BitSet();
  private final BitSet sweeping = new BitSet();

  /** How many segments the sweep has done. */
  private int swept;

  private PageFilter held = new PageFilter(0);
  private int rebuildAtPages = FEW_PAGES;

  /** The next filter, which has the first {@link #filtered} segments and all that is new. */
  private @Nullable PageFilter nextHeld;

  private int filtered;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  /** A table of at most about this many longs. */
  Interest(long capacity) {
    this.capacity = capacity;
    segments =
        new Segment[Integer.highestOneBit(Math.clamp(capacity / SEGMENT_WEIGHT, 1, MAX_SEGMENTS))];
    Arrays.setAll(segments, _ -> new Segment());
  }

  public long bytes() {
    return weight * Long.BYTES;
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
  public boolean track(Session session, long page, long slots) {
    long pages = wholePages(session, extent(page));
    if ((pages & bit(page)) != 0) {
      return true;
    }
    long before = slots(session, page);
    long after = before | slots;
    if (after == Ids.ALL_SLOTS && (pages != 0 || !isFull(session))) {
      setWholePages(session, extent(page), pages, pages | bit(page));
      after = 0;
    } else if (before == 0 && isFull(session)) {
      return false;
    }
    setSlots(session, page, before, after);
    return true;
  }

  /** Makes it quicker to track or forget these pages next. */
  public void expect(int count, IntToLongFunction pages) {
    long sum = 0;
    for (int i = 0; i < count && count > 1; i++) {
      long page = pages.applyAsLong(i);
      Segment segment = segmentOf(page);
      sum += segment.lone.touch(page) + segment.parts.touchHolders(page, Ids.ALL_SLOTS);
    }
    loaded = sum;
  }

  /** False only if no session tracks any of these objects. */
  boolean mayHoldAny(long[] ids) {
    boolean any = false;
    for (long id : ids) {
      any |= held.mayHave(Ids.page(id));
    }
    return any;
  }

  /** Makes it quicker to collect these objects' holders next, with cache misses that overlap. */
  void expect(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      long page = Ids.page(id);
      if (held.mayHaveWhole(page)) {
        sum += wholes(extent(page)).touch(extent(page));
      }
      if (held.mayHavePart(page)) {
        Segment segment = segmentOf(page);
        sum += segment.lone.touch(page) + segment.parts.touch(page);
      }
    }
    loaded = sum;
  }

  /** The slots of a page that the session tracks. */
  long trackedSlots(Session session, long page) {
    return (wholePages(session, extent(page)) & bit(page)) != 0
        ? Ids.ALL_SLOTS
        : slots(session, page);
  }

  public void forget(Session session, Request.Forget request) {
    session.hasForgotten = true;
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
    long pages = wholePages(session, extent(page));
    if ((pages & bit(page)) == 0) {
      long before = slots(session, page);
      setSlots(session, page, before, before & ~slots);
    } else if (slots == Ids.ALL_SLOTS || !isFull(session)) {
      setWholePages(session, extent(page), pages, pages & ~bit(page));
      setSlots(session, page, 0, ~slots);
    }
  }

  /** Fills the list with the seats that track an object. Some may have been vacated. */
  void collectHolders(long id, IntArrayList seats) {
    seats.clear();
    long page = Ids.page(id);
    if (held.mayHaveWhole(page)) {
      wholes(extent(page)).collect(extent(page), bit(page), seats);
    }
    if (held.mayHavePart(page)) {
      collectPartHolders(page, Ids.bit(id), seats);
    }
  }

  /** The sessions that track any of these objects. It looks at each of their entries once. */
  List<Session> holdersOfAny(ObjectSet objects) {
    BitSet found = new BitSet();
    IntArrayList seats = new IntArrayList();
    long pagesOfExtent = 0;
    for (int i = 0; i < objects.pageCount(); i++) {
      long page = objects.page(i);
      collectPartHolders(page, objects.mask(i), seats);
      pagesOfExtent |= bit(page);
      if (i + 1 == objects.pageCount() || extent(objects.page(i + 1)) != extent(page)) {
        wholes(extent(page)).collect(extent(page), pagesOfExtent, seats);
        pagesOfExtent = 0;
      }
      seats.intStream().forEach(found::set);
      seats.clear();
    }
    return found.stream().mapToObj(bySeat::get).filter(Objects::nonNull).toList();
  }

  /** Does a bounded part of the upkeep. */
  void sweep() {
    sweepSeats();
    rebuildFilter();
  }

  private void rebuildFilter() {
    if (nextHeld == null && held.size() > rebuildAtPages) {
      nextHeld = new PageFilter(held.size());
      filtered = 0;
    }
    if (nextHeld instanceof PageFilter next) {
      for (long work = 0; filtered < segments.length && work < SWEEP_WEIGHT; filtered++) {
        Segment segment = segments[filtered];
        segment.wholes.forEach(next::addWholes);
        segment.lone.forEachPage(next::addPart);
        segment.parts.forEach((page, _) -> next.addPart(page));
        work += segment.weight();
      }
      if (filtered == segments.length) {
        held = next;
        nextHeld = null;
        rebuildAtPages = Math.max(FEW_PAGES, held.size() + held.size() / 2);
      }
    }
  }

  /** Frees closed sessions' entries, and after a whole pass their seats. */
  private void sweepSeats() {
    if (sweeping.isEmpty()) {
      if (vacated.isEmpty()) {
        return;
      }
      sweeping.or(vacated);
      vacated.clear();
      swept = 0;
    }
    for (long work = 0; swept < segments.length && work < SWEEP_WEIGHT; swept++) {
      Segment segment = segments[swept];
      long before = segment.weight();
      segment.wholes.sweep(sweeping::get);
      segment.lone.sweep(sweeping::get);
      segment.parts.sweep(sweeping::get);
      weight += segment.weight() - before;
      work += before;
    }
    if (swept == segments.length) {
      taken.andNot(sweeping);
      sweeping.clear();
    }
  }

  private boolean isFull(Session session) {
    return weight >= capacity || session.interestWeight >= capacity / 16;
  }

  private long wholePages(Session session, long extent) {
    return wholes(extent).bits(session.seat, extent);
  }

  private long slots(Session session, long page) {
    Segment segment = segmentOf(page);
    return segment.lone.slots(session.seat, page) | segment.parts.bits(session.seat, page);
  }

  private void collectPartHolders(long page, long slots, IntArrayList seats) {
    Segment segment = segmentOf(page);
    segment.lone.collect(page, slots, seats);
    segment.parts.collect(page, slots, seats);
  }

  private void setWholePages(Session session, long extent, long before, long after) {
    Holders wholes = wholes(extent);
    weight -= wholes.weight();
    wholes.set(session.seat, extent, after);
    held.addWholes(extent, after);
    if (nextHeld != null) {
      nextHeld.addWholes(extent, after);
    }
    weight += wholes.weight();
    charge(session, before, after);
  }

  private void setSlots(Session session, long page, long before, long after) {
    if (after != before) {
      Segment segment = segmentOf(page);
      weight -= segment.weight();
      boolean isLone = segment.lone.trySet(session.seat, page, after);
      segment.parts.set(session.seat, page, isLone ? 0 : after);
      if (after != 0) {
        held.addPart(page);
        if (nextHeld != null) {
          nextHeld.addPart(page);
        }
      }
      weight += segment.weight();
      charge(session, before, after);
    }
  }

  private static void charge(Session session, long before, long after) {
    session.interestWeight +=
        Holders.HOLDER_WEIGHT * ((after == 0 ? 0 : 1) - (before == 0 ? 0 : 1));
  }

  private Holders wholes(long extent) {
    return segmentOf(extent).wholes;
  }

  /** By another hash than the segments' own, or their keys would crowd together. */
  private Segment segmentOf(long key) {
    return segments[(int) HashCommon.murmurHash3(key) & (segments.length - 1)];
  }

  private static long extent(long page) {
    return page / Long.SIZE;
  }

  private static long bit(long page) {
    return 1L << (page % Long.SIZE);
  }
}
