package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pages by id, with one writer at a time and readers that take no lock. A reader that races with
 * the writer may miss a page that is there, and must then look again under the lock.
 */
final class PageTable {
  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(Page[].class);

  private static final int MIN_LOADED_PAGES = 4;
  private static final int MIN_CELLS = 64;

  private volatile @Nullable Page[] cells = new Page[MIN_CELLS];
  private int size;
  private int turn;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  /** A page's first cell. The product's top bits keep consecutive pages from colliding. */
  static int home(long page, int mask) {
    return (int) ((page * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask)) & mask;
  }

  @Nullable Page get(long id) {
    @Nullable Page[] table = cells;
    int mask = table.length - 1;
    for (int i = home(id, mask); ; i = (i + 1) & mask) {
      Page page = (Page) CELL.getAcquire(table, i);
      if (page == null || page.id == id) {
        return page;
      }
    }
  }

  /**
   * Brings pages into the processor's cache. Each pass follows one pointer for all of them, so its
   * misses overlap, where taking the pages one by one would take the misses in turn.
   */
  void load(int count, IntToLongFunction ids, boolean withValues) {
    if (count < MIN_LOADED_PAGES) {
      return;
    }
    @Nullable Page[] table = cells;
    @Nullable Page[] found = new Page[count];
    long sum = 0;
    for (int i = 0; i < count; i++) {
      found[i] = table[home(ids.applyAsLong(i), table.length - 1)];
    }
    for (Page page : found) {
      sum += page == null ? 0 : page.id + page.lastUsed;
    }
    for (int i = 0; i < count; i++) {
      found[i] = get(ids.applyAsLong(i));
    }
    for (Page page : found) {
      sum += page == null ? 0 : page.known();
    }
    for (int i = 0; withValues && i < count; i++) {
      sum +=
          found[i] instanceof Page page && page.known() != Ids.ALL_SLOTS
              ? page.packed().readAhead()
              : 0;
    }
    loaded = sum;
  }

  /** Adds a page that is not there. */
  void add(Page page) {
    if (++size * 2 > cells.length) {
      @Nullable Page[] larger = new Page[cells.length * 2];
      all().forEach(old -> insert(larger, old));
      cells = larger;
    }
    insert(cells, page);
  }

  /** Removes a page that is there, and closes the gap in its run of cells. */
  void remove(Page page) {
    @Nullable Page[] table = cells;
    int mask = table.length - 1;
    int gap = home(page.id, mask);
    while (table[gap] != page) {
      gap = (gap + 1) & mask;
    }
    for (int i = (gap + 1) & mask; ; i = (i + 1) & mask) {
      Page next = table[i];
      if (next == null) {
        break;
      } else if (((i - home(next.id, mask)) & mask) >= ((i - gap) & mask)) {
        CELL.setRelease(table, gap, next);
        gap = i;
      }
    }
    CELL.setRelease(table, gap, (Page) null);
    size--;
  }

  /** Builds the table anew, since a removal that was cut short leaves a page in two cells. */
  void recount() {
    List<Page> pages = all().stream().distinct().toList();
    @Nullable Page[] fresh = new Page[cells.length];
    pages.forEach(page -> insert(fresh, page));
    cells = fresh;
    size = pages.size();
  }

  void clear() {
    cells = new Page[MIN_CELLS];
    size = 0;
  }

  int size() {
    return size;
  }

  /** Returns the pages in turn, in an order that has nothing to do with their use. Needs one. */
  Page next() {
    @Nullable Page[] table = cells;
    while (true) {
      turn = (turn + 1) & (table.length - 1);
      if (table[turn] instanceof Page page) {
        return page;
      }
    }
  }

  List<Page> all() {
    List<Page> pages = new ArrayList<>(size);
    for (Page page : cells) {
      if (page != null) {
        pages.add(page);
      }
    }
    return pages;
  }

  private static void insert(@Nullable Page[] table, Page page) {
    int mask = table.length - 1;
    int i = home(page.id, mask);
    while (table[i] != null) {
      i = (i + 1) & mask;
    }
    CELL.setRelease(table, i, page);
  }

  /** All pages, the most recently used first. */
  List<Page> byRecency() {
    record Used(Page page, long at) {} // Readers go on changing the pages during the sort.
    return all().stream()
        .map(page -> new Used(page, page.lastUsed))
        .sorted(Comparator.comparingLong(Used::at).reversed())
        .map(Used::page)
        .toList();
  }
}
