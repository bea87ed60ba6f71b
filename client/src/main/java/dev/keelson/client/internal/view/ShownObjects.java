package dev.keelson.client.internal.view;

import dev.keelson.client.internal.ahead.References;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What recent views have lately read, and so will probably read again. The client's lock guards it.
 */
public final class ShownObjects {
  /** An object stays for up to twice this time after its last read, or while nothing is read. */
  private static final long GENERATION_NANOS = 10_000_000_000L;

  /** Enough for a new leaf of an index, its new member, and what that was created with. */
  private static final int NEW_LEVELS = 3;

  private static final int MOST_NEW_OBJECTS = 4096;

  private PageMasks newer = new PageMasks();
  private PageMasks older = new PageMasks();
  private final PageMasks expected = new PageMasks();
  private long beganNanos;

  public void add(PageMasks reads, long nowNanos) {
    if (newer.pageCount() == 0 || nowNanos - beganNanos > GENERATION_NANOS) {
      older = newer;
      newer = new PageMasks();
      beganNanos = nowNanos;
    }
    newer.addAll(reads);
  }

  /** Has an object fetched once, though no view has read it yet. */
  public void expect(long id) {
    expected.add(id);
  }

  /** Leaves out what has been evicted, or a display larger than the cache would fetch for ever. */
  public void addCachedTo(PageMasks wanted, Cache cache) {
    expected
        .toSet()
        .forEach(
            id -> {
              if (cache.rights().mayRead(Ids.page(id))) {
                wanted.add(id);
              }
            });
    expected.clear();
    for (PageMasks generation : List.of(older, newer)) {
      for (int i = 0; i < generation.pageCount(); i++) {
        if (cache.page(generation.page(i)) instanceof Page page) {
          wanted.addAt(wanted.indexOf(page.id), generation.mask(i) & page.known());
        }
      }
    }
  }

  /**
   * Caches these objects at a view's snapshot, and the small ones that they have begun to refer to
   * since an earlier one, such as a part that a colleague has added. Needs no lock.
   */
  public static void fetch(OnlineView next, PageMasks wanted, long since) {
    next.prefetch(wanted);
    References references = new References();
    PageMasks seen = new PageMasks();
    seen.addAll(wanted);
    for (int i = 0; i < wanted.pageCount(); i++) {
      references.learn(wanted.page(i));
    }
    PageMasks level = wanted;
    for (int depth = 0; depth < NEW_LEVELS && level.pageCount() > 0; depth++) {
      PageMasks holders = level;
      List<byte[]> before = new ArrayList<>();
      List<byte[]> after = new ArrayList<>();
      next.session.runInOrder(() -> collectChanged(next, holders, since, before, after));
      List<Long> found = new ArrayList<>();
      scan(references, before, seen::add);
      scan(references, after, found::add);
      level = new PageMasks();
      found.stream()
          .filter(id -> !seen.contains(id) && BaseView.mayRead(next, id))
          .distinct()
          .limit(MOST_NEW_OBJECTS)
          .forEach(level::add);
      seen.addAll(level);
      next.prefetchVersions(level);
    }
  }

  private static void collectChanged(
      OnlineView next, PageMasks objects, long since, List<byte[]> before, List<byte[]> after) {
    Cache cache = next.cache;
    for (int i = 0; i < objects.pageCount(); i++) {
      if (cache.page(objects.page(i)) instanceof Page page && page.newest() > since) {
        for (long rest = objects.mask(i) & page.known(); rest != 0; rest &= rest - 1) {
          int slot = Long.numberOfTrailingZeros(rest);
          long id = Ids.of(page.id, slot);
          if (page.number(slot) > since
              && cache.find(id, next.snapshot()) instanceof Copy now
              && now.number() > since
              && now.value() instanceof byte[] value) {
            after.add(value);
            if (cache.find(id, since) instanceof Copy then && then.value() instanceof byte[] old) {
              before.add(old);
            }
          }
        }
      }
    }
  }

  private static void scan(References references, List<byte[]> values, LongConsumer found) {
    values.forEach(value -> references.find(value, 0, value.length, found));
  }
}
