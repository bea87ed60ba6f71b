package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.HeldPages;
import dev.keelson.protocol.Limits;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;

/** The objects of one {@code getMany}, fetched past a cache that evicts them as they come. */
final class UncachedBatch {
  /** Large values come on top of this many small ones, but the caller is about to keep them. */
  private static final int AT_ONCE = (int) (HeldPages.MAX_BYTES / Limits.SMALL_OBJECT_BYTES);

  private final long[] ids;
  private final IntSupplier position;
  private Map<Long, Copy> copies = new HashMap<>();

  /** The snapshot of the copies, or -1 before the first fetch. */
  private long fetchedAt = -1;

  /** The position is that of the id which is being read. */
  UncachedBatch(long[] ids, IntSupplier position) {
    this.ids = ids;
    this.position = position;
  }

  boolean isAt(long id) {
    return ids[position.getAsInt()] == id;
  }

  boolean hasBegun() {
    return fetchedAt >= 0;
  }

  boolean has(long id, long snapshot) {
    return fetchedAt == snapshot && copies.containsKey(id);
  }

  /** Lets go of a large value, which the caller copies. */
  Copy take(long id) {
    Copy copy = Objects.requireNonNull(copies.get(id));
    int from = position.getAsInt() + 1;
    if (copy.isLarge()
        && Arrays.stream(ids, from, ids.length).limit(AT_ONCE).noneMatch(next -> next == id)) {
      copies.remove(id);
    }
    return copy;
  }

  /** Fetches the object that is being read, and the next ones. */
  void fetch(PastReads reads, long snapshot) {
    long[] next =
        Arrays.stream(ids, position.getAsInt(), ids.length)
            .filter(BaseView::isObject)
            .limit(AT_ONCE)
            .toArray();
    Map<Long, Copy> found = new HashMap<>();
    Arrays.stream(next).forEach(id -> found.put(id, Copy.NEVER_USED));
    reads.forEachObject(snapshot, next, found::put);
    copies = found;
    fetchedAt = snapshot;
  }
}
