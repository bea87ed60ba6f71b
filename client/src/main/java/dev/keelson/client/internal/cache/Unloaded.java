package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cache file's pages that are still to be loaded. Whoever needs one first loads it. Until then
 * the cache takes no slot of it from a gateway, which would stand in the way of the saved ones.
 */
public final class Unloaded {
  /** Guarded by the client's lock. */
  private PageMasks pages = new PageMasks();

  private volatile @Nullable Consumer<long[]> loader;

  /** The loader must {@link #take} the pages that it is given. Call it before the cache is used. */
  public void begin(long[] ids, Consumer<long[]> loader) {
    for (long id : ids) {
      pages.add(Ids.of(id, 0));
    }
    this.loader = loader;
  }

  /** Loads a page if it is still to be loaded. The caller must not hold the client's lock. */
  public void load(long page) {
    if (loader instanceof Consumer<long[]> current) {
      current.accept(new long[] {page});
    }
  }

  public void loadAll(PageMasks objects) {
    if (loader instanceof Consumer<long[]> current) {
      current.accept(IntStream.range(0, objects.pageCount()).mapToLong(objects::page).toArray());
    }
  }

  public boolean isLoading() {
    return loader != null;
  }

  // The rest needs the client's lock.

  public boolean contains(long page) {
    return pages.maskOf(page) != 0;
  }

  void removeIf(LongPredicate test) {
    long[] found =
        IntStream.range(0, pages.pageCount()).mapToLong(pages::page).filter(test).toArray();
    for (long page : found) {
      pages.remove(Ids.of(page, 0));
    }
  }

  /** Tells whether the page was still to be loaded. */
  public boolean take(long page) {
    return pages.remove(Ids.of(page, 0));
  }

  public void end() {
    pages = new PageMasks();
    loader = null;
  }

  /** Ends here, and returns what was left for another cache to {@link #takeOver}. */
  Unloaded take() {
    Unloaded left = new Unloaded();
    left.takeOver(this);
    return left;
  }

  void takeOver(Unloaded other) {
    pages = other.pages;
    loader = other.loader;
    other.end();
  }
}
