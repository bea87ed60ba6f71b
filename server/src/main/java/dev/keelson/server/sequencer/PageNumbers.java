package dev.keelson.server.sequencer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Chooses where a shard's new pages begin, so that an id from another history names nothing here.
 *
 * <p>Page numbers only rise. They leap by a random amount wherever two histories can part: when a
 * database is new, when it is restored, and in each leader's term, since disks may have been rolled
 * back before it. A shard whose numbers are used up takes no more pages, and another opens.
 *
 * <p>A take-over or a restore cannot know which shards the lost history opened, or how far its own
 * take-overs leapt. It does go past that history's commit numbers. So no shard hands out a page
 * below a {@link #floor} that rises with those.
 */
final class PageNumbers {
  /** More pages than a shard can plausibly have handed out since its mirrors last heard of it. */
  private static final long TAKE_OVER_LEAP = 1L << 25;

  private static final long MIN_RESTORE_LEAP =
      Limits.PAGES_SINCE_BACKUP + Limits.TAKE_OVERS_SINCE_BACKUP * TAKE_OVER_LEAP;
  private static final long MAX_RESTORE_LEAP = MIN_RESTORE_LEAP + (1L << 28);
  private static final long MIN_TERM_LEAP = 1L << 16;
  private static final long MAX_TERM_LEAP = 1L << 20;
  private static final long HIGHEST = Ids.pageOf(1, 0) - 1;

  /** So many commit numbers raise the floor by a page, and a take-over by its whole leap. */
  private static final long COMMITS_A_PAGE = TakeOver.FEWEST_SKIPPED / TAKE_OVER_LEAP;

  /** A shard that begins here still has pages for hundreds of terms. */
  private static final long HIGHEST_FLOOR = HIGHEST - (1L << 28);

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

  /**
   * The lowest page that is handed out at a commit number. It is 0 until the numbers have leapt,
   * and then begins above every random start. At the top, after some 220 take-overs or 9 restores,
   * it goes round, and so returns to a page only after twice as many.
   */
  static long floor(long commitNumber) {
    if (commitNumber < TakeOver.FEWEST_SKIPPED) {
      return 0;
    }
    long rise =
        Limits.HIGHEST_START_PAGE - Limits.LOWEST_START_PAGE + commitNumber / COMMITS_A_PAGE;
    return Limits.LOWEST_START_PAGE + rise % (HIGHEST_FLOOR - Limits.LOWEST_START_PAGE);
  }

  /** A shard's next page once a take-over has gone on from this commit number. */
  static long afterTakeOver(long nextPage, long commitNumber) {
    return Math.clamp(nextPage + TAKE_OVER_LEAP, floor(commitNumber), HIGHEST);
  }

  /** The first page of an allocation in a shard that has pages left. */
  long allocate(int shard, long nextPage, long commitNumber) {
    boolean first = !leapt.get(shard);
    leapt.set(shard);
    long lowest = Math.max(nextPage, floor(commitNumber));
    if (lowest < Limits.LOWEST_START_PAGE) {
      return between(Limits.LOWEST_START_PAGE, Limits.HIGHEST_START_PAGE);
    }
    return first ? lowest + between(MIN_TERM_LEAP, MAX_TERM_LEAP) : lowest;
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
