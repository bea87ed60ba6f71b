package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches the page of roots of each area that a group is granted. A lookup may need them all, and
 * would otherwise wait for each in turn, or fail offline after a grant.
 */
public final class AreaRootsLoader implements Session.Participant {
  private final Session session;
  private List<Long> asked = List.of();

  public AreaRootsLoader(Session session) {
    this.session = session;
  }

  @Override
  public void onOpened() {
    asked = List.of();
    onAnswer();
  }

  @Override
  public void onAnswer() {
    Cache cache = session.cache();
    if (!cache.rights().hasOwnRoots() || cache.rootPages().equals(asked)) {
      return;
    }
    asked = cache.rootPages();
    List<Ask> asks = new ArrayList<>();
    for (long page : asked) {
      if (cache.page(page) == null && !cache.unloaded.contains(page)) {
        MissQueries.addTracking(page, null, Ids.ALL_SLOTS, cache.through(), asks);
      }
    }
    for (int from = 0; from < asks.size(); from += Limits.FETCH_PAGES) {
      List<Ask> some = asks.subList(from, Math.min(asks.size(), from + Limits.FETCH_PAGES));
      session.post(
          new Request.Fetch(cache.through(), some.stream().map(Ask::query).toList()),
          reply -> Fetcher.install(cache, some, reply));
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }
}
