package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Chooses where a shard's new pages begin, so that an id from another history names nothing here.
 *
 * <p>Page numbers only rise. They leap by a random amount wherever two histories can part: when a
 * database is new, when it is restored, and in each leader's term, since disks may have been rolled
 * back before it. A shard whose numbers are used up takes no more pages, and another opens.
 */
final class PageNumbers {
  private static final long MIN_RESTORE_LEAP = Limits.PAGES_SINCE_BACKUP;
  private static final long MAX_RESTORE_LEAP = 1L << 29;
  private static final long MIN_TERM_LEAP = 1L << 16;
  private static final long MAX_TERM_LEAP = 1L << 20;
  private static final long HIGHEST = Ids.pageOf(1, 0) - 1;

  private final LongSupplier random;

  /** The shards that have leapt in this term. */
  private final BitSet leapt = new BitSet();

  /** For one leader's term. */
  PageNumbers(LongSupplier random) {
    this.random = random;
  }

  static boolean hasPagesLeft(long nextPage) {
    return nextPage + MAX_TERM_LEAP + Limits.ALLOCATION_PAGES <= HIGHEST;
  }

  /** The first page of an allocation in a shard that has pages left. */
  long allocate(int shard, long nextPage) {
    boolean first = !leapt.get(shard);
    leapt.set(shard);
    if (nextPage < Limits.LOWEST_START_PAGE) {
      return between(Limits.LOWEST_START_PAGE, Limits.HIGHEST_START_PAGE);
    }
    return first ? nextPage + between(MIN_TERM_LEAP, MAX_TERM_LEAP) : nextPage;
  }

  /** A shard's next page once it has taken over another database's pages below a number. */
  long provision(long nextPage, long usedBelow) {
    return usedBelow <= nextPage
        ? nextPage
        : Math.min(usedBelow + between(MIN_RESTORE_LEAP, MAX_RESTORE_LEAP), HIGHEST);
  }

  private long between(long from, long to) {
    return from + Math.floorMod(random.getAsLong(), to - from);
  }
}
