package dev.keelson.client.internal.cache;

import java.util.LinkedHashMap;
import java.util.function.Consumer;

/**
 * Finds the large decoded values that are needed again and again, and has them count as part of
 * their pages, so that they displace other pages. {@link DecodedShare} would take hundreds of
 * decodes to notice one.
 *
 * <p>Time is counted in <i>traffic</i>: the bytes of large values decoded and of pages evicted. A
 * value is hot if it keeps returning within the traffic that hot values have room for, so a scan of
 * more than that makes none hot. Reads of a kept value leave no trace, so it must earn its place
 * anew from time to time. Guarded by the client's lock.
 */
final class HotValues {
  /** A value is large from this share of the cache on. */
  private static final int LARGE_SHARE = 256;

  private static final int RETURNS_TO_BE_HOT = 3;

  /** A value stays hot for this many times the traffic that the cache has room for. */
  private static final int LIFE = 2;

  /** An object's last decode, and how often in a row it had then returned soon. */
  private record Decode(long traffic, int returns) {}

  private final PageTable pages;
  private final long cacheBytes;
  private final Consumer<Page> recharge;

  /** By object, the oldest first. */
  private final LinkedHashMap<Long, Decode> decodes = new LinkedHashMap<>();

  /** By page, the traffic at which it got a hot value, the oldest first. */
  private final LinkedHashMap<Long, Long> hotSince = new LinkedHashMap<>();

  private long traffic;

  HotValues(PageTable pages, long cacheBytes, Consumer<Page> recharge) {
    this.pages = pages;
    this.cacheBytes = cacheBytes;
    this.recharge = recharge;
  }

  /** Is told of a value that has just been put on its page. All hot ones get this much room. */
  void onDecoded(Page page, long id, long bytes, long roomBytes) {
    if (bytes < cacheBytes / LARGE_SHARE || bytes > roomBytes) {
      return;
    }
    int returns = decodes.get(id) instanceof Decode last ? last.returns + 1 : 0;
    decodes.putLast(id, new Decode(traffic, Math.min(returns, RETURNS_TO_BE_HOT)));
    pass(bytes, roomBytes);
    if (returns >= RETURNS_TO_BE_HOT && othersBytes(page) + page.decodedBytes() <= roomBytes) {
      page.hasHotValue = true;
      hotSince.putLast(page.id, traffic);
    }
  }

  /** Counts traffic. */
  void pass(long bytes, long roomBytes) {
    traffic += bytes;
    while (!decodes.isEmpty() && traffic - decodes.firstEntry().getValue().traffic > roomBytes) {
      decodes.pollFirstEntry();
    }
    while (!hotSince.isEmpty() && traffic - hotSince.firstEntry().getValue() > LIFE * cacheBytes) {
      if (pages.get(hotSince.pollFirstEntry().getKey()) instanceof Page page) {
        page.hasHotValue = false;
        recharge.accept(page);
      }
    }
  }

  private long othersBytes(Page own) {
    long bytes = 0;
    for (long id : hotSince.keySet()) {
      if (id != own.id && pages.get(id) instanceof Page page && page.hasHotValue) {
        bytes += page.decodedBytes();
      }
    }
    return bytes;
  }
}
