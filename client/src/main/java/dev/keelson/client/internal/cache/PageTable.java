package dev.keelson.client.internal.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pages by id, with one writer at a time and readers that take no lock. A reader that races with
 * the writer may miss a page that is there, and must then look again under the lock.
 */
final class PageTable {
  private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(Page[].class);

  private volatile @Nullable Page[] cells = new Page[64];
  private int size;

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

  int size() {
    return size;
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
}
