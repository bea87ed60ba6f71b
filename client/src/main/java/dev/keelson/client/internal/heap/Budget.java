package dev.keelson.client.internal.heap;

/**
 * Divides up all the memory that a client keeps.
 *
 * <p>What is not the cache's own has an account, whose limit follows the heap, so that a client
 * with a small cache can still edit and watch. The cache gives way to the accounts, down to half
 * its size. With the default cache of half the heap, the client so stays within that half unless
 * several accounts are full together, as they seldom are.
 */
public final class Budget {
  /** Unsaved edits, the replaced ones among them too. A further edit is refused. */
  public final Holdings edits;

  /** Values that watches' listeners have been given. Further ones wait. */
  public final Account reports;

  /**
   * Evicted pages that the views which fetched them can still read. The oldest go. The cache does
   * not give way to these, since that would only evict more.
   */
  public final Account heldPages;

  /** What views of earlier commits have read. The oldest goes. */
  public final Account history;

  /** What open views have decoded and the cache does not keep. The oldest goes. */
  public final Account viewValues;

  /** Where the cache file's pages lie. The file forgets the least recently used. */
  public final Account fileIndex;

  /** The earlier values that a list of a commit's changes holds. More are fetched in parts. */
  public final long changesBytes;

  private final long cacheBytes;

  public Budget(long cacheBytes) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    this.cacheBytes = cacheBytes;
    edits = new Holdings(heapBytes / 4);
    changesBytes = heapBytes / 4;
    reports = new Account(heapBytes / 16);
    heldPages = new Account(heapBytes / 32);
    history = new Account(cacheBytes / 2);
    viewValues = new Account(cacheBytes / 8);
    fileIndex = new Account(Math.max(heapBytes / 16, cacheBytes / 4));
  }

  public long cacheBytes() {
    return cacheBytes;
  }

  /** What the cache may hold now. */
  public long room() {
    long others =
        edits.used() + reports.used() + history.used() + viewValues.used() + fileIndex.used();
    return cacheBytes - Math.min(others, cacheBytes / 2);
  }
}
