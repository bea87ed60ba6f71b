package dev.keelson.client.internal.cache;

import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects that the client's own commits have written since the cache file was last saved.
 * Guarded by the client's lock.
 */
public final class UnsavedWrites {
  /** Writes to more pages than this count as unknown. */
  public static final int MOST_PAGES = 1000;

  private record Written(long slots, long lastCommit) {
    Written and(Written other) {
      return new Written(slots | other.slots, Math.max(lastCommit, other.lastCommit));
    }
  }

  private final Map<Long, Written> byPage = new HashMap<>();

  /** The last commit whose writes are not all listed. */
  private long lastUnknown;

  private long lastSaved;

  UnsavedWrites() {}

  /** The last own commit that the file has. */
  public long lastSaved() {
    return lastSaved;
  }

  /** What the commits after that one wrote, or null if it is unknown. */
  public @Nullable ObjectSet objects() {
    PageMasks objects = new PageMasks();
    byPage.forEach((page, written) -> objects.addAt(objects.indexOf(page), written.slots));
    return lastUnknown > lastSaved ? null : objects.toSet();
  }

  public void onSaved(long commit) {
    lastSaved = Math.max(lastSaved, commit);
    byPage.values().removeIf(written -> written.lastCommit <= commit);
  }

  void add(long commit, @Nullable ObjectSet objects) {
    if (objects == null || byPage.size() + objects.pageCount() > MOST_PAGES) {
      lastUnknown = Math.max(lastUnknown, commit);
      return;
    }
    for (int i = 0; i < objects.pageCount(); i++) {
      byPage.merge(objects.page(i), new Written(objects.mask(i), commit), Written::and);
    }
  }
}
