package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.LinkedHashSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which decoded values are worth keeping in a full cache.
 *
 * <p>Decoding again is cheap beside fetching again, and keeping a value that is dropped unread
 * costs more than both decodes, since the collector must copy it. So a value never displaces what
 * is in use. Use is judged in <i>periods</i>. One ends when decodes have come back to their pages
 * so often that any page of the working set has been read. A page that was read neither in this
 * period nor in the last is <i>cold</i>.
 *
 * <p>A value is kept if there is free room or a cold page's values can go; or if its page was also
 * decoded from in the last period and a cold page can go; or if the same object was decoded just
 * now. Any other is returned without being measured, and without the lock.
 *
 * <p>{@link HotValues} is the exception for a few large ones.
 *
 * <p>All of this is a guess, so readers share its fields without a lock.
 */
public final class DecodedShare {
  /** A page that is read as often as the others is then missed once in nine million periods. */
  private static final int VISITS_A_PAGE = 16;

  /** A view reports this many visits at once, so that threads seldom write to the same place. */
  private static final int VISITS_A_REPORT = 256;

  /** An object counts as decoded just now for about one decode for each this much of the cache. */
  private static final int BYTES_A_RECENT_DECODE = 1 << 19;

  /** One view's decodes that it has not yet reported. */
  public static final class Tally {
    private long lastId;
    private int visits;
    private int newPages;
  }

  private final PageTable table;
  private final AtomicLong visits = new AtomicLong();
  private final AtomicLong visitedPages = new AtomicLong();
  private final int[] recent;

  /** The same for large objects, which must not drown each other out, nor small ones them. */
  private final LinkedHashSet<Long> recentLarge = new LinkedHashSet<>();

  private int period = 1;

  /** Whether the last value that was kept displaced nothing but cold values. */
  boolean hasRoom = true;

  boolean hasColdPages;

  DecodedShare(PageTable table, long budgetBytes) {
    this.table = table;
    recent =
        new int[Integer.highestOneBit(Math.clamp(budgetBytes / BYTES_A_RECENT_DECODE, 64, 4096))];
  }

  public int period() {
    return period;
  }

  /** Notes a decode of an object on this page, and tells whether its value should be kept. */
  public boolean onDecoded(Page page, long id, int length, Tally tally) {
    if (page.decodedIn != period) {
      page.decodedBefore = page.decodedIn == period - 1;
      page.decodedIn = period;
      tally.newPages++;
    }
    // Going through a page in order is one visit.
    if ((Ids.page(id) != Ids.page(tally.lastId) || id <= tally.lastId)
        && ++tally.visits == VISITS_A_REPORT) {
      report(tally);
    }
    tally.lastId = id;
    return length > Limits.SMALL_OBJECT_BYTES
        ? largeRecurs(id) || hasRoom || mayDisplacePages(page)
        : hasRoom || mayDisplacePages(page) || recurs(id);
  }

  public void report(Tally tally) {
    if (tally.visits > 0) {
      visitedPages.addAndGet(tally.newPages);
      visits.addAndGet(tally.visits);
      tally.visits = 0;
      tally.newPages = 0;
      if (isPeriodOver()) {
        hasRoom = true; // So that the next decode takes the lock, and begins another.
      }
    }
  }

  /** Begins the next period if it is time, and tells whether it did. Needs the client's lock. */
  boolean renew() {
    if (!isPeriodOver()) {
      return false;
    }
    period++;
    visits.set(0);
    visitedPages.set(0);
    return true;
  }

  boolean isCold(Page page) {
    return period - page.readIn > 1;
  }

  boolean mayDisplacePages(Page page) {
    return hasColdPages && page.decodedBefore;
  }

  private boolean isPeriodOver() {
    long pages = Math.min(visitedPages.get(), table.size());
    return visits.get() >= Math.max(VISITS_A_REPORT, VISITS_A_PAGE * pages);
  }

  private synchronized boolean largeRecurs(long id) {
    boolean found = recentLarge.remove(id);
    recentLarge.add(id);
    if (recentLarge.size() > recent.length) {
      recentLarge.removeFirst();
    }
    return found;
  }

  private boolean recurs(long id) {
    int cell = PageTable.home(id, recent.length - 1);
    boolean found = recent[cell] == Long.hashCode(id);
    recent[cell] = Long.hashCode(id);
    return found;
  }
}
