package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects that are watched, and which of them have changed. A watched page stays tracked: it is
 * never pulled, and eviction takes only its values. The client's lock guards it.
 */
public final class WatchedObjects {
  /** The watched slots of each page that has any. */
  private final Map<Long, Long> byPage = new HashMap<>();

  private @Nullable PageMasks changes;

  public long slots(long page) {
    return byPage.isEmpty() ? 0 : byPage.getOrDefault(page, 0L);
  }

  /** The objects that have changed since the last time that this was asked, if any. */
  public @Nullable PageMasks takeChanges() {
    PageMasks taken = changes;
    changes = null;
    return taken;
  }

  /** Tells whether this has ended the watching of the page. */
  boolean set(long page, long slots) {
    if (slots == 0) {
      return byPage.remove(page) != null;
    }
    byPage.put(page, slots);
    return false;
  }

  void addAll(WatchedObjects other) {
    byPage.putAll(other.byPage);
  }

  /** Is told of each object that gets a newer version. */
  void onChanged(long id) {
    if ((slots(Ids.page(id)) & Ids.bit(id)) != 0) {
      changes = changes == null ? new PageMasks() : changes;
      changes.add(id);
    }
  }
}
