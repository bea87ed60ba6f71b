package dev.keelson.server.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.BitSet;
import java.util.function.LongPredicate;

/** An ordered set of page ids: a bitmap for each group of neighbouring pages that has any. */
final class PageSet {
  private static final int GROUP_PAGES = 4096;
  private static final int GROUP_BYTES = GROUP_PAGES / Byte.SIZE + 128;

  private final Long2ObjectOpenHashMap<BitSet> bitmaps = new Long2ObjectOpenHashMap<>();

  /** The keys of {@code bitmaps}. Most additions do not have to search this tree. */
  private final LongAVLTreeSet groups = new LongAVLTreeSet();

  long bytes() {
    return (long) GROUP_BYTES * groups.size();
  }

  void add(long page) {
    long group = page / GROUP_PAGES;
    BitSet bitmap = bitmaps.get(group);
    if (bitmap == null) {
      bitmap = new BitSet(GROUP_PAGES);
      bitmaps.put(group, bitmap);
      groups.add(group);
    }
    bitmap.set((int) (page % GROUP_PAGES));
  }

  /** Visits the pages from this one upwards, for as long as the visitor returns true. */
  void forEachFrom(long fromPage, LongPredicate visitor) {
    for (LongIterator each = groups.iterator(fromPage / GROUP_PAGES - 1); each.hasNext(); ) {
      long group = each.nextLong();
      long first = group * GROUP_PAGES;
      BitSet bitmap = bitmaps.get(group);
      int from = (int) Math.max(0, fromPage - first);
      for (int bit = bitmap.nextSetBit(from); bit >= 0; bit = bitmap.nextSetBit(bit + 1)) {
        if (!visitor.test(first + bit)) {
          return;
        }
      }
    }
  }
}
