package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.site.PageStore.Place;
import dev.keelson.site.PageStore.SavedPage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which pages a site node keeps where. The values of the least recently used go to disk. Such a
 * page stays tracked, so that it can still be served without asking the cluster, until pages
 * without values take a third of the memory.
 */
final class Residency {
  /** A page that keeps changing is saved this often. A restart fetches what came since. */
  private static final int RESAVE_TICKS = 480;

  private static final int SAVES_A_TICK = 512;

  private final PageStore store;
  private final long budgetBytes;
  private final Supplier<Place> place;
  private final Consumer<CachedPage> onDropped;
  private final Long2ObjectOpenHashMap<CachedPage> pages = new Long2ObjectOpenHashMap<>();

  /** The unpinned pages that may have values in memory, least recently used first. */
  private final LinkedHashSet<CachedPage> resident = new LinkedHashSet<>();

  /** The other unpinned pages that no workstation holds. */
  private final LinkedHashSet<CachedPage> idle = new LinkedHashSet<>();

  /**
   * The objects that may have large values in memory, oldest first. A pin does not keep those,
   * since one page can have a gigabyte of them.
   */
  private final LongLinkedOpenHashSet largeValues = new LongLinkedOpenHashSet();

  private final LinkedHashSet<CachedPage> toSaveNow = new LinkedHashSet<>();
  private final LinkedHashSet<CachedPage> toSaveLater = new LinkedHashSet<>();
  private long valueBytes;
  private long ticks;

  Residency(
      PageStore store, long budgetBytes, Supplier<Place> place, Consumer<CachedPage> onDropped) {
    this.store = store;
    this.budgetBytes = budgetBytes;
    this.place = place;
    this.onDropped = onDropped;
  }

  boolean containsAny(LongPredicate test) {
    return pages.keySet().longStream().anyMatch(test);
  }

  @Nullable CachedPage get(long id) {
    return pages.get(id);
  }

  Collection<CachedPage> all() {
    return pages.values();
  }

  long bytes() {
    return valueBytes + overheadBytes();
  }

  /** Whether workstations must not come to hold any more pages. */
  boolean isFull() {
    return overheadBytes() > budgetBytes / 3 * 2;
  }

  /** Keeps a page in memory until it is unpinned. It may be new, and know nothing. */
  CachedPage pin(long id) {
    CachedPage page = pages.get(id);
    if (page == null) {
      page = new CachedPage(id);
      page.isOnDisk = store.contains(id);
      pages.put(id, page);
    }
    if (page.pins++ == 0 && !resident.remove(page)) {
      idle.remove(page);
    }
    return page;
  }

  void unpin(CachedPage page) {
    if (--page.pins == 0) {
      resident.add(page);
    }
  }

  void onUnheld(CachedPage page) {
    if (page.pins == 0 && !resident.contains(page)) {
      idle.add(page);
    }
  }

  /** Follows a change to a page's heads, whose values have grown by so much. */
  void onChanged(CachedPage page, long moreBytes) {
    valueBytes += moreBytes;
    if (moreBytes > 0 && page.isOnDisk && page.pins == 0) {
      idle.remove(page);
      resident.add(page);
    }
  }

  void onLargeValue(long id) {
    largeValues.addAndMoveToLast(id);
  }

  /** The page has something that the disk lacks. What was fetched is saved sooner than a change. */
  void onUnsaved(CachedPage page, boolean wasFetched) {
    if (wasFetched) {
      toSaveNow.add(page);
    } else if (!page.isUnsaved) {
      toSaveLater.add(page);
    }
    page.isUnsaved = true;
  }

  /** Gets back within the budget, as far as pins and holders allow. */
  void trim() {
    while (bytes() > budgetBytes || overheadBytes() > budgetBytes / 2) {
      if (!idle.isEmpty() && (overheadBytes() > budgetBytes / 3 || resident.isEmpty())) {
        CachedPage page = idle.removeFirst();
        pages.remove(page.id);
        toSaveNow.remove(page);
        toSaveLater.remove(page);
        onDropped.accept(page);
      } else if (!resident.isEmpty()) {
        moveToDisk(resident.removeFirst());
      } else if (bytes() > budgetBytes && !largeValues.isEmpty()) {
        moveValueToDisk(largeValues.removeFirstLong());
      } else {
        return;
      }
    }
  }

  void tick() {
    if (++ticks % RESAVE_TICKS == 0) {
      saveChangesToo();
    }
    saveSome();
  }

  void saveChangesToo() {
    toSaveNow.addAll(toSaveLater);
    toSaveLater.clear();
  }

  /** Tells whether any more pages are due. */
  boolean saveSome() {
    for (int i = 0; i < SAVES_A_TICK && !toSaveNow.isEmpty() && !store.isBusy(); i++) {
      save(toSaveNow.removeFirst());
    }
    return !toSaveNow.isEmpty();
  }

  private long overheadBytes() {
    return (long) pages.size() * CachedPage.OVERHEAD_BYTES;
  }

  private void moveValueToDisk(long id) {
    if (get(Ids.page(id)) instanceof CachedPage page) {
      save(page);
      valueBytes -= page.dropIfLarge(Ids.slot(id));
    }
  }

  private void moveToDisk(CachedPage page) {
    save(page);
    for (int slot = 0; slot < Ids.SLOTS && !largeValues.isEmpty(); slot++) {
      largeValues.remove(Ids.of(page.id, slot));
    }
    valueBytes -= page.valueBytes;
    page.dropValues();
    page.isOnDisk = true;
    if (page.holders.isEmpty()) {
      idle.add(page);
    }
  }

  /** A page whose values are on disk would replace them with its few. */
  private void save(CachedPage page) {
    Place here = place.get();
    for (; page.unsavedLarge != 0; page.unsavedLarge &= page.unsavedLarge - 1) {
      Version head = page.head(Long.numberOfTrailingZeros(page.unsavedLarge));
      store.write(
          new SavedPage(PageStore.keyOfLarge(head.id()), here, head.number(), List.of(head)));
    }
    if (page.isUnsaved && !page.isOnDisk) {
      List<Version> heads = new ArrayList<>();
      for (long rest = page.known; rest != 0; rest &= rest - 1) {
        Version head = page.head(Long.numberOfTrailingZeros(rest));
        heads.add(CachedPage.isLarge(head) ? Version.withheld(head.id(), head.number()) : head);
      }
      store.write(new SavedPage(page.id, here, page.leastUntil(page.known, here.number()), heads));
    }
    page.isUnsaved = false;
  }
}
