package dev.keelson.client.internal.editing;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gives out unused ids without asking the cluster. The caller holds the session's lock. */
final class SpareIds {
  private final SessionState state;
  private @Nullable Cache cache;
  private long next;
  private int left;

  SpareIds(SessionState state) {
    this.state = state;
  }

  /** Other unused ids, from pages that it asks the cluster for. */
  static LongSupplier fromCluster(Transactions shared, Cache cache) {
    return idsOn(() -> shared.takeEmptyPage(cache));
  }

  /** The same, each in the area of the id that it replaces. */
  static LongUnaryOperator inSameArea(Transactions shared, Cache cache) {
    Map<String, LongSupplier> byArea = new HashMap<>();
    return id ->
        byArea
            .computeIfAbsent(
                cache.rights().areaOf(Ids.shard(id)),
                area -> idsOn(() -> shared.takeEmptyPageBeside(cache, id)))
            .getAsLong();
  }

  private static LongSupplier idsOn(LongSupplier pages) {
    return LongStream.generate(() -> Ids.of(pages.getAsLong(), 0))
            .flatMap(first -> LongStream.range(first, first + Ids.SLOTS))
            .iterator()
        ::nextLong;
  }

  long take() {
    if (left == 0 || !state.log.cache.equals(cache)) {
      clear();
      cache = state.log.cache;
      next = Ids.of(orAnyPage(state.keeper.takeSparePage()), 1); // A page's first id is for a seal.
      left = Ids.SLOTS - 1;
    }
    left--;
    state.keeper.onSpareId(next);
    return next++;
  }

  /** Given 0, a page that the client happens to hold. */
  long orAnyPage(long spare) {
    long page = spare == 0 ? state.shared.pollEmptyPage(state.log.cache) : spare;
    if (page == 0) {
      throw new UnavailableException(
          "This edit needs the cluster, since there are no spare ids. A client gets them when it"
              + " opens a session's file online, and keeps them beside its cache file. A copy of"
              + " these files has none.");
    }
    return page;
  }

  void clear() {
    left = 0;
  }
}
