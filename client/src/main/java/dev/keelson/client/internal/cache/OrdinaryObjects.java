package dev.keelson.client.internal.cache;

/**
 * Objects that had to be fetched to tell that they are no sums or indexes. That holds for all their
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
