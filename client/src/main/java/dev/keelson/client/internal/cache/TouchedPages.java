package dev.keelson.client.internal.cache;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The pages that have come, gone or changed in any way since the cache file's last save, while they
 * are few. Guarded by the client's lock.
 */
public final class TouchedPages {
  private static final int MOST_PAGES = 2048;

  private final Set<Long> ids = new LinkedHashSet<>();

  public void add(long page) {
    if (areAllKnown()) {
      ids.add(page);
    }
  }

  public boolean areAllKnown() {
    return ids.size() < MOST_PAGES;
  }

  public List<Long> ids() {
    return List.copyOf(ids);
  }

  public void clear() {
    ids.clear();
  }
}
