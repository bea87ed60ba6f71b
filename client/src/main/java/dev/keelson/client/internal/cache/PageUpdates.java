package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts versions into pages, from pushed changes, fetches, the client's own commits and the cache
 * file, and keeps each copy's range of numbers true (I5). An answer's changes come first, then its
 * reply, then {@link PageCache#trim}. The client's lock guards it, except where a method says
 * otherwise.
 */
public final class PageUpdates {
  private final PageTable pages;
  private final PageCache store;
  private final Tracking tracking;
  private final OpenViews views;
  private final WatchedObjects watched;
  private final PullPolicy pullPolicy;
  private final Granularity granularity;
  private final OfflinePicture picture;
  private final Unloaded unloaded;
  private final LongSupplier through;
  private volatile long arrivedBytes;
  private volatile long lastLargeBytes = Limits.SMALL_OBJECT_BYTES;

  PageUpdates(
      PageTable pages,
      PageCache store,
      Tracking tracking,
      OpenViews views,
      WatchedObjects watched,
      PullPolicy pullPolicy,
      Granularity granularity,
      OfflinePicture picture,
      Unloaded unloaded,
      LongSupplier through) {
    this.pages = pages;
    this.store = store;
    this.tracking = tracking;
    this.views = views;
    this.watched = watched;
    this.pullPolicy = pullPolicy;
    this.granularity = granularity;
    this.picture = picture;
    this.unloaded = unloaded;
    this.through = through;
  }

  /** About how much fetching has brought, ever. Needs no lock. */
  public long arrivedBytes() {
    return arrivedBytes;
  }

  /** The size of the last large value that came, as a guess at the next. Needs no lock. */
  public long lastLargeBytes() {
    return lastLargeBytes;
  }

  /** Takes in pushed changes, before the cache moves past them. Returns the pages that changed. */
  Set<Page> push(Answer.Changes changes) {
    Set<Page> changed = changes.versions().isEmpty() ? Set.of() : new LinkedHashSet<>();
    PageMasks hot = new PageMasks();
    changes.hot().forEach(object -> hot.add(object.id()));
    for (Version version : changes.versions()) {
      Page page = pages.get(Ids.page(version.id()));
      if (page != null && page.isTracked() && (page.known() & Ids.bit(version.id())) != 0) {
        supersede(page, version, through.getAsLong());
        changed.add(page);
        pullPolicy.onPushed(page, version, hot.contains(version.id()), changes.through());
        if (page.length(Ids.slot(version.id())) == Cursor.WITHHELD) {
          tracking.onStale(page);
        }
      }
    }
    tracking.trimStale();
    return changed;
  }

  /** Takes in what was fetched at a snapshot, whatever has happened to the page meanwhile. */
  public void install(long snapshot, Ask ask, PageImage image) {
    PageQuery query = ask.query();
    Page page = pages.get(query.page());
    count(image, page == null);
    boolean adds = query.since() == 0 && query.track() && query.mask() != 0;
    if (page == null && adds && !unloaded.contains(query.page())) {
      page = store.addEmpty(query.page(), snapshot);
    } else if (page == null) {
      offerAll(snapshot, ask, image, query.mask());
      tracking.forget(query.page(), image.tracked() ? query.mask() : 0);
      return;
    }
    boolean covers = (page.known() & ~query.mask()) == 0;
    if (covers && query.since() <= page.verified()) {
      verify(page, snapshot, image.versions());
    }
    long admitted = adds ? admit(page, query.mask() & ~page.known(), snapshot, image) : 0;
    offerAll(snapshot, ask, image, query.mask() & ~admitted);
    if (adds || !query.track()) {
      page.want(
          Heads.slotsWithValues(image.versions())
              & (adds || query.wantsOneSlot() ? query.mask() : page.known()));
    }
    if (adds && !image.tracked() && !page.isTracked()) {
      tracking.queueUnverified(page); // The snapshot may have been too old to track from.
    }
    if (image.tracked()) {
      if (covers && page.verified() >= snapshot) {
        verify(page, Page.TRACKED, image.later());
        pullPolicy.onTracked(page, image, views.clock());
        page.pulled = false;
      }
      tracking.onTracked(page, query.mask());
    }
    store.settle(page);
  }

  /** Takes in a version that is current at this number. */
  public void offer(long id, Copy copy, long currentAt) {
    Page page = pages.get(Ids.page(id));
    int slot = Ids.slot(id);
    byte[] value = copy.value();
    boolean isHead = page != null && page.number(slot) == copy.number();
    if (page != null && isHead && value != null && page.length(slot) == Cursor.WITHHELD) {
      page.setHead(slot, page.head(slot).filled(value));
      store.account(page);
    }
    if (page == null || !isHead || page.verified() < currentAt) {
      store.oldCopies().offer(id, copy, currentAt);
      picture.onChanged(Ids.page(id));
    }
    if (page != null && !isHead && picture.isKept()) {
      Copy head = (page.known() & Ids.bit(id)) == 0 ? null : page.head(slot);
      picture.indexes.onOutdated(id, copy, currentAt, head);
    }
  }

  /**
   * Takes in the client's own commit, whose values the gateway does not send back.
   *
   * @param writes in ascending order of id
   * @param wasEmpty tells the pages that held nothing before this commit
   */
  public void committed(long number, List<Write> writes, LongPredicate wasEmpty) {
    picture.onOwnCommit(
        number,
        picture.isKept() ? ObjectSet.of(writes.stream().mapToLong(Write::id).toArray()) : null);
    for (int from = 0, to = 0; from < writes.size() && number <= through.getAsLong(); from = to) {
      long pageId = Ids.page(writes.get(from).id());
      long slots = 0;
      for (; to < writes.size() && Ids.page(writes.get(to).id()) == pageId; to++) {
        slots |= Ids.bit(writes.get(to).id());
      }
      Page page = pages.get(pageId);
      if (page != null) {
        page.want(slots);
        fillOwn(page, number, writes.subList(from, to));
      } else if ((wasEmpty.test(pageId) || picture.isKept()) && !unloaded.contains(pageId)) {
        List<Version> versions =
            writes.subList(from, to).stream().map(write -> versionOf(write, number)).toList();
        store.add(pageId, number, wasEmpty.test(pageId) ? Ids.ALL_SLOTS : slots, versions).uses = 1;
      }
    }
  }

  /**
   * Like {@link #committed}, for one that was in doubt. Its values are fetched like any others.
   *
   * @param written the objects that it gave values
   * @param changed those and the ones that it deleted, or null if they are unknown
   */
  public void committedWithoutValues(long number, ObjectSet written, @Nullable ObjectSet changed) {
    picture.onOwnCommit(number, changed);
    for (int i = 0;
        i < written.pageCount() && picture.isKept() && number <= through.getAsLong();
        i++) {
      long pageId = written.page(i);
      Page page = pages.get(pageId);
      if (page == null && !unloaded.contains(pageId)) {
        List<Version> versions = new ArrayList<>();
        for (long rest = written.mask(i); rest != 0; rest &= rest - 1) {
          versions.add(Version.withheld(Ids.of(pageId, Long.numberOfTrailingZeros(rest)), number));
        }
        page = store.add(pageId, number, written.mask(i), versions);
      }
      if (page != null) {
        page.want(written.mask(i));
        store.settle(page);
      }
    }
    store.trim();
  }

  /** Adds some slots of a page from the cache file. Pages come most recently used first. */
  public void restore(long id, long verified, long known, long lost, List<Version> versions) {
    Page page = store.add(id, verified, known, versions);
    page.want(lost);
    store.settle(page);
    page.lastUsed = -pages.size();
    page.saved = true;
    tracking.queueUnverified(page);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the lock writes.
  private void count(PageImage image, boolean isNewPage) {
    long bytes = isNewPage ? Page.OVERHEAD_BYTES : 0;
    for (Version version : image.versions()) {
      long size = ObjectSizes.bytes(version.bytes().length);
      bytes += size;
      if (version.bytes().length > Limits.SMALL_OBJECT_BYTES) {
        lastLargeBytes = size;
      }
    }
    arrivedBytes += bytes;
  }

  /**
   * Makes slots known, if the image tells their heads as far as the page is verified.
   *
   * @return those whose heads are their versions at the snapshot
   */
  private long admit(Page page, long slots, long snapshot, PageImage image) {
    if (slots == 0 || (page.isTracked() ? !image.tracked() : page.verified() != snapshot)) {
      return 0;
    }
    Copy[] heads = Heads.of(slots, image.versions());
    long replaced = page.isTracked() ? Heads.put(slots, image.later(), heads) : 0;
    page.admit(slots, heads);
    granularity.onArrival(page);
    return slots & ~replaced;
  }

  /** Brings a page up to a later number, given the newest versions up to there. */
  private void verify(Page page, long number, List<Version> versions) {
    long before = page.verified();
    if (before < number) {
      for (Version version : versions) {
        supersede(page, version, before);
      }
      page.setVerified(number);
    }
  }

  private void offerAll(long snapshot, Ask ask, PageImage image, long slots) {
    PageQuery query = ask.query();
    long leftOut = slots;
    for (Version version : image.versions()) {
      if ((slots & Ids.bit(version.id())) != 0) {
        Copy copy = Copy.of(version, ask.base());
        offer(version.id(), copy, snapshot);
        if (copy.isWithheld() && version.kind() == Version.Kind.DELTA && ask.base() != null) {
          distrust(version.id());
        }
        leftOut &= ~Ids.bit(version.id());
      }
    }
    Copy unchanged = query.since() == 0 ? Copy.NEVER_USED : ask.base();
    for (; unchanged != null && leftOut != 0; leftOut &= leftOut - 1) {
      offer(Ids.of(query.page(), Long.numberOfTrailingZeros(leftOut)), unchanged, snapshot);
    }
  }

  /** Drops a value that a difference did not fit, so that it is next asked for whole. */
  private void distrust(long id) {
    if (pages.get(Ids.page(id)) instanceof Page page && (page.known() & Ids.bit(id)) != 0) {
      Copy head = page.head(Ids.slot(id), false);
      page.setHead(Ids.slot(id), Copy.of(head.number(), head.exists(), null));
    }
  }

  private void supersede(Page page, Version version, long oldUntil) {
    long id = version.id();
    int slot = Ids.slot(id);
    if (version.number() == page.number(slot) && page.length(slot) == Cursor.WITHHELD) {
      Copy head = page.head(slot);
      if (Copy.of(version, head.base()).value() instanceof byte[] value) {
        page.setHead(slot, head.filled(value));
      }
    } else if (version.number() > page.number(slot)) {
      boolean isDifference = version.kind() == Version.Kind.DELTA;
      boolean mayBeBase =
          isDifference
              || (version.kind() == Version.Kind.WITHHELD
                  && page.length(slot) >= Copy.SMALLEST_BASE_BYTES);
      Copy old = page.head(slot, mayBeBase || store.keepsOldCopies());
      store.oldCopies().offer(id, old, oldUntil);
      Copy next = Copy.of(version, old.withValue()).after(old, views.clock(), isDifference);
      if (picture.isKept()) {
        picture.indexes.onReplaced(id, old, oldUntil, next);
      }
      page.setHead(slot, next);
      watched.onChanged(id);
    }
  }

  private void fillOwn(Page page, long number, List<Write> writes) {
    pullPolicy.onWritten(page);
    for (Write write : writes) {
      int slot = Ids.slot(write.id());
      if (page.number(slot) == number && page.length(slot) == Cursor.WITHHELD) {
        page.setHead(slot, page.head(slot).filled(write.value()));
      }
    }
    store.settle(page);
  }

  private static Version versionOf(Write write, long number) {
    return write.kind() == Write.Kind.DELETE
        ? Version.deleted(write.id(), number)
        : Version.value(write.id(), number, write.value());
  }
}
