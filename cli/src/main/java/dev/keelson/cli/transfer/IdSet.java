package dev.keelson.cli.transfer;

import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A set of ids, as a bitmap in a scratch file for each stretch of pages that has any. Pages are
 * handed out in runs, so 25 billion ids take about 3 GB of file and 30 MB of heap.
 */
final class IdSet {
  private static final int STRETCH_PAGES = 512;
  private static final long ABSENT = -1;

  /** A slot mask for each page. */
  private final DiskLongs masks;

  /** Where the masks of each stretch begin. */
  private final Long2LongMap stretches = new Long2LongOpenHashMap();

  IdSet(Scratch scratch) throws IOException {
    masks = scratch.longs();
    stretches.defaultReturnValue(ABSENT);
  }

  boolean contains(long id) {
    long start = stretches.get(Ids.page(id) / STRETCH_PAGES);
    return start != ABSENT && (masks.get(start + Ids.page(id) % STRETCH_PAGES) & Ids.bit(id)) != 0;
  }

  /** Says whether the id is new. */
  boolean add(long id) {
    long at = indexOf(Ids.page(id));
    long mask = masks.get(at);
    boolean isNew = (mask & Ids.bit(id)) == 0;
    if (isNew) {
      masks.set(at, mask | Ids.bit(id));
    }
    return isNew;
  }

  void addPage(long page) {
    masks.set(indexOf(page), Ids.ALL_SLOTS);
  }

  /** Visits the ids in ascending order. */
  void forEach(LongConsumer visitor) {
    long[] sorted = stretches.keySet().toLongArray();
    Arrays.sort(sorted);
    for (long stretch : sorted) {
      long start = stretches.get(stretch);
      for (int page = 0; page < STRETCH_PAGES; page++) {
        for (long mask = masks.get(start + page); mask != 0; mask &= mask - 1) {
          visitor.accept(Ids.of(stretch * STRETCH_PAGES + page, Long.numberOfTrailingZeros(mask)));
        }
      }
    }
  }

  private long indexOf(long page) {
    long start = stretches.putIfAbsent(page / STRETCH_PAGES, masks.size());
    if (start == ABSENT) {
      start = masks.size();
      for (int i = 0; i < STRETCH_PAGES; i++) {
        masks.add(0);
      }
    }
    return start + page % STRETCH_PAGES;
  }
}
