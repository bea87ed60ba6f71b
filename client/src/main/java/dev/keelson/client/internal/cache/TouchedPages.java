package dev.keelson.client.internal.cache;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * The pages that have come, gone or changed in any way since the cache file's last save, while they
 * are few. Guarded by the client's lock.
 */
public final class TouchedPages {
  /** Beyond this share of the cached pages, listing them all costs a save little more. */
  private static final int SHARE = 8;

  private static final int SPARE_PAGES = 2048;

  private final IntSupplier cachedPages;
  private Set<Long> ids = new LinkedHashSet<>();
  private boolean areAllKnown = true;

  TouchedPages(IntSupplier cachedPages) {
    this.cachedPages = cachedPages;
  }

  public void add(long page) {
    if (areAllKnown && ids.add(page)) {
      areAllKnown = ids.size() < SPARE_PAGES + cachedPages.getAsInt() / SHARE;
    }
  }

  public boolean areAllKnown() {
    return areAllKnown;
  }

  public List<Long> ids() {
    return List.copyOf(ids);
  }

  public void clear() {
    ids = new LinkedHashSet<>();
    areAllKnown = true;
  }
}
