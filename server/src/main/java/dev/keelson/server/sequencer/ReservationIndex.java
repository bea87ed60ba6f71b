package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Which reservations want which objects, by page. */
final class ReservationIndex {
  /**
   * How many of a page's readers another reader is compared with. The earliest come first, and they
   * are the holders. Comparing with all would make a backlog's cost grow with its square.
   */
  private static final int MAX_FELLOWS_SEEN = 64;

  /** The slots of one page that a reservation reads, and those that it writes. */
  record Entry(Reservation reservation, Page page, long shared, long exclusive) {
    boolean clashesWith(Entry other) {
      return (exclusive & (other.shared | other.exclusive)) != 0 || (shared & other.exclusive) != 0;
    }
  }

  /** A page's entries in order of arrival, kept apart so that many readers never meet. */
  static final class Page {
    private final long id;
    private final ArrayDeque<Entry> writing = new ArrayDeque<>(1);
    private final ArrayDeque<Entry> reading = new ArrayDeque<>(1);

    /** The entries of the waiting readers that have places of their own, which others may join. */
    private final ArrayDeque<Entry> leading = new ArrayDeque<>(0);

    private Page(long id) {
      this.id = id;
    }

    private ArrayDeque<Entry> listFor(Entry entry) {
      return entry.exclusive != 0 ? writing : reading;
    }
  }

  private final Long2ObjectOpenHashMap<Page> pages = new Long2ObjectOpenHashMap<>();
  private int size;

  int size() {
    return size;
  }

  void add(Reservation reservation, ObjectSet shared, ObjectSet exclusive) {
    for (int i = 0; i < exclusive.pageCount(); i++) {
      long page = exclusive.page(i);
      add(reservation, page, shared.maskOf(page) & ~exclusive.mask(i), exclusive.mask(i));
    }
    for (int i = 0; i < shared.pageCount(); i++) {
      if (exclusive.maskOf(shared.page(i)) == 0) {
        add(reservation, shared.page(i), shared.mask(i), 0);
      }
    }
  }

  void remove(Reservation reservation) {
    removeLeader(reservation);
    for (Entry entry : reservation.entries) {
      Page page = entry.page;
      page.listFor(entry).remove(entry);
      if (page.writing.isEmpty() && page.reading.isEmpty()) {
        pages.remove(page.id);
      }
    }
    size -= reservation.entries.size();
  }

  void addLeader(Reservation reader) {
    reader.entries.forEach(entry -> entry.page.leading.add(entry));
  }

  void removeLeader(Reservation reader) {
    reader.entries.forEach(entry -> entry.page.leading.remove(entry));
  }

  /** Whether one of the reservations that want this object passes the test. */
  boolean anyOn(long id, Predicate<Reservation> test) {
    return pages.get(Ids.page(id)) instanceof Page page
        && (anyOn(page.writing, Ids.bit(id), test) || anyOn(page.reading, Ids.bit(id), test));
  }

  /** Whether each object that this one reads is also read by another that passes the test. */
  boolean isCovered(Reservation reader, Predicate<Reservation> test) {
    for (Entry entry : reader.entries) {
      long left = entry.shared;
      Iterator<Entry> others = entry.page.reading.iterator();
      for (int seen = 0; seen < MAX_FELLOWS_SEEN && left != 0 && others.hasNext(); seen++) {
        Entry other = others.next();
        if ((left & other.shared) != 0 && test.test(other.reservation)) {
          left &= ~other.shared;
        }
      }
      if (left != 0) {
        return false;
      }
    }
    return true;
  }

  /** Visits the others that clash with this one, once for each page. */
  void forEachClash(Reservation reservation, Consumer<Reservation> visitor) {
    for (Entry entry : reservation.entries) {
      Consumer<Entry> ifClashing =
          other -> {
            if (entry.clashesWith(other) && !other.reservation.equals(reservation)) {
              visitor.accept(other.reservation);
            }
          };
      entry.page.writing.forEach(ifClashing);
      if (entry.exclusive != 0) {
        entry.page.reading.forEach(ifClashing);
      }
    }
  }

  /** Visits those that read an object which this one reads, and write nothing on its page. */
  void forEachFellow(Reservation reader, Consumer<Reservation> visitor) {
    reader.entries.forEach(entry -> forEachSharing(entry, entry.page.reading, visitor));
  }

  /** Visits the leaders that read an object which this one reads. */
  void forEachLeader(Reservation reader, Consumer<Reservation> visitor) {
    reader.entries.forEach(entry -> forEachSharing(entry, entry.page.leading, visitor));
  }

  private static void forEachSharing(
      Entry entry, ArrayDeque<Entry> others, Consumer<Reservation> visitor) {
    Iterator<Entry> each = others.iterator();
    for (int seen = 0; seen < MAX_FELLOWS_SEEN && each.hasNext(); seen++) {
      Entry other = each.next();
      if ((entry.shared & other.shared) != 0) {
        visitor.accept(other.reservation);
      }
    }
  }

  private static boolean anyOn(ArrayDeque<Entry> entries, long slot, Predicate<Reservation> test) {
    for (Entry entry : entries) {
      if (((entry.shared | entry.exclusive) & slot) != 0 && test.test(entry.reservation)) {
        return true;
      }
    }
    return false;
  }

  private void add(Reservation reservation, long pageId, long shared, long exclusive) {
    Page page = Objects.requireNonNull(pages.computeIfAbsent(pageId, _ -> new Page(pageId)));
    Entry entry = new Entry(reservation, page, shared, exclusive);
    page.listFor(entry).add(entry);
    reservation.entries.add(entry);
    size++;
  }
}
