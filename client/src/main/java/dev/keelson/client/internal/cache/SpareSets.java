package dev.keelson.client.internal.cache;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The sets of the last transaction that ended, for the next to fill. It needs no lock. */
public final class SpareSets {
  private final AtomicReference<@Nullable PageMasks> spareReadSet = new AtomicReference<>();
  private final AtomicReference<@Nullable SeenVersions> spareSeen = new AtomicReference<>();

  /** An empty read set, which allocates nothing as it fills if one was given back. */
  public PageMasks takeReadSet() {
    return spareReadSet.getAndSet(null) instanceof PageMasks spare ? spare : new PageMasks();
  }

  public void giveBack(PageMasks readSet) {
    readSet.clear();
    spareReadSet.set(readSet);
  }

  /** Like {@link #takeReadSet}. */
  public SeenVersions takeSeenVersions() {
    return spareSeen.getAndSet(null) instanceof SeenVersions spare ? spare : new SeenVersions();
  }

  public void giveBack(SeenVersions seen) {
    seen.clear();
    spareSeen.set(seen);
  }
}
