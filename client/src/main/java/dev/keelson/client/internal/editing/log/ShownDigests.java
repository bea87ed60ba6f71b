package dev.keelson.client.internal.editing.log;

import dev.keelson.protocol.Ids;
import java.util.HashMap;
import java.util.Map;

/** The digests of shown values, packed by page. {@link ShownVersions} guards it. */
final class ShownDigests {
  private static final int PAGE_BYTES = 104;

  /** One digest for each slot in the mask, in order of slot. */
  private static final class Page {
    long slots;
    long[] digests = new long[0];

    int indexOf(long id) {
      return Long.bitCount(slots & (Ids.bit(id) - 1));
    }
  }

  private final Map<Long, Page> pages = new HashMap<>();
  private long count;

  long bytes() {
    return (long) PAGE_BYTES * pages.size() + Long.BYTES * count;
  }

  /** It may be {@link Evidences#UNKNOWN}. */
  long of(long id) {
    return count > 0
            && pages.get(Ids.page(id)) instanceof Page page
            && (page.slots & Ids.bit(id)) != 0
        ? page.digests[page.indexOf(id)]
        : Evidences.UNKNOWN;
  }

  /** Tells whether that has changed anything. */
  boolean put(long id, long digest) {
    if (of(id) == digest) {
      return false;
    }
    Page page = pages.computeIfAbsent(Ids.page(id), unused -> new Page());
    int index = page.indexOf(id);
    if ((page.slots & Ids.bit(id)) == 0) {
      long[] more = new long[page.digests.length + 1];
      System.arraycopy(page.digests, 0, more, 0, index);
      System.arraycopy(page.digests, index, more, index + 1, page.digests.length - index);
      page.digests = more;
      page.slots |= Ids.bit(id);
      count++;
    }
    page.digests[index] = digest;
    return true;
  }

  void clear() {
    pages.clear();
    count = 0;
  }
}
