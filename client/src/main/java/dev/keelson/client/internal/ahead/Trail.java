package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import org.jspecify.annotations.Nullable;

/** The objects with which a view last turned to a page. One of them may have led to a miss. */
public final class Trail {
  private static final int TURNS = 128;

  private final long[] ids = new long[TURNS];
  private long turns;

  public void add(long id) {
    ids[(int) turns++ & (TURNS - 1)] = id;
  }

  /**
   * What was read on those pages, the latest first.
   *
   * @param reads all that the view has read, if it keeps a record
   */
  PageMasks recentReads(@Nullable PageMasks reads) {
    PageMasks recent = new PageMasks();
    for (long turn = turns - 1; turn >= Math.max(0, turns - TURNS); turn--) {
      long id = ids[(int) turn & (TURNS - 1)];
      long slots = reads == null ? Ids.bit(id) : reads.maskOf(Ids.page(id));
      recent.addAt(recent.indexOf(Ids.page(id)), slots);
    }
    return recent;
  }
}
