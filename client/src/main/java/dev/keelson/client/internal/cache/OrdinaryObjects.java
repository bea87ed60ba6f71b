package dev.keelson.client.internal.cache;

/**
 * Large or fetched objects that have turned out to be no sums or indexes. That holds for all their
 * versions, so it outlasts their values in the cache. Safe for any thread.
 */
public final class OrdinaryObjects {
  /** It starts afresh beyond this, which bounds its heap. */
  private static final int MOST_PAGES = 1 << 14;

  private final PageMasks ids = new PageMasks();

  public synchronized boolean contains(long id) {
    return ids.contains(id);
  }

  public synchronized void add(long id) {
    if (ids.pageCount() >= MOST_PAGES) {
      ids.clear();
    }
    ids.add(id);
  }
}
