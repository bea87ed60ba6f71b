package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which page goes, after S3-FIFO. A new page is on probation, and moves to the main queue
 * only if a second transaction reads it, so a scan displaces nothing but other pages on probation.
 * A page that comes back soon after it went skips probation.
 */
final class Eviction {
  enum Place {
    NOWHERE,
    PROBATION,
    MAIN
  }

  private static final int PROBATION_SHARE = 8;

  private final ArrayDeque<Page> probation = new ArrayDeque<>();
  private final ArrayDeque<Page> main = new ArrayDeque<>();
  private final LinkedHashSet<Long> recentlyGone = new LinkedHashSet<>();
  private long probationBytes;
  private long bytes;

  long bytes() {
    return bytes;
  }

  /** Accounts for a page that is new or whose weight has changed, and makes it a candidate. */
  void charge(Page page) {
    long growth = page.weight() - page.chargedBytes;
    page.chargedBytes += growth;
    bytes += growth;
    if (page.place == Place.PROBATION) {
      probationBytes += growth;
    } else if (page.place == Place.NOWHERE) {
      enqueue(page, recentlyGone.remove(page.id) ? Place.MAIN : Place.PROBATION);
    }
  }

  /** Takes the least useful page off the books, or returns null if there is none. */
  @Nullable Page evict() {
    while (!probation.isEmpty() || !main.isEmpty()) {
      if (main.isEmpty() || probationBytes > bytes / PROBATION_SHARE) {
        Page page = probation.removeFirst();
        probationBytes -= page.chargedBytes;
        if (page.uses == 1) {
          remember(page);
          return discharge(page);
        }
        // It was read again, or was prefetched and is still to be read.
        page.uses = Math.max(0, page.uses - 1);
        enqueue(page, Place.MAIN);
      } else {
        Page page = main.removeFirst();
        if (page.uses == 0) {
          return discharge(page);
        }
        page.uses--;
        main.add(page);
      }
    }
    return null;
  }

  private void enqueue(Page page, Place place) {
    page.place = place;
    if (place == Place.MAIN) {
      main.add(page);
    } else {
      probation.add(page);
      probationBytes += page.chargedBytes;
    }
  }

  private void remember(Page page) {
    recentlyGone.add(page.id);
    while (recentlyGone.size() > main.size() + probation.size()) {
      recentlyGone.removeFirst();
    }
  }

  private Page discharge(Page page) {
    bytes -= page.chargedBytes;
    page.chargedBytes = 0;
    page.place = Place.NOWHERE;
    return page;
  }
}
