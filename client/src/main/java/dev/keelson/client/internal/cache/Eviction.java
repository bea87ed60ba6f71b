package dev.keelson.client.internal.cache;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which page goes, after S3-FIFO. A new page is on probation, and moves to the main queue
 * only if a second transaction reads it, so a scan displaces nothing but other pages on probation.
 * A page that comes back soon after it went skips probation.
 *
 * <p>In the main queue, a page of which little is read keeps just those objects, as in Thor's
 * hybrid adaptive caching (Castro and others, SOSP 1997). When a whole page is due to go from
 * there, it is compared with a few others, and the one that {@link ReadRates} expects least of
 * goes.
 *
 * <p>Decoded values can be made again without a round trip, so they go first, down to a small
 * share. Those that are missed then take the room of cold pages: see {@link DecodedShare}. {@link
 * HotValues} count as part of their pages.
 */
final class Eviction {
  enum Place {
    NOWHERE,
    PROBATION,
    MAIN
  }

  /** A page that is to keep only these slots, which may be none. */
  record Victim(Page page, long keep) {}

  private static final int PROBATION_SHARE = 8;
  private static final int DECODED_SHARE = 32;

  /** With this many objects in use, a page is well clustered, and stays or goes as one. */
  private static final int DENSE_SLOTS = 16;

  /** How many others a page that is due to go is compared with. */
  private static final int RIVALS = 31;

  /** For each this much that is cached, a page that has gone is remembered. */
  private static final int BYTES_A_MEMORY = 8 << 10;

  private final PageTable table;
  private final ReadRates rates;
  private final ArrayDeque<Page> probation = new ArrayDeque<>();

  /** It also has pages that went out of turn, until their turn comes. */
  private final ArrayDeque<Page> main = new ArrayDeque<>();

  /** With each one's {@link Page#arrivedAt}. */
  private final LinkedHashMap<Long, Integer> recentlyGone = new LinkedHashMap<>();

  /** The pages with decoded values, and when each was last used as of its joining the queue. */
  private final LinkedHashMap<Page, Long> decoded = new LinkedHashMap<>();

  private long decodedBytes;
  private boolean hasOverflowed;

  // How much of each queue has not yet been searched for cold pages in this period.
  private int unsearchedDecoded;
  private int unsearchedProbation;
  private int unsearchedMain;

  private long probationBytes;
  private long bytes;

  Eviction(PageTable table, LongSupplier clock) {
    this.table = table;
    this.rates = new ReadRates(clock);
  }

  long bytes() {
    return bytes;
  }

  long decodedBytes() {
    return decodedBytes;
  }

  /** Whether any page has had to go for lack of room. Until then values have no share. */
  boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** Drops the decoded values of one page that has not been used lately, unless they are few. */
  boolean dropDecoded() {
    while (decodedBytes > (hasOverflowed ? bytes / DECODED_SHARE : 0)) {
      Map.Entry<Page, Long> oldest = decoded.pollFirstEntry();
      Page page = oldest.getKey();
      if (page.lastUsed == oldest.getValue()) {
        page.dropDecoded();
        charge(page);
        return true;
      }
      decoded.put(page, page.lastUsed);
    }
    return false;
  }

  /** Lets each queue be searched once more, since other pages may now be cold. */
  void onNewPeriod() {
    unsearchedDecoded = decoded.size();
    unsearchedProbation = probation.size();
    unsearchedMain = main.size();
  }

  /** Drops the decoded values of one cold page, if it finds any. */
  boolean dropColdDecoded(Predicate<Page> isCold) {
    for (; unsearchedDecoded > 0 && !decoded.isEmpty(); unsearchedDecoded--) {
      Map.Entry<Page, Long> oldest = decoded.pollFirstEntry();
      Page page = oldest.getKey();
      if (isCold.test(page)) {
        unsearchedDecoded--;
        page.dropDecoded();
        charge(page);
        return true;
      }
      decoded.put(page, oldest.getValue());
    }
    return false;
  }

  /** Takes a cold page off the books, if it finds one. */
  @Nullable Victim evictCold(Predicate<Page> isCold) {
    unsearchedProbation = Math.min(unsearchedProbation, probation.size());
    unsearchedMain = Math.min(unsearchedMain, main.size());
    while (unsearchedProbation + unsearchedMain > 0) {
      boolean onProbation = unsearchedProbation > 0;
      unsearchedProbation -= onProbation ? 1 : 0;
      unsearchedMain -= onProbation ? 0 : 1;
      ArrayDeque<Page> queue = onProbation ? probation : main;
      Page page = queue.removeFirst();
      if (!onProbation && page.place != Place.MAIN) {
        continue;
      } else if (isCold.test(page)) {
        probationBytes -= onProbation ? page.chargedBytes : 0;
        return discharge(page);
      }
      queue.add(page);
    }
    return null;
  }

  /** Takes this page off the books. It is most likely among the newest. */
  Victim take(Page page) {
    (page.place == Place.PROBATION ? probation : main).removeLastOccurrence(page);
    probationBytes -= page.place == Place.PROBATION ? page.chargedBytes : 0;
    return discharge(page);
  }

  /** Accounts for a page that is new or whose weight has changed, and makes it a candidate. */
  void charge(Page page) {
    long growth = page.weight() - page.chargedBytes;
    page.chargedBytes += growth;
    bytes += growth;
    chargeDecoded(page, page.hasHotValue ? 0 : page.decodedBytes());
    if (page.place == Place.PROBATION) {
      probationBytes += growth;
    } else if (page.place == Place.NOWHERE) {
      Integer arrivedBefore = recentlyGone.remove(page.id);
      page.arrivedAt = arrivedBefore == null ? (int) page.lastUsed : arrivedBefore;
      enqueue(page, arrivedBefore == null ? Place.PROBATION : Place.MAIN);
    }
  }

  /** Finds what is least useful, if anything. A page that keeps nothing is taken off the books. */
  @Nullable Victim evict() {
    hasOverflowed = true;
    while (!probation.isEmpty() || !main.isEmpty()) {
      if (main.isEmpty() || probationBytes > bytes / PROBATION_SHARE) {
        Page page = probation.removeFirst();
        probationBytes -= page.chargedBytes;
        if (page.uses == 0 && page.guessedSlots != 0) {
          return discharge(page);
        } else if (page.uses == 1) {
          remember(page);
          return discharge(page);
        }
        // It was read again, or was prefetched and is still to be read.
        page.uses = Math.max(0, page.uses - 1);
        enqueue(page, Place.MAIN);
      } else {
        Page page = main.removeFirst();
        if (page.place != Place.MAIN) {
          continue;
        }
        boolean asOne = goesAsOne(page);
        long hot = page.age();
        if (asOne && page.uses == 0) {
          return evictLeastLikely(page);
        } else if (!asOne && hot == 0) {
          return discharge(page);
        }
        page.uses = Math.max(0, page.uses - 1);
        main.add(page);
        if (!asOne && hot != page.known()) {
          return new Victim(page, hot);
        }
      }
    }
    return null;
  }

  private static boolean goesAsOne(Page page) {
    long hot = page.slotsInUse();
    return Long.bitCount(hot == 0 ? page.known() : hot) >= DENSE_SLOTS;
  }

  /**
   * Another page goes in place of the one that is due only on evidence, and never if it is still to
   * be read.
   */
  private Victim evictLeastLikely(Page due) {
    Page victim = due;
    rates.look(due, table.size());
    double lowest = rates.likely(due);
    for (int i = 0; i < Math.min(RIVALS, table.size()); i++) {
      Page rival = table.next();
      if (rival.place == Place.MAIN && goesAsOne(rival)) {
        rates.look(rival, table.size());
        if (rates.atMost(rival) < lowest && rival.usedFor() > 0) {
          victim = rival;
          lowest = rates.atMost(rival);
        }
      }
    }
    if (!victim.equals(due)) {
      main.add(due);
    }
    if (victim.usedFor() > 0) {
      remember(victim);
    }
    return discharge(victim);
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
    recentlyGone.put(page.id, page.arrivedAt);
    while (recentlyGone.size() > Math.max(table.size() - 1, bytes / BYTES_A_MEMORY)) {
      recentlyGone.pollFirstEntry();
    }
  }

  private void chargeDecoded(Page page, long weight) {
    if (page.chargedDecodedBytes == 0 && weight > 0) {
      decoded.put(page, page.lastUsed);
    } else if (page.chargedDecodedBytes > 0 && weight == 0) {
      decoded.remove(page);
    }
    decodedBytes += weight - page.chargedDecodedBytes;
    page.chargedDecodedBytes = weight;
  }

  private Victim discharge(Page page) {
    chargeDecoded(page, 0);
    bytes -= page.chargedBytes;
    page.chargedBytes = 0;
    page.place = Place.NOWHERE;
    return new Victim(page, 0);
  }
}
