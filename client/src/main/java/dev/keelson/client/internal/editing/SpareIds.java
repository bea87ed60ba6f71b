package dev.keelson.client.internal.editing;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gives out unused ids without asking the cluster. The caller holds the session's lock. */
final class SpareIds {
  private final SessionState state;
  private @Nullable Cache cache;

  /** By area, the rest of its page. */
  private final Map<String, PrimitiveIterator.OfLong> left = new HashMap<>();

  SpareIds(SessionState state) {
    this.state = state;
  }

  /** Other unused ids by area, from pages that it asks the cluster for. */
  static ToLongFunction<String> fromCluster(Transactions shared, Cache cache) {
    Map<String, PrimitiveIterator.OfLong> byArea = new HashMap<>();
    return area ->
        byArea
            .computeIfAbsent(
                area,
                unused ->
                    LongStream.generate(() -> shared.takeEmptyPage(cache, area))
                        .flatMap(SpareIds::idsOn)
                        .iterator())
            .nextLong();
  }

  /** The same, each in the area of the id that it replaces, which is of this history. */
  static LongUnaryOperator inSameArea(Transactions shared, Cache cache) {
    ToLongFunction<String> unused = fromCluster(shared, cache);
    return id -> unused.applyAsLong(cache.rights().areaOf(Ids.shard(id)));
  }

  static UnavailableException noneIn(String area, Cache cache) {
    return new UnavailableException(
        "This edit needs the cluster, since there are no spare ids"
            + (cache.knownRights().areas().isEmpty() ? "" : " " + AreaChoice.describe(area))
            + ". A client gets them when it opens a session's file online, and keeps them beside"
            + " its cache file. A copy of these files has none."
            + (area.isEmpty() ? "" : " Name that area with ClientOptions.withArea then."));
  }

  private static LongStream idsOn(long page) {
    return LongStream.range(Ids.of(page, 0), Ids.of(page, 0) + Ids.SLOTS);
  }

  long take(String area) {
    if (!state.log.cache.equals(cache)) {
      clear();
      cache = state.log.cache;
    }
    PrimitiveIterator.OfLong ids = left.get(area);
    if (ids == null || !ids.hasNext()) {
      ids = idsOn(takePage(area)).skip(1).iterator(); // A page's first id is for a seal.
      left.put(area, ids);
    }
    long id = ids.nextLong();
    state.keeper.onSpareId(id);
    return id;
  }

  /** One of the keeper's, or else one that the client happens to hold. */
  private long takePage(String area) {
    long spare = state.keeper.takeSparePage(area);
    long page = spare == 0 ? state.shared.pollEmptyPage(state.log.cache, area) : spare;
    if (page == 0) {
      throw noneIn(area, state.log.cache);
    }
    return page;
  }

  void clear() {
    left.clear();
  }
}
