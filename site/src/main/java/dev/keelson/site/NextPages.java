package dev.keelson.site;

import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Decides whether a page that crosses the link brings the next few along. A tool that follows links
 * through a part of the ship would otherwise wait a long round trip for each page. As with a
 * client's guesses there is an account, and while that is in debt the pages are only noted.
 */
final class NextPages {
  private static final int PAGES = 5;

  /** How many pages are worth fetching to save one wait. */
  private static final int WORTH = 4;

  private static final int MAX_BALANCE = 64;
  private static final int MAX_NOTED = 1024;

  private final LongLinkedOpenHashSet noted = new LongLinkedOpenHashSet();
  private int balance;

  void onAskedFor(long page) {
    if (noted.remove(page)) {
      balance = Math.min(balance + WORTH, MAX_BALANCE);
    }
  }

  /** The pages to fetch beside this one, among those that the site node lacks. */
  long[] onMiss(long page, LongPredicate isLacking) {
    long[] next =
        LongStream.rangeClosed(page + 1, page + PAGES)
            .filter(Ids::isValidPage)
            .filter(isLacking)
            .toArray();
    for (long guess : next) {
      if (noted.add(guess)) {
        balance = Math.max(balance - 1, -MAX_BALANCE);
      }
    }
    while (noted.size() > MAX_NOTED) {
      noted.removeFirstLong();
    }
    return balance > 0 ? next : new long[0];
  }
}
