package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Page;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one view last had to wait for. It can still read them once the cache has evicted
 * them, for as long as its snapshot stays put. Otherwise a view whose cache is small, or is being
 * flooded by other threads, would make a round trip each time that it turned back to a page.
 */
final class FetchedPages {
  private static final long MAX_BYTES = 4 << 20;

  private record Kept(Page page, long bytes) {}

  private final LinkedHashMap<Long, Kept> oldestFirst = new LinkedHashMap<>();
  private long bytes;

  @Nullable Page get(long id) {
    return oldestFirst.get(id) instanceof Kept kept ? kept.page : null;
  }

  void add(Page page) {
    add(new Kept(page, page.weight()));
  }

  void addAll(FetchedPages later) {
    later.oldestFirst.values().forEach(this::add);
  }

  private void add(Kept kept) {
    Kept replaced = oldestFirst.putLast(kept.page.id, kept);
    bytes += kept.bytes - (replaced == null ? 0 : replaced.bytes);
    while (bytes > MAX_BYTES) {
      bytes -= oldestFirst.pollFirstEntry().getValue().bytes;
    }
  }
}
