package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the queries for what the cache lacks. Every method needs the client's lock. */
final class MissQueries {
  private MissQueries() {}

  /**
   * The queries that make these objects' versions known at a snapshot. Values that are large, or
   * were withheld from a change, may still be missing afterwards.
   */
  static List<Ask> forObjects(Cache cache, long snapshot, PageMasks wanted, boolean isSparse) {
    int batchPages = 0;
    for (int i = 0; i < wanted.pageCount(); i++) {
      batchPages += unknown(cache.page(wanted.page(i)), wanted.mask(i)) == 0 ? 0 : 1;
    }
    List<Ask> missQueries = new ArrayList<>();
    for (int i = 0; i < wanted.pageCount(); i++) {
      long id = wanted.page(i);
      Page page = cache.page(id);
      long slots = unknown(page, wanted.mask(i));
      if (slots != 0 && !isSparse) {
        slots = cache.granularity.onMiss(id, known(page), slots, batchPages);
      }
      if (slots != 0 || (page != null && page.verified() < snapshot)) {
        addTracking(id, page, slots, snapshot, missQueries);
      }
    }
    return missQueries;
  }

  /** The queries for one object's value, or for its version if that is not known yet. */
  static List<Ask> forObject(
      Cache cache,
      long snapshot,
      long id,
      boolean versionKnown,
      boolean withValue,
      boolean isSparse) {
    Page page = cache.page(Ids.page(id));
    long unknown = unknown(page, Ids.bit(id));
    if (page == null || unknown != 0 || page.verified() < snapshot) {
      if (versionKnown) {
        return List.of(oneValue(id, page, snapshot));
      }
      List<Ask> missQueries = new ArrayList<>(2);
      long slots =
          unknown == 0 || isSparse
              ? unknown
              : cache.granularity.onMiss(Ids.page(id), known(page), unknown, 1);
      slots = withValue ? slots : withoutLargeValues(slots);
      addTracking(Ids.page(id), page, slots, snapshot, missQueries);
      return missQueries;
    }
    long others = withoutValues(cache, page, snapshot, ~Ids.bit(id), false);
    Ask own = oneValue(id, page, snapshot);
    return others == 0 ? List.of(own) : List.of(own, smallValues(page, others, snapshot));
  }

  /** Adds the queries that have a page's cached objects, and these further slots, tracked. */
  static void addTracking(
      long id, @Nullable Page page, long slots, long snapshot, List<Ask> missQueries) {
    if (page != null && !page.isTracked()) {
      missQueries.add(check(page, snapshot));
    }
    if (slots != 0) {
      missQueries.add(new Ask(new PageQuery(id, slots, 0, true), null));
    }
  }

  /** Asks what has changed among a page's cached objects, at least after this number. */
  static Ask check(Page page, long number) {
    return new Ask(
        new PageQuery(page.id, page.known(), Math.min(page.completeThrough(), number), true), null);
  }

  /** Adds the queries that tell which of these objects have changed after a number. */
  static void addChanges(Cache cache, long id, long slots, long since, List<Ask> missQueries) {
    Page page = cache.page(id);
    long unknown = unknown(page, slots);
    if (page != null && unknown != slots) {
      missQueries.add(check(page, since));
    }
    if (unknown != 0) {
      missQueries.add(new Ask(new PageQuery(id, unknown, since, false), null));
    }
  }

  /**
   * The queries for those of these objects whose versions are known and whose values are not.
   *
   * @param alone whether each gets a query of its own, which brings a large value too
   */
  static List<Ask> forValues(
      Cache cache, long snapshot, PageMasks wanted, PageMasks except, boolean alone) {
    List<Ask> missQueries = new ArrayList<>();
    for (int i = 0; i < wanted.pageCount(); i++) {
      Page page = cache.page(wanted.page(i));
      if (page == null) {
        continue;
      }
      long mask =
          withoutValues(cache, page, snapshot, wanted.mask(i) & ~except.maskOf(page.id), alone);
      if (alone) {
        addEachValue(page, mask, snapshot, missQueries);
      } else if (mask != 0) {
        missQueries.add(new Ask(new PageQuery(page.id, mask, 0, false), null));
      }
    }
    return missQueries;
  }

  /** Adds a query for each of these slots alone, which brings a large value too. */
  static void addEachValue(Page page, long slots, long snapshot, List<Ask> missQueries) {
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      missQueries.add(oneValue(Ids.of(page.id, Long.numberOfTrailingZeros(rest)), page, snapshot));
    }
  }

  /** Asks for values in passing. */
  static Ask smallValues(Page page, long slots, long snapshot) {
    long since = snapshot;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      long number = page.number(Long.numberOfTrailingZeros(rest));
      since = Math.min(since, number > snapshot ? 0 : number - 1);
    }
    return new Ask(new PageQuery(page.id, withoutLargeValues(slots), since, false), null);
  }

  /** A large value would come if it were the only slot in the mask. */
  static long withoutLargeValues(long slots) {
    return Long.bitCount(slots) == 1 ? slots | Long.rotateLeft(slots, 1) : slots;
  }

  /** As {@link Cache#withoutValues}, but leaves out those likely to be large unless asked to. */
  static long withoutValues(Cache cache, Page page, long snapshot, long slots, boolean large) {
    long lacking = cache.withoutValues(page, snapshot, slots);
    for (long rest = large ? 0 : lacking; rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      lacking &= page.head(slot).deltaBase() == null ? Ids.ALL_SLOTS : ~(1L << slot);
    }
    return lacking;
  }

  static long unknown(@Nullable Page page, long slots) {
    return slots & ~known(page);
  }

  private static long known(@Nullable Page page) {
    return page == null ? 0 : page.known();
  }

  private static Ask oneValue(long id, @Nullable Page page, long snapshot) {
    Copy base = page == null ? null : page.head(Ids.slot(id)).deltaBase();
    if (base != null && base.number() > snapshot) {
      base = null;
    }
    long since = base == null ? 0 : base.number();
    return new Ask(new PageQuery(Ids.page(id), Ids.bit(id), since, false), base);
  }
}
