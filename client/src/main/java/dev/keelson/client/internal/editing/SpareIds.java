package dev.keelson.client.internal.editing;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gives out unused ids without asking the cluster. The caller holds the session's lock. */
final class SpareIds {
  private final SessionState state;
  private @Nullable Cache cache;
  private long next;
  private int left;

  /** The first id of the page, until it is taken. No object gets it, in any copy of a file. */
  private long seal;

  SpareIds(SessionState state) {
    this.state = state;
  }

  /** Other unused ids, from pages that it asks the cluster for. */
  static LongSupplier fromCluster(Transactions shared, Cache cache) {
    return LongStream.generate(() -> Ids.of(shared.takeEmptyPage(cache), 0))
            .flatMap(first -> LongStream.range(first, first + Ids.SLOTS))
            .iterator()
        ::nextLong;
  }

  long take() {
    if (left == 0 || !state.log.cache.equals(cache)) {
      takePage();
    }
    left--;
    return next++;
  }

  long takeSeal() {
    if (seal == 0 || !state.log.cache.equals(cache)) {
      takePage();
    }
    long taken = seal;
    seal = 0;
    return taken;
  }

  private void takePage() {
    clear();
    cache = state.log.cache;
    long page = state.keeper.takeSparePage();
    page = page == 0 ? state.shared.pollEmptyPage(state.log.cache) : page;
    if (page == 0) {
      throw new UnavailableException(
          "This edit needs the cluster, since the session has no spare ids. A session in a file"
              + " gets them whenever it is opened online.");
    }
    seal = Ids.of(page, 0);
    next = seal + 1;
    left = Ids.SLOTS - 1;
  }

  void clear() {
    left = 0;
    seal = 0;
  }
}
