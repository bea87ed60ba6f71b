package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pages, their decoded values and old copies within the memory budget: it adds pages, charges
 * each change, and evicts. The client's lock guards it, except where a method says otherwise.
 */
public final class PageCache {
  private static final int OLD_COPIES_SHARE = 8;
  static final int POOL_SHARE = 64;
  private static final int LAST_ROOM_SHARE = 8;
  private static final int HOT_VALUES_SHARE = 2;
  private static final int MAX_TO_TIDY = 256;

  private final PageTable pages;
  private final Budget budget;
  private final ArrayPool pool;
  private final OpenViews views;
  private final Tracking tracking;
  private final WatchedObjects watched;
  private final OfflinePins offlinePins;
  private final OfflinePicture picture;
  private final Granularity granularity;
  private final DecodedShare decodedShare;
  private final HotValues hotValues;
  private final long budgetBytes;

  /** Pages that changed under an open view, and are best packed when there is none. */
  private final ArrayDeque<Long> toTidy = new ArrayDeque<>();

  private Eviction eviction;

  private OldCopies oldCopies;

  PageCache(
      PageTable pages,
      Budget budget,
      ArrayPool pool,
      OpenViews views,
      Tracking tracking,
      WatchedObjects watched,
      OfflinePins offlinePins,
      OfflinePicture picture,
      Granularity granularity,
      DecodedShare decodedShare) {
    this.pages = pages;
    this.budget = budget;
    this.pool = pool;
    this.views = views;
    this.tracking = tracking;
    this.watched = watched;
    this.offlinePins = offlinePins;
    this.picture = picture;
    this.granularity = granularity;
    this.decodedShare = decodedShare;
    budgetBytes = budget.cacheBytes();
    hotValues = new HotValues(pages, budgetBytes, this::recharge);
    eviction = new Eviction(pages, views::clock);
    oldCopies = newOldCopies();
  }

  public long bytes() {
    return eviction.bytes() + oldCopies.bytes() + picture.indexes.bytes();
  }

  /** Whether any page has had to go for lack of room. */
  public boolean hasOverflowed() {
    return eviction.hasOverflowed();
  }

  /** The room that can be filled without evicting. Needs no lock, and may then be stale. */
  public long freeBytes() {
    long yielding = picture.isKept() ? eviction.decodedBytes() : 0;
    return budget.room() - budgetBytes / POOL_SHARE - bytes() + yielding;
  }

  /** The room that the old versions of all views share. */
  public long oldCopiesRoom() {
    return budgetBytes / OLD_COPIES_SHARE;
  }

  /** Whether a page of the cache file would displace nothing but decoded values. */
  public boolean savedPageFits(long bytes) {
    return bytes() - eviction.decodedBytes() + pool.bytes() + bytes <= budget.room();
  }

  public HeldPages newHeldPages() {
    return new HeldPages(budget.heldPages, pool);
  }

  public void keepDecoded(long id, long number, Object decoder, Object value, long bytes) {
    if (decodedShare.renew()) {
      eviction.onNewPeriod();
      decodedShare.hasColdPages = mayValuesDisplacePages();
    }
    Page page = pages.get(Ids.page(id));
    int slot = Ids.slot(id);
    if (page == null
        || page.number(slot) != number
        || page.length(slot) < 0
        || bytes > Math.min(budgetBytes, Integer.MAX_VALUE)) {
      return;
    }
    page.keepDecoded(slot, decoder, value, (int) bytes);
    if (mayValuesDisplacePages()) {
      hotValues.onDecoded(page, id, bytes, hotRoom());
    }
    account(page);
    while (isOverfull() && eviction.dropColdDecoded(decodedShare::isCold)) {}
    decodedShare.hasRoom = !isOverfull();
    while (isOverfull() && decodedShare.mayDisplacePages(page)) {
      Eviction.Victim cold = eviction.evictCold(decodedShare::isCold);
      if (cold != null) {
        granularity.onDisplaced(cold.page());
      }
      decodedShare.hasColdPages = remove(cold);
    }
    trim();
  }

  /** Gets back within the budget. */
  public void trim() {
    picture.review();
    oldCopies.shrinkTo(oldCopiesRoom());
    if (bytes() - eviction.decodedBytes() > budget.room() - budgetBytes / LAST_ROOM_SHARE) {
      granularity.onShortOfRoom();
    }
    while (isOverfull() && (eviction.dropDecoded() || evict())) {}
    views.freeArrays();
  }

  public void dropUnneededCopies() {
    if (!views.hasReaders()) {
      picture.indexes.forgetEndedViews();
    }
    oldCopies.dropUnneeded();
  }

  OldCopies oldCopies() {
    return oldCopies;
  }

  void onViewClosed() {
    if (!keepsOldCopies()) {
      oldCopies.dropUnneeded();
    }
  }

  /** Packs the pages that changed under an open view, if there is none now. */
  void tidy() {
    while (!views.hasReaders() && !toTidy.isEmpty()) {
      if (pages.get(toTidy.removeFirst()) instanceof Page page) {
        settle(page);
      }
    }
  }

  /** Rebuilds the sizes and the eviction queues, and queues every page to be verified. */
  void mend() {
    oldCopies = newOldCopies();
    pool.clear();
    pages.recount();
    eviction = new Eviction(pages, views::clock);
    for (Page page : pages.byRecency().reversed()) {
      page.mend();
      account(page);
      tracking.queueUnverifiedFirst(page);
    }
  }

  void clear() {
    pages.clear();
    eviction = new Eviction(pages, views::clock);
    oldCopies = newOldCopies();
    pool.clear();
  }

  /** Adds a page that is not there, from the versions of its used slots at the verified number. */
  Page add(long id, long verified, List<Version> versions) {
    return add(id, verified, Ids.ALL_SLOTS, versions);
  }

  Page add(long id, long verified, long known, List<Version> versions) {
    Page page = addEmpty(id, verified);
    page.admit(known, Heads.of(known, versions));
    account(page);
    return page;
  }

  Page addEmpty(long id, long verified) {
    Page page = new Page(id, verified, pool);
    page.lastUsed = views.clock() - 1;
    page.readIn = decodedShare.period();
    pages.add(page);
    return page;
  }

  /** Evicts a page that is of no more use. */
  void drop(Page page) {
    remove(eviction.take(page));
  }

  void settle(Page page) {
    page.tidy(views.clock(), !views.hasReaders());
    if (views.hasReaders() && page.hasPatches() && toTidy.size() < MAX_TO_TIDY) {
      toTidy.add(page.id);
    }
    account(page);
  }

  /** Follows every change of a page. */
  void account(Page page) {
    eviction.charge(page);
    picture.onChanged(page.id);
  }

  boolean keepsOldCopies() {
    return views.hasReaders() || !offlinePins.isEmpty() || picture.isKept();
  }

  /** What is kept whole for offline work is worth more than any decoded value. */
  private boolean mayValuesDisplacePages() {
    return eviction.hasOverflowed() || !picture.isKept();
  }

  private long hotRoom() {
    return budget.room() / HOT_VALUES_SHARE;
  }

  /** Leaves out a page that is off the books, as a watched one is once it has lost its values. */
  private void recharge(Page page) {
    if (page.place != Eviction.Place.NOWHERE) {
      eviction.charge(page);
    }
  }

  private boolean isOverfull() {
    return bytes() + pool.bytes() > budget.room();
  }

  /** Tells whether there was anything to evict. */
  private boolean evict() {
    return picture.indexes.dropSurplusPage() || remove(eviction.evict());
  }

  private boolean remove(Eviction.@Nullable Victim victim) {
    if (!(victim instanceof Eviction.Victim(Page page, long keep))) {
      return false;
    } else if (keep != 0) {
      thin(page, keep | watched.slots(page.id));
    } else if (watched.slots(page.id) != 0) {
      page.strip();
      picture.onChanged(page.id);
    } else {
      tracking.untrack(page);
      pages.remove(page);
      picture.onChanged(page.id);
      page.dropDecoded();
      hotValues.pass(page.weight(), hotRoom());
      if (page.holder == null || !page.holder.offer(page)) {
        pool.retire(page);
      }
    }
    return true;
  }

  private void thin(Page page, long keep) {
    tracking.forget(page.id, page.isTracked() ? page.known() & ~keep : 0);
    page.retain(keep);
    account(page);
  }

  private OldCopies newOldCopies() {
    return new OldCopies(this::needIn, picture::onOutOfRoom);
  }

  private OldCopies.Need needIn(long from, long to) {
    if (offlinePins.anyIn(from, to)) {
      return OldCopies.Need.OFFLINE_VIEW;
    } else if (picture.anyIn(from, to)) {
      return OldCopies.Need.PICTURE;
    }
    return views.hasReaderIn(from, to) ? OldCopies.Need.OPEN_VIEW : OldCopies.Need.NOBODY;
  }
}
