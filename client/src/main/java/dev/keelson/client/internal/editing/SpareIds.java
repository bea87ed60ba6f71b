package dev.keelson.client.internal.editing;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Ids;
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

  long take() {
    if (left == 0 || !state.log.cache.equals(cache)) {
      left = 0;
      cache = state.log.cache;
      long page = state.keeper.takeSparePage();
      page = page == 0 ? state.shared.pollEmptyPage(state.log.cache) : page;
      if (page == 0) {
        throw new UnavailableException(
            "This edit needs the cluster, since the session has no spare ids. A session in a file"
                + " gets them whenever it is opened online.");
      }
      next = Ids.of(page, 0);
      left = Ids.SLOTS;
    }
    left--;
    return next++;
  }

  void clear() {
    left = 0;
  }
}
