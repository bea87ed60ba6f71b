package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Keeps the gateway's tracking of pages in step with the cache. It freezes a page whose changes are
 * no longer pushed (I6), and queues what the gateway is to forget, and the pages to verify or
 * refresh. The client's lock guards it.
 */
public final class Tracking {
  private static final int MAX_TO_REFRESH = 1024;

  private final PageTable pages;
  private final PullPolicy pullPolicy;
  private final OpenViews views;
  private final WatchedObjects watched;
  private final OfflinePicture picture;
  private final LongSupplier through;

  /** Objects that the gateway may still track though the cache no longer follows them. */
  private PageMasks toForget = new PageMasks();

  /** Whether a pulled page is among them. */
  private boolean hasPulled;

  /** Pages that a gap left unverified, the most recently used first. */
  private final LinkedHashSet<Long> toVerify = new LinkedHashSet<>();

  /** Tracked pages with changes that came without their values, the latest last. */
  private final LinkedHashSet<Long> toRefresh = new LinkedHashSet<>();

  Tracking(
      PageTable pages,
      PullPolicy pullPolicy,
      OpenViews views,
      WatchedObjects watched,
      OfflinePicture picture,
      LongSupplier through) {
    this.pages = pages;
    this.pullPolicy = pullPolicy;
    this.views = views;
    this.watched = watched;
    this.picture = picture;
    this.through = through;
  }

  /** Freezes every page, because the session that tracked them has ended. */
  public void onGap() {
    for (Page page : pages.byRecency().reversed()) {
      if (page.isTracked()) {
        page.setVerified(through.getAsLong());
        toVerify.addFirst(page.id);
        picture.onChanged(page.id);
      }
    }
    toVerify.removeIf(id -> pages.get(id) == null);
    toForget.clear();
  }

  /** Takes what the gateway should stop tracking, but for the pages that are held back. */
  public ObjectSet takeForgettable(LongPredicate heldBack) {
    hasPulled = false;
    PageMasks all = toForget;
    toForget = new PageMasks();
    for (int i = 0; i < all.pageCount(); i++) {
      if (all.mask(i) != 0 && heldBack.test(all.page(i))) {
        forget(all.page(i), all.mask(i));
      }
    }
    return all.without(toForget);
  }

  /**
   * Pulls the busy pages that are no longer in use. Tells whether any page has been pulled since
   * the gateway was last told.
   */
  public boolean pullBusyPages() {
    pullPolicy.offerBusyPages(this::tryToPull);
    return hasPulled;
  }

  public int forgettablePages() {
    return toForget.pageCount();
  }

  public void queueUnverified(Page page) {
    toVerify.add(page.id);
  }

  /** Takes some of the pages that are most worth verifying after a gap. */
  public List<Page> takeUnverified(int most) {
    List<Page> taken = new ArrayList<>();
    while (taken.size() < most && !toVerify.isEmpty()) {
      Page page = pages.get(toVerify.removeFirst());
      if (page != null && !page.isTracked()) {
        taken.add(page);
      }
    }
    return taken;
  }

  /** Takes some of the pages in use whose changes came without values. */
  public List<Page> takeStale(int most) {
    List<Page> taken = new ArrayList<>();
    while (taken.size() < most && !toRefresh.isEmpty()) {
      Page page = pages.get(toRefresh.removeLast());
      if (page != null && page.isTracked()) {
        taken.add(page);
      }
    }
    return taken;
  }

  void queueUnverifiedFirst(Page page) {
    toVerify.addFirst(page.id);
  }

  void clearUnverified() {
    toVerify.clear();
  }

  /** A change to the page has come without its value. */
  void onStale(Page page) {
    if (views.clock() - page.lastUsed <= PullPolicy.COLD_TRANSACTIONS) {
      toRefresh.addLast(page.id);
    }
  }

  /** Gives up refreshing all but the pages that changed last. */
  void trimStale() {
    while (toRefresh.size() > MAX_TO_REFRESH) {
      toRefresh.removeFirst();
    }
  }

  /**
   * The gateway has begun to track these slots. It is to forget those that the page does not
   * follow.
   */
  void onTracked(Page page, long slots) {
    long followed = page.isTracked() ? page.known() : 0;
    long before = toForget.maskOf(page.id);
    long after = (before | slots) & ~followed;
    if (after != before) {
      toForget.setAt(toForget.indexOf(page.id), after);
    }
  }

  /** Pulls a page that has just changed, if its changes cost more than it is used. */
  void considerPulling(Page page) {
    if (pullPolicy.shouldPull(page, views.clock()) && !staysPushed(page) && !isInUse(page)) {
      pull(page);
    }
  }

  void untrack(Page page) {
    if (page.isTracked()) {
      page.setVerified(through.getAsLong());
      forget(page.id, Ids.ALL_SLOTS);
    }
  }

  void forget(long page, long slots) {
    if (slots != 0) {
      toForget.addAt(toForget.indexOf(page), slots);
    }
  }

  /** Returns false if it should be tried again later. */
  private boolean tryToPull(long id) {
    if (pages.get(id) instanceof Page page && page.isTracked() && !staysPushed(page)) {
      if (isInUse(page)) {
        return false;
      }
      pull(page);
    }
    return true;
  }

  private void pull(Page page) {
    untrack(page);
    page.pulled = true;
    hasPulled = true;
    pullPolicy.onPulled(page);
  }

  private boolean staysPushed(Page page) {
    return picture.isKept() || watched.slots(page.id) != 0;
  }

  private boolean isInUse(Page page) {
    return pullPolicy.isInUse(page, views.clock(), views.all());
  }
}
