package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.Account;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The evicted pages that one view was the last to wait for. It can still read them, for as long as
 * its snapshot stays put. Otherwise a view whose cache is small, or is being flooded by other
 * threads, would make a round trip each time that it turned back to a page.
 *
 * <p>An evicted page no longer changes, so its weight stays true. Guarded by the client's lock.
 */
public final class HeldPages {
  public static final long MAX_BYTES = 4 << 20;

  public final HeldCopies copies;

  private final Account account;
  private final ArrayPool pool;

  /** The oldest first. Null while there are none, since cached pages go on pointing here. */
  private @Nullable LinkedHashMap<Long, Page> pages;

  private long bytes;
  private boolean closed;

  HeldPages(Account account, ArrayPool pool) {
    this.account = account;
    this.pool = pool;
    copies = new HeldCopies(account);
  }

  /** Has a cached page come here if it is evicted. */
  public void claim(Page page) {
    page.holder = this;
  }

  public @Nullable Page get(long id) {
    return pages == null ? null : pages.get(id);
  }

  public void close() {
    closed = true;
    copies.close();
    if (pages != null) {
      pages.values().forEach(this::release);
      pages = null;
    }
  }

  /** Takes a page that has just been evicted, unless the view has ended. */
  boolean offer(Page page) {
    if (closed) {
      return false;
    }
    pages = pages == null ? new LinkedHashMap<>() : pages;
    bytes += page.weight();
    account.add(page.weight());
    if (pages.putLast(page.id, page) instanceof Page replaced) {
      release(replaced);
    }
    while (!pages.isEmpty() && (bytes > MAX_BYTES || account.isOverdrawn())) {
      release(pages.pollFirstEntry().getValue());
    }
    return true;
  }

  private void release(Page page) {
    bytes -= page.weight();
    account.add(-page.weight());
    pool.retire(page);
  }
}
