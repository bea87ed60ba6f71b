package dev.keelson.client.internal.view;

import dev.keelson.client.internal.ahead.Fetching;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/** Lends the read-ahead the queries and the installing that reads use. */
final class GuessFetching implements Fetching {
  @Override
  public List<Ask> asksFor(Cache cache, long page, long slots, long snapshot) {
    if (!cache.rights().mayRead(page)) {
      return List.of();
    }
    Page cached = cache.page(page);
    List<Ask> missQueries = new ArrayList<>(2);
    MissQueries.addTracking(
        page, cached, MissQueries.unknown(cached, slots), snapshot, missQueries);
    return missQueries;
  }

  @Override
  public void install(Cache cache, List<Ask> missQueries, Reply reply) {
    Fetcher.install(cache, missQueries, reply);
  }
}
