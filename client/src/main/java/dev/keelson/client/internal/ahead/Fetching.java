package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.protocol.Reply;
import java.util.List;

/** How objects are fetched. A guess goes the same way as a read, so I4 to I6 hold for it too. */
public interface Fetching {
  /** The queries for these objects where the cache stands. */
  List<Ask> asksFor(Cache cache, long page, long slots, long snapshot);

  void install(Cache cache, List<Ask> asks, Reply reply);
}
