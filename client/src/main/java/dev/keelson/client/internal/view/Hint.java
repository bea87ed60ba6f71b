package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.HeldPages;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Objects that a view will read in about this order. They are fetched only as far as they will
 * still be cached when they are read, and further when the reading gets there. So a batch that is
 * larger than the cache does not evict itself.
 *
 * <p>Objects that join older pages can still go with those before they are read. A miss of one
 * fetches again what the next reads lack, so that they do not each cost a round trip.
 */
final class Hint {
  // Large values come in growing rounds, so that a wrong guess at their size costs little.
  private static final int FIRST_LARGE = 24;
  private static final int GROWTH = 4;

  /** Ever shorter stretches would each cost a round trip. */
  private static final int LAST_STRETCH_SHARE = 16;

  /**
   * A large value that is alone on its page comes at once, so a few pages go first if such might
   * not fit.
   */
  private static final int SAMPLE_PAGES = 32;

  private static final double LEAST_SCALE = 1.0 / 8;

  /** What is fetched again at once. A view holds on to that much, even if it is evicted. */
  private static final long AGAIN_BYTES = HeldPages.MAX_BYTES / 2;

  /** Once all is fetched, this many misses of other objects in a row end the hint. */
  private static final int MAX_STRAY_MISSES = 16;

  private final Cache cache;
  private final long[] ids;
  private final LongSupplier oldBytes;

  /** How much may come at once, if the cache has less free room than that. */
  private final long limitBytes;

  /** The stretch at which fetching stopped, and its objects. */
  private int from;

  private int to;
  private PageMasks stretch = new PageMasks();

  /** The reading is known to have come this far. */
  private int reached;

  private int strayMisses;

  /** The count of arrived bytes at which this run must stop. */
  private long stopAtBytes;

  /** What the last stretch brought, and a quarter more, against the most that small objects can. */
  private double scale = 1;

  private int admitted;
  private boolean cutShort;

  /**
   * @param oldBytes counts the replaced versions that the view has fetched
   */
  Hint(Cache cache, long[] ids, long limitBytes, LongSupplier oldBytes) {
    this.oldBytes = oldBytes;
    this.cache = cache;
    this.ids = ids;
    this.limitBytes = limitBytes;
  }

  /**
   * Fetches from the start, and tells whether any are left.
   *
   * @param fetch fetches a stretch, but large values only while the hint {@link #admit}s them
   */
  boolean start(Consumer<PageMasks> fetch) {
    return run(0, fetch);
  }

  /**
   * Fetches on, if the reading has caught up with the fetching or has met an evicted object. Tells
   * whether the hint is still of use.
   */
  boolean onMiss(long id, Consumer<PageMasks> fetch) {
    int at = reached;
    while (at < to && ids[at] != id) {
      at++;
    }
    if (at == to) {
      return from < ids.length || ++strayMisses < MAX_STRAY_MISSES;
    }
    strayMisses = 0;
    reached = at + 1;
    if (at >= from) {
      run(at, fetch);
    } else {
      fetchAgain(at, fetch);
    }
    return true;
  }

  private void fetchAgain(int first, Consumer<PageMasks> fetch) {
    PageMasks next = new PageMasks();
    long objects = Math.max(1, (long) (AGAIN_BYTES / (scale * Limits.SMALL_OBJECT_BYTES)));
    for (int at = first; at < Math.min(from, first + objects); at++) {
      if (BaseView.isObject(ids[at])) {
        next.add(ids[at]);
      }
    }
    stopAtBytes = cache.updates.arrivedBytes() + AGAIN_BYTES;
    admitted = 0;
    fetch.accept(next);
  }

  /** How many of these large values may come now. Their sizes are known only once they have. */
  int admit(int values) {
    long fit = (stopAtBytes - cache.updates.arrivedBytes()) / cache.updates.lastLargeBytes();
    int count =
        Math.clamp(fit, admitted == 0 ? 1 : 0, Math.min(values, FIRST_LARGE + GROWTH * admitted));
    admitted += count;
    cutShort = count == 0;
    return count;
  }

  private boolean run(int first, Consumer<PageMasks> fetch) {
    stopAtBytes = cache.updates.arrivedBytes() + Math.max(limitBytes, cache.store.freeBytes());
    admitted = 0;
    cutShort = false;
    long oldBefore = oldBytes.getAsLong();
    long oldRoom = Math.max(AGAIN_BYTES, cache.store.oldCopiesRoom() / 2);
    for (from = first; from < ids.length; from = to) {
      long room = stopAtBytes - cache.updates.arrivedBytes();
      long least = limitBytes;
      if (oldBytes.getAsLong() > 0) { // Replaced versions get only a share of the cache.
        room = Math.min(room, oldRoom - (oldBytes.getAsLong() - oldBefore));
        least = Math.min(least, oldRoom);
      }
      if (from > first && room < least / LAST_STRETCH_SHARE) {
        takeStretch(least, Integer.MAX_VALUE);
        return true;
      }
      long assumed = takeStretch(room, Integer.MAX_VALUE);
      if (from == 0 && stretch.pageCount() * cache.updates.lastLargeBytes() > room) {
        assumed = takeStretch(room, SAMPLE_PAGES);
      }
      long before = cache.updates.arrivedBytes();
      fetch.accept(stretch);
      if (cache.updates.arrivedBytes() > before && assumed > 0 && admitted == 0) {
        scale = Math.max(LEAST_SCALE, 1.25 * (cache.updates.arrivedBytes() - before) / assumed);
      }
      if (cutShort) {
        from = Math.max(from, first + 1); // So that reads in any order end the hint in time.
        return true;
      }
    }
    return oldBytes.getAsLong() - oldBefore > oldRoom; // Then some will be missed.
  }

  /**
   * Takes as many objects as should fit in this room, and at least one. Returns their greatest size
   * if all are small.
   */
  private long takeStretch(long room, int mostPages) {
    stretch = new PageMasks();
    to = from;
    long bytes = 0;
    long most = Math.max(0, room); // Other threads' fetches may have taken it all.
    for (; to < ids.length && bytes * scale <= most && stretch.pageCount() < mostPages; to++) {
      if (BaseView.isObject(ids[to])) {
        int index = stretch.indexOf(Ids.page(ids[to]));
        long before = Long.bitCount(stretch.mask(index));
        if (before * Limits.SMALL_OBJECT_BYTES < Limits.PAGE_FILL_BYTES) {
          bytes += Limits.SMALL_OBJECT_BYTES;
        }
        stretch.addAt(index, Ids.bit(ids[to]));
      }
    }
    return bytes;
  }
}
