package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map from ids to writes, with an array for each page. Every read of a written object looks here,
 * and in a large transaction a hash map's nodes and boxed keys would each miss the CPU's cache.
 */
final class WritesByPage {
  private static final Write[] NONE = {};

  private final PageMasks ids = new PageMasks();

  /** By a page's index in {@link #ids}, its writes in the order of their slots. */
  private final List<Write[]> pages = new ArrayList<>();

  private int size;

  PageMasks ids() {
    return ids;
  }

  int size() {
    return size;
  }

  @Nullable Write get(long id) {
    int index = size == 0 ? -1 : ids.find(Ids.page(id));
    return index < 0 || !has(index, id) ? null : pages.get(index)[placeOf(index, id)];
  }

  /** Replacing a write takes no memory, and cannot be left half done. */
  void put(Write write) {
    long id = write.id();
    int index = ids.indexOf(Ids.page(id));
    int place = placeOf(index, id);
    if (has(index, id)) {
      pages.get(index)[place] = write;
      return;
    }
    while (pages.size() <= index) {
      pages.add(NONE);
    }
    Write[] before = pages.get(index);
    Write[] after = Arrays.copyOf(before, before.length + 1);
    System.arraycopy(before, place, after, place + 1, before.length - place);
    after[place] = write;
    pages.set(index, after);
    ids.addAt(index, Ids.bit(id));
    size++;
  }

  /** A new list, in the order of the ids. */
  List<Write> inOrder() {
    long[] sorted = new long[pages.size()];
    Arrays.setAll(sorted, ids::page);
    Arrays.sort(sorted);
    List<Write> all = new ArrayList<>(size);
    for (long page : sorted) {
      Collections.addAll(all, pages.get(ids.find(page)));
    }
    return all;
  }

  private boolean has(int index, long id) {
    return (ids.mask(index) & Ids.bit(id)) != 0;
  }

  private int placeOf(int index, long id) {
    return Long.bitCount(ids.mask(index) & (Ids.bit(id) - 1));
  }
}
