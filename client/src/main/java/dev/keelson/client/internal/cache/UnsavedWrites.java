package dev.keelson.client.internal.cache;

import dev.keelson.protocol.ObjectSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects that the client's own commits have written since the cache file was last saved.
 * Guarded by the client's lock.
 */
public final class UnsavedWrites {
  /** This many pages are listed beyond as many as are cached. Further writes count as unknown. */
  private static final int SPARE_PAGES = 1000;

  private record Written(long slots, long lastCommit) {
    Written and(Written other) {
      return new Written(slots | other.slots, Math.max(lastCommit, other.lastCommit));
    }
  }

  private final IntSupplier cachedPages;
  private final Map<Long, Written> byPage = new HashMap<>();

  /** The last commit whose writes are not all listed. */
  private long lastUnknown;

  private long lastSaved;

  UnsavedWrites(IntSupplier cachedPages) {
    this.cachedPages = cachedPages;
  }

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
    if (objects == null && isListed(commit)) {
      return;
    } else if (objects == null || byPage.size() > cachedPages.getAsInt() + SPARE_PAGES) {
      lastUnknown = Math.max(lastUnknown, commit);
      return;
    }
    for (int i = 0; i < objects.pageCount(); i++) {
      byPage.merge(objects.page(i), new Written(objects.mask(i), commit), Written::and);
    }
  }

  private boolean isListed(long commit) {
    return byPage.values().stream().anyMatch(written -> written.lastCommit == commit);
  }
}
