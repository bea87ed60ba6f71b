package dev.keelson.client.internal.txn;

/**
 * Runs of consecutive pages. A transaction creates the members of tables in blocks of its own, and
 * a table lists the members of a block in one tree. So two batches seldom write the same tree.
 */
public final class PageBlocks {
  /** Stored tables depend on this number. */
  static final int PAGES = 64;

  private PageBlocks() {}

  /** The number of a page's block. */
  public static long of(long page) {
    return page / PAGES;
  }

  static boolean isSame(long page, long other) {
    return of(page) == of(other);
  }
}
