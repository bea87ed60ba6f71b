package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** A growing set of objects, as a slot mask for each page. A page keeps its index. */
public final class PageMasks {
  private static final long[] NONE = {};
  private static final int[] NO_CELLS = {0};
  private static final int FIRST_PAGES = 8;
  private static final int USUAL_PAGES = 128;
  private static final int MAX_KEPT_PAGES = 4096;

  private long[] pages = NONE;
  private long[] masks = NONE;

  /** An open-addressed table of indexes, each plus one. */
  private int[] cells = NO_CELLS;

  private int count;

  /** How many pages have an index. Some may have an empty mask. */
  public int pageCount() {
    return count;
  }

  public long page(int index) {
    return pages[index];
  }

  public long mask(int index) {
    return masks[index];
  }

  public long maskOf(long page) {
    int found = cells[cellOf(page)];
    return found == 0 ? 0 : masks[found - 1];
  }

  public boolean contains(long id) {
    return (maskOf(Ids.page(id)) & Ids.bit(id)) != 0;
  }

  /** The page's index, or -1 if it has none. */
  public int find(long page) {
    return cells[cellOf(page)] - 1;
  }

  /** The page's index, which it gets now if it has none. */
  public int indexOf(long page) {
    int cell = cellOf(page);
    if (cells[cell] != 0) {
      return cells[cell] - 1;
    } else if (count == pages.length) {
      grow();
      cell = cellOf(page);
    }
    pages[count] = page;
    cells[cell] = ++count;
    return count - 1;
  }

  public void addAt(int index, long mask) {
    masks[index] |= mask;
  }

  void setAt(int index, long mask) {
    masks[index] = mask;
  }

  public void add(long id) {
    addAt(indexOf(Ids.page(id)), Ids.bit(id));
  }

  /** Tells whether the object was in the set. */
  public boolean remove(long id) {
    int index = find(Ids.page(id));
    if (index < 0 || (masks[index] & Ids.bit(id)) == 0) {
      return false;
    }
    masks[index] &= ~Ids.bit(id);
    return true;
  }

  /** The number of objects. */
  public int size() {
    int size = 0;
    for (int i = 0; i < count; i++) {
      size += Long.bitCount(masks[i]);
    }
    return size;
  }

  public void addAll(PageMasks other) {
    for (int i = 0; i < other.count; i++) {
      addAt(indexOf(other.pages[i]), other.masks[i]);
    }
  }

  public void addAll(ObjectSet objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      addAt(indexOf(objects.page(i)), objects.mask(i));
    }
  }

  /** Empties the set. It keeps its room, unless that is very large or was hardly used. */
  public void clear() {
    if (count == 0 && pages.length <= USUAL_PAGES) {
      return;
    } else if (pages.length > Math.min(MAX_KEPT_PAGES, Math.max(USUAL_PAGES, 16 * count))) {
      pages = NONE;
      masks = NONE;
      cells = NO_CELLS;
    } else {
      Arrays.fill(masks, 0, count, 0);
      Arrays.fill(cells, 0);
    }
    count = 0;
  }

  public boolean intersects(ObjectSet objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      if ((maskOf(objects.page(i)) & objects.mask(i)) != 0) {
        return true;
      }
    }
    return false;
  }

  public ObjectSet toSet() {
    return without(new PageMasks());
  }

  public ObjectSet without(PageMasks other) {
    LongUnaryOperator left = page -> maskOf(page) & ~other.maskOf(page);
    long[] kept = new long[count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      if (left.applyAsLong(pages[i]) != 0) {
        kept[size++] = pages[i];
      }
    }
    return ObjectSet.ofPages(Arrays.copyOf(kept, size), left);
  }

  private int cellOf(long page) {
    return cellOf(page, cells);
  }

  private int cellOf(long page, int[] cells) {
    int mask = cells.length - 1;
    int cell = PageTable.home(page, mask);
    while (cells[cell] != 0 && pages[cells[cell] - 1] != page) {
      cell = (cell + 1) & mask;
    }
    return cell;
  }

  private void grow() {
    int capacity = Math.max(FIRST_PAGES, count * (count < USUAL_PAGES ? 4 : 2));
    long[] morePages = Arrays.copyOf(pages, capacity);
    long[] moreMasks = Arrays.copyOf(masks, capacity);
    int[] moreCells = new int[capacity * 2];
    for (int i = 0; i < count; i++) {
      moreCells[cellOf(pages[i], moreCells)] = i + 1;
    }
    // Nothing has changed so far, so a full heap or stack leaves the set whole.
    pages = morePages;
    masks = moreMasks;
    cells = moreCells;
  }
}
