package dev.keelson.protocol;

/**
 * Object ids: 13 bits of shard, 34 of page and 6 of slot, so that an id is exact as a JSON number.
 * A page id is an object id without its slot. A slot mask has bit n set for slot n.
 */
public final class Ids {
  public static final int SLOTS = 64;
  public static final long ALL_SLOTS = -1L;
  public static final int MAX_SHARDS = 1 << 13;

  /** The page of shard 0 whose objects hold the named roots. Page 0 of a shard is never used. */
  public static final long ROOT_PAGE = 1;

  /** The first page of each shard that is handed out for new objects. */
  public static final long FIRST_FREE_PAGE = 2;

  private static final int SLOT_BITS = 6;
  private static final int PAGE_BITS = 34;

  private Ids() {}

  public static long of(long page, int slot) {
    return page << SLOT_BITS | slot;
  }

  public static long page(long id) {
    return id >>> SLOT_BITS;
  }

  public static int slot(long id) {
    return (int) id & (SLOTS - 1);
  }

  /** The mask of this object alone. */
  public static long bit(long id) {
    return 1L << slot(id);
  }

  public static int shard(long id) {
    return shardOfPage(page(id));
  }

  public static int shardOfPage(long page) {
    return (int) (page >>> PAGE_BITS);
  }

  /** The id of a shard's n-th page. */
  public static long pageOf(int shard, long number) {
    return (long) shard << PAGE_BITS | number;
  }

  /** A page's number within its shard. */
  public static long pageNumber(long page) {
    return page & ((1L << PAGE_BITS) - 1);
  }

  /** Whether it is {@link #ROOT_PAGE}, or may be an {@linkplain RootBuckets area's}. */
  public static boolean isRootPage(long page) {
    return pageNumber(page) == ROOT_PAGE && isValidPage(page);
  }

  /** The lowest id of a shard, which no object has. */
  public static long firstOf(int shard) {
    return of(pageOf(shard, 0), 0);
  }

  public static boolean isValid(long id) {
    return id > 0 && id < firstOf(MAX_SHARDS);
  }

  public static boolean isValidPageNumber(long number) {
    return number == pageNumber(number);
  }

  public static boolean isValidPage(long page) {
    return page >= 0 && page < pageOf(MAX_SHARDS, 0);
  }
}
