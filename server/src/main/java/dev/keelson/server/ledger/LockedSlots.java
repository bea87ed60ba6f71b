package dev.keelson.server.ledger;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Which holder has each object. Holders are numbers other than 0. Copying the table, and ending any
 * number of holders, take little time however many pages they cover.
 */
final class LockedSlots {
  private static final long[] NOBODY = {};

  /** By page, each holder and its slots. The arrays never change, so copies share them. */
  private final Long2ObjectOpenHashMap<long[]> byPage;

  /** The holders that have ended, with what the table still lists for them. */
  private final Long2ObjectLinkedOpenHashMap<Iterable<ObjectSet>> ended;

  LockedSlots() {
    byPage = new Long2ObjectOpenHashMap<>();
    ended = new Long2ObjectLinkedOpenHashMap<>();
  }

  LockedSlots(LockedSlots other) {
    byPage = other.byPage.clone();
    ended = other.ended.clone();
  }

  /** The object's holder, or 0. */
  long holderOf(long id) {
    long[] pairs = byPage.isEmpty() ? NOBODY : byPage.getOrDefault(Ids.page(id), NOBODY);
    for (int i = 0; i < pairs.length; i += 2) {
      if ((pairs[i + 1] & Ids.bit(id)) != 0 && !ended.containsKey(pairs[i])) {
        return pairs[i];
      }
    }
    return 0;
  }

  /** Gives the holder these slots of a page, and returns those of them that it already had. */
  long add(long holder, long page, long slots) {
    return change(holder, page, slots, 0) & slots;
  }

  void remove(long holder, long page, long slots) {
    change(holder, page, 0, slots);
  }

  /** Frees all that a holder has, which must not change any more. Its number is not used again. */
  void end(long holder, Iterable<ObjectSet> objects) {
    ended.put(holder, objects);
  }

  /** Takes ended holders out of the table, until this many of their pages are gone. */
  void tidy(int pages) {
    for (int done = 0; done < pages && !ended.isEmpty(); ) {
      long holder = ended.firstLongKey();
      for (ObjectSet objects : ended.removeFirst()) {
        for (int i = 0; i < objects.pageCount(); i++, done++) {
          remove(holder, objects.page(i), objects.mask(i));
        }
      }
    }
  }

  /** Returns the holder's slots before the change. */
  private long change(long holder, long page, long added, long removed) {
    long[] pairs = byPage.getOrDefault(page, NOBODY);
    int at = 0;
    while (at < pairs.length && pairs[at] != holder) {
      at += 2;
    }
    long before = at < pairs.length ? pairs[at + 1] : 0;
    long after = (before | added) & ~removed;
    if (after == before) {
      return before;
    } else if (after != 0) {
      long[] changed = Arrays.copyOf(pairs, Math.max(pairs.length, at + 2));
      changed[at] = holder;
      changed[at + 1] = after;
      byPage.put(page, changed);
    } else if (pairs.length == 2) {
      byPage.remove(page);
    } else {
      long[] rest = Arrays.copyOf(pairs, pairs.length - 2);
      System.arraycopy(pairs, at + 2, rest, at, rest.length - at);
      byPage.put(page, rest);
    }
    return before;
  }
}
