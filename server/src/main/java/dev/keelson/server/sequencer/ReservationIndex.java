package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which reservations want which objects, by page. Adding, moving or removing an entry takes
 * constant time, and a commit looks only at holders, so a long queue slows nothing else.
 *
 * <p>Filing a million pages would stall the leader. So a <em>wide</em> read set is kept as it came,
 * and gets an entry only on the pages where another reservation has one.
 */
final class ReservationIndex {
  private static final int WIDE_PAGES = 1 << 14;
  private static final int WIDE_PAGES_PER_ENTRY = 8;

  /** The slots of one page that a reservation reads, and those that it writes. */
  static final class Entry {
    final Reservation reservation;
    private final Page page;
    private final long shared;
    private final long exclusive;
    private Line line;
    private @Nullable Entry earlier;
    private @Nullable Entry later;

    private Entry(Reservation reservation, Page page, long shared, long exclusive) {
      this.reservation = reservation;
      this.page = page;
      this.shared = shared;
      this.exclusive = exclusive;
      this.line = page.lineFor(this);
    }

    long pageId() {
      return page.id;
    }

    long slots() {
      return shared | exclusive;
    }

    /** Those of its slots that either of the two writes. */
    long slotsWrittenWith(Entry other) {
      return exclusive | (shared & other.exclusive);
    }

    /** Whether each slot that it reads is also read by a holder that should end after this time. */
    boolean isReadBeyond(long micros) {
      if (!(page.longestReaderBeyond(micros) instanceof Entry longest)) {
        return shared == 0;
      }
      long left = shared & ~longest.shared;
      for (Entry other = page.heldReading.newest;
          other != null && left != 0;
          other = other.earlier) {
        if (other.isHeld() && other.endMicros() > micros) {
          left &= ~other.shared;
        }
      }
      return left == 0;
    }

    private boolean isHeld() {
      return reservation.state == Reservation.State.HELD;
    }

    private long endMicros() {
      return reservation.expectedEndMicros();
    }

    private boolean isReadersWrite() {
      return exclusive != 0 && reservation.isReader();
    }

    /** Whether this one writes something that the other reads or writes. */
    boolean changes(Entry other) {
      return (exclusive & (other.shared | other.exclusive)) != 0;
    }
  }

  /** A test of one of a reservation's entries against another's, which clashes with it. */
  interface ClashTest {
    boolean test(Entry own, Entry other);
  }

  /** A doubly linked list, which is searched from its newest entry. */
  private static final class Line {
    @Nullable Entry newest;

    void add(Entry entry) {
      entry.line = this;
      entry.earlier = newest;
      entry.later = null;
      if (newest != null) {
        newest.later = entry;
      }
      newest = entry;
    }

    void remove(Entry entry) {
      if (entry.earlier != null) {
        entry.earlier.later = entry.later;
      }
      if (entry.later != null) {
        entry.later.earlier = entry.earlier;
      } else {
        newest = entry.earlier;
      }
    }

    @Nullable Reservation find(Predicate<Entry> test) {
      for (Entry entry = newest; entry != null; entry = entry.earlier) {
        if (test.test(entry)) {
          return entry.reservation;
        }
      }
      return null;
    }
  }

  /** Entries that only read are kept apart, so that many readers never meet. */
  private static final class Page {
    final long id;
    final Line heldWriting = new Line();
    final Line heldReading = new Line();
    final Line waitingWriting = new Line();
    final Line waitingReading = new Line();

    /** The waiting readers that have places of their own, which others may join. */
    final Line leading = new Line();

    int entries;

    /** How many of those are a reader's writes. */
    int readersWrites;

    /**
     * No holder in {@link #heldReading} should end later than this. Without it, each of a hot
     * object's thousands of readers would look at all the others.
     */
    private long longestEndMicros = Long.MIN_VALUE;

    /** The one that set that time. It may since have ended, or had its time cut. */
    private @Nullable Entry longestReader;

    Page(long id) {
      this.id = id;
    }

    void add(Entry entry) {
      lineFor(entry).add(entry);
      noteLength(entry);
    }

    /** The holder that only reads here and should end last, if that is after this time. */
    @Nullable Entry longestReaderBeyond(long micros) {
      if (longestEndMicros > micros
          && longestReader != null
          && !(longestReader.isHeld() && longestReader.endMicros() == longestEndMicros)) {
        longestEndMicros = Long.MIN_VALUE;
        for (Entry entry = heldReading.newest; entry != null; entry = entry.earlier) {
          noteLength(entry);
        }
      }
      return longestEndMicros > micros ? longestReader : null;
    }

    private void noteLength(Entry entry) {
      if (entry.exclusive == 0 && entry.isHeld() && entry.endMicros() >= longestEndMicros) {
        longestReader = entry;
        longestEndMicros = entry.endMicros();
      }
    }

    Line lineFor(Entry entry) {
      if (entry.reservation.holds()) {
        return entry.exclusive != 0 ? heldWriting : heldReading;
      }
      return entry.exclusive != 0
          ? waitingWriting
          : entry.reservation.leads ? leading : waitingReading;
    }
  }

  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();
  private final Map<Reservation, ObjectSet> wideReads = new LinkedHashMap<>();
  private int size;

  /** The memory that it takes, counted in entries. */
  int size() {
    return size;
  }

  /** What these reads add to the size. Only a few dozen wide ones fit, since each is searched. */
  static int sizeOf(ObjectSet shared) {
    int count = shared.pageCount();
    return count <= WIDE_PAGES ? count : Math.max(WIDE_PAGES, count / WIDE_PAGES_PER_ENTRY);
  }

  void add(Reservation reservation, ObjectSet shared, ObjectSet exclusive) {
    for (int i = 0; i < exclusive.pageCount(); i++) {
      long page = exclusive.page(i);
      add(reservation, page, shared.maskOf(page) & ~exclusive.mask(i), exclusive.mask(i));
    }
    if (shared.pageCount() > WIDE_PAGES) {
      for (Page page : pages.values()) {
        if (exclusive.maskOf(page.id) == 0) {
          fileReads(reservation, shared, page);
        }
      }
      wideReads.put(reservation, shared);
      size += sizeOf(shared);
      return;
    }
    for (int i = 0; i < shared.pageCount(); i++) {
      if (exclusive.maskOf(shared.page(i)) == 0) {
        add(reservation, shared.page(i), shared.mask(i), 0);
      }
    }
  }

  /** Files a reservation anew, once it has begun to hold or to lead. */
  void refile(Reservation reservation) {
    for (Entry entry : reservation.entries) {
      entry.line.remove(entry);
      entry.page.add(entry);
    }
  }

  void remove(Reservation reservation) {
    for (Entry entry : reservation.entries) {
      entry.line.remove(entry);
      entry.page.readersWrites -= entry.isReadersWrite() ? 1 : 0;
      if (--entry.page.entries == 0) {
        pages.remove(entry.page.id);
      }
    }
    size -= reservation.entries.size();
    if (wideReads.remove(reservation) instanceof ObjectSet reads) {
      size -= sizeOf(reads);
    }
  }

  /** Whether a holder of one of these objects, which ascend, passes the test. */
  boolean anyHolder(long[] ids, Predicate<Reservation> test) {
    for (int next = 0; next < ids.length; ) {
      long pageId = Ids.page(ids[next]);
      long mask = 0;
      while (next < ids.length && Ids.page(ids[next]) == pageId) {
        mask |= Ids.bit(ids[next++]);
      }
      if (anyWideHolder(pageId, mask, test)) {
        return true;
      } else if (pages.get(pageId) instanceof Page page) {
        long slots = mask;
        Predicate<Entry> matches =
            entry ->
                ((entry.shared | entry.exclusive) & slots) != 0 && test.test(entry.reservation);
        if (page.heldWriting.find(matches) != null || page.heldReading.find(matches) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Another that clashes with this one and passes the test, or null. The newest that waits is tried
   * first, since it is likely to end last.
   */
  @Nullable Reservation findClash(Reservation reservation, ClashTest test) {
    for (Entry own : reservation.entries) {
      Predicate<Entry> matches =
          other ->
              (own.changes(other) || other.changes(own))
                  && !other.reservation.equals(reservation)
                  && test.test(own, other);
      Page page = own.page;
      Reservation found = page.waitingWriting.find(matches);
      found = found != null ? found : page.heldWriting.find(matches);
      if (own.exclusive != 0) {
        found = found != null ? found : page.leading.find(matches);
        found = found != null ? found : page.waitingReading.find(matches);
        found = found != null ? found : page.heldReading.find(matches);
      }
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Whether another reader may clash with this one. It looks at no queue of writers. */
  boolean mayClashWithReader(Reservation reader) {
    for (Entry own : reader.entries) {
      if (own.exclusive == 0 ? own.page.readersWrites > 0 : own.page.entries > 1) {
        return true;
      }
    }
    return false;
  }

  /** A leader that reads an object which this one reads, and passes the test; or null. */
  @Nullable Reservation findLeader(Reservation reader, Predicate<Reservation> test) {
    return findFellow(reader, page -> page.leading, test);
  }

  /** The last reader to be granted an object which this one reads, if any holds one. */
  @Nullable Reservation newestHoldingFellow(Reservation reader) {
    return findFellow(reader, page -> page.heldReading, Reservation::isReader);
  }

  private static @Nullable Reservation findFellow(
      Reservation reader, Function<Page, Line> line, Predicate<Reservation> test) {
    for (Entry own : reader.entries) {
      if (line.apply(own.page)
              .find(other -> (own.shared & other.shared) != 0 && test.test(other.reservation))
          instanceof Reservation fellow) {
        return fellow;
      }
    }
    return null;
  }

  /** Looks only where the wide read sets have no entries. */
  private boolean anyWideHolder(long pageId, long mask, Predicate<Reservation> test) {
    return !wideReads.isEmpty()
        && !pages.containsKey(pageId)
        && wideReads.entrySet().stream()
            .anyMatch(
                wide ->
                    wide.getKey().holds()
                        && (wide.getValue().maskOf(pageId) & mask) != 0
                        && test.test(wide.getKey()));
  }

  private void add(Reservation reservation, long pageId, long shared, long exclusive) {
    Page page = pages.get(pageId);
    if (page == null) {
      page = new Page(pageId);
      pages.put(pageId, page);
      for (Map.Entry<Reservation, ObjectSet> wide : wideReads.entrySet()) {
        fileReads(wide.getKey(), wide.getValue(), page);
      }
    }
    file(new Entry(reservation, page, shared, exclusive));
  }

  private void fileReads(Reservation reservation, ObjectSet reads, Page page) {
    long mask = reads.maskOf(page.id);
    if (mask != 0) {
      file(new Entry(reservation, page, mask, 0));
    }
  }

  private void file(Entry entry) {
    entry.page.add(entry);
    entry.page.entries++;
    entry.page.readersWrites += entry.isReadersWrite() ? 1 : 0;
    entry.reservation.entries.add(entry);
    size++;
  }
}
