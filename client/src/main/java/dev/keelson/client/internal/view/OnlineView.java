package dev.keelson.client.internal.view;

import dev.keelson.client.Decoder;
import dev.keelson.client.internal.ahead.Trail;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.HeldPages;
import dev.keelson.client.internal.cache.Packed;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads at a snapshot (I4): from the cache without a lock if it can, or else by fetching. */
public abstract class OnlineView extends BaseView implements Cache.Reader {
  protected static final long NO_PAGE = -1;

  /** {@link #getMany} goes in stretches that would fit in this share of the cache. */
  private static final int STRETCH_SHARE = 16;

  /** A smaller cache may evict a page before its large values have been asked for. */
  private static final int TINY_CACHE_BYTES = 4 * Limits.PAGE_FILL_BYTES;

  /** After this many reads in a row from one page, the rest of it and the next are read ahead. */
  private static final int DENSE_READS = 8;

  /** {@link #getMany} has memory work on this many objects at once. */
  private static final int OVERLAPPED_READS = Long.SIZE;

  /** More misses of a {@link SparseDecoder}'s objects than a few queries have. */
  private static final int MANY_SPARSE_MISSES = 8;

  public final Fetcher fetcher;
  public final long beganNanos;

  /** The cache's clock when this view began. */
  public final long clock;

  private volatile long snapshot;
  final Trail trail = new Trail();
  private final Cursor head = new Cursor();
  private final ViewValues values = new ViewValues(cache.budget.viewValues);
  private final RefetchedVersions refetched = new RefetchedVersions(cache.budget.heldPages);
  private long pageId = NO_PAGE;
  private @Nullable HeldPages held;
  private int readsInPage;
  private boolean mayBeCold;

  @SuppressWarnings("UnusedVariable") // Storing it is what makes reading ahead happen.
  private int loaded;

  /** Objects that a prefetch counted as misses, until their first reads, which are no hits. */
  private @Nullable PageMasks prefetched;

  /** The last batch that was too large to fetch at once. */
  private @Nullable Hint unfinished;

  /** The running {@link #getMany}, if the cache is tiny. */
  private @Nullable UncachedBatch uncached;

  /** The time that it has waited for the cluster. */
  protected long waitedNanos;

  /** No version on the pages that it has read or prefetched was newer than this. */
  private long newestSeen;

  /** Null if the view ends within one call, which then waits for the offline picture itself. */
  private @Nullable Refiller refiller;

  private volatile boolean ended;
  private long endedNanos;
  private long hits;
  private long misses;
  private int sparseMisses;

  /**
   * Begins where the cache stands. Another thread may call {@link #needsPin} and {@link
   * #wantsLaterPages} before a subclass has set its fields, so they must be right for their default
   * values.
   */
  public OnlineView(Session session, Fetcher fetcher, Cache cache) {
    super(session, cache);
    this.fetcher = fetcher;
    this.beganNanos = session.platform.nanoTime();
    this.clock = session.openReader(cache, this);
  }

  @Override
  public final long snapshot() {
    return snapshot;
  }

  @Override
  public final long clock() {
    return clock;
  }

  /** Only when it opens, or for a subclass that knows all that was read to be current there. */
  @Override
  public final void moveTo(long number) {
    snapshot = number;
  }

  @Override
  public final boolean isDistant() {
    return session.roundTrips.isDistant()
        && (!session.hasSite() || session.roundTrips.isSiteCold())
        && !isOffline();
  }

  /** For a view that the application keeps open. It waits after each fetch, and at its end. */
  public final void awaitPicturesFrom(Refiller refiller) {
    this.refiller = refiller;
  }

  /** Whether it has read or prefetched an object that the cache lacked. */
  public final boolean hasMissed() {
    return misses > 0;
  }

  private void awaitPicture() {
    if (refiller != null) {
      refiller.awaitPicture(deadline());
    }
  }

  /** Makes this the page at hand. */
  public final void turnTo(long id) {
    checkMayRead(id);
    if (Ids.page(id) == pageId) {
      if (++readsInPage == DENSE_READS) {
        readAhead();
      }
      return;
    }
    checkOpen();
    trail.add(id);
    pageId = NO_PAGE; // Until all is done, in case the stack overflows and the caller reads on.
    page = cache.page(Ids.page(id));
    mayBeCold = page != null && page.lastUsed < clock;
    if (page != null) {
      page.touch(clock, cache.decodedShare.period());
      noteSeen(page);
      noteIfGuessed(page, id);
    } else {
      page = heldPage(Ids.page(id));
    }
    if (readsInPage >= DENSE_READS) {
      readAhead();
    }
    readsInPage = 1;
    pageId = Ids.page(id);
  }

  protected final boolean isOnPulledPage() {
    return page != null && page.isPulled();
  }

  /** Points the cursor at an object of the page at hand, if that page has what is needed. */
  public final boolean isCached(long id, Need need) {
    assert viewLock.isHeld() : "A cursor is valid only under its view's lock";
    Page current = page;
    return current != null
        && current.find(Ids.slot(id), snapshot, at)
        && (at.length != Cursor.WITHHELD || need != Need.VALUE);
  }

  /** Leaves the page at hand as it is, and reads ahead nothing, since no bytes are needed. */
  @Override
  final @Nullable Object readDecoded(long id, Decoder<?> decoder) {
    Page holder = cache.page(Ids.page(id));
    if (holder == null || ended) {
      return null;
    }
    Object value = holder.decodedAt(Ids.slot(id), snapshot, decoder);
    if (value == null || !tryToNoteRead(id, holder)) {
      return null;
    }
    trail.add(id);
    holder.touch(clock, cache.decodedShare.period());
    holder.noteRead(Ids.slot(id));
    noteSeen(holder);
    countHit(id);
    return value;
  }

  @Override
  final boolean isHead(Page holder, long id, long number) {
    return holder.peek(Ids.slot(id), head) == number;
  }

  @Override
  final @Nullable Object decodedApart(long id, Decoder<?> decoder) {
    return values.get(id, at, decoder);
  }

  @Override
  final <T> void keepApart(long id, Decoder<T> decoder, T value) {
    values.put(id, at, decoder, value);
  }

  @Override
  final <T> void keepIfRecurring(long id, Decoder<T> decoder, T value) {
    if (values.recurs(id, at.length)) {
      keepApart(id, decoder, value);
    }
  }

  /** Notes a read of an object that is current on this page, unless that needs it located. */
  protected boolean tryToNoteRead(long id, Page holder) {
    return false;
  }

  public final void countHit(long id) {
    if (prefetched == null || !prefetched.remove(id)) {
      hits++;
    }
  }

  /** Points the cursor at an object of the page at hand, the slow way. */
  public final void load(long id, Need need) {
    if (uncached instanceof UncachedBatch batch
        && batch.isAt(id)
        && (batch.hasBegun()
            || (!isKept(id, need) && session.callInOrder(cache.store::hasOverflowed)))) {
      loadUncached(batch, id);
      return;
    }
    if (unfinished instanceof Hint hint && !isKept(id, need) && !hasOldCopy(id)) {
      unfinished = hint.onMiss(id, stretch -> prefetch(stretch, hint::admit)) ? hint : null;
    }
    if (isKept(id, need)) {
      countHit(id);
    } else {
      persist(() -> tryToLoad(id, need));
      awaitPicture();
    }
  }

  private void loadUncached(UncachedBatch batch, long id) {
    if (!batch.has(id, snapshot)) {
      persist(() -> batch.fetch(new PastReads(session, fetcher, cache, this::deadline), snapshot));
    }
    page = null;
    at.pointAt(batch.take(id));
    countMiss(id);
  }

  private void countMiss(long id) {
    if (prefetched == null || !prefetched.remove(id)) {
      misses++;
    }
  }

  /** Fetches at the snapshot, also while the replicas that have its versions are silent. */
  final void persist(Runnable fetch) {
    session.runInOrder(() -> cache.views.onQuiet(this));
    fetcher.persist(fetch, this::deadline, this::escape);
  }

  /** When a wait for the cluster that begins now must end. */
  protected Deadline deadline() {
    return fetcher.newDeadline();
  }

  /** Whether a miss may move the snapshot on. */
  protected boolean mayAdvance() {
    return false;
  }

  /** Moves on, if it can, when the cache has only a newer version of an object to be read. */
  protected void advanceIfReplaced(long id) {}

  /** Tries to leave a snapshot whose versions were not found, and tells whether it did. */
  public boolean escape() {
    return false;
  }

  /** Tells the servers of the view's pin without waiting for the next heartbeat. */
  public final void announcePin() {
    session.announcePins();
  }

  /** What has been read, if this view keeps a record. */
  protected @Nullable PageMasks readSet() {
    return null;
  }

  /** Points the cursor at a version that this view has fetched and still holds, if there is one. */
  private boolean isKept(long id, Need need) {
    page = heldPage(Ids.page(id));
    if (isCached(id, need)) {
      return true;
    } else if (keptCopy(id) instanceof Copy copy && !(need == Need.VALUE && copy.isWithheld())) {
      page = null;
      at.pointAt(copy);
      return true;
    }
    return false;
  }

  private @Nullable Copy keptCopy(long id) {
    HeldPages own = held;
    Copy copy = refetched.find(id, snapshot);
    return copy != null || own == null || own.copies.arrivedBytes() == 0
        ? copy
        : session.<@Nullable Copy>callInOrder(() -> own.copies.find(id, snapshot));
  }

  private long oldArrivedBytes() {
    return held == null ? 0 : held.copies.arrivedBytes();
  }

  /** Whether the cache has a replaced version, with its value, that the page at hand lacks. */
  private boolean hasOldCopy(long id) {
    return session.callInOrder(
        () -> cache.find(id, snapshot) instanceof Copy copy && !copy.isWithheld());
  }

  private @Nullable Page heldPage(long id) {
    HeldPages pages = held;
    return pages == null ? null : session.<@Nullable Page>callInOrder(() -> pages.get(id));
  }

  private HeldPages held() {
    held = held == null ? cache.store.newHeldPages() : held;
    return held;
  }

  private void noteSeen(Page holder) {
    newestSeen = Math.max(newestSeen, holder.newest());
  }

  private void noteIfGuessed(Page holder, long id) {
    if ((holder.guessedSlots & Ids.bit(id)) != 0) {
      fetcher.readAhead.onRead(cache, holder, id);
    }
  }

  /** Counts a miss of the object that is being located, and tells whether to guess around it. */
  final boolean guessesOnMiss() {
    return !at.isSparse || ++sparseMisses > MANY_SPARSE_MISSES;
  }

  private void tryToLoad(long id, Need need) {
    Fetcher.Found found = fetcher.load(this, id, need == Need.VALUE, held()::claim);
    page = found.page();
    if (page != null) {
      noteSeen(page);
      noteIfGuessed(page, id);
    }
    at.pointAt(found.copy());
    if (!found.waited()) {
      countHit(id);
    } else {
      countMiss(id);
      refetched.onFetched(id, found.copy(), snapshot);
    }
  }

  @Override
  public final List<byte @Nullable []> getMany(long... ids) {
    long outer = viewLock.acquire();
    try {
      List<byte @Nullable []> found = new ArrayList<>(ids.length);
      follow(ids, batchBytes());
      if (cache.budgetBytes() <= TINY_CACHE_BYTES) {
        uncached = new UncachedBatch(ids, found::size);
      }
      while (found.size() < ids.length) {
        int to = Math.min(ids.length, found.size() + OVERLAPPED_READS);
        readAhead(ids, found.size(), to);
        while (found.size() < to) {
          found.add(get(ids[found.size()]));
        }
      }
      return found;
    } finally {
      uncached = null;
      viewLock.holder = outer;
    }
  }

  @Override
  public final void prefetch(long... ids) {
    long outer = viewLock.acquire();
    try {
      follow(ids.clone(), Math.max(HeldPages.MAX_BYTES, cache.budget.room() / 2));
      readAhead(ids, 0, Math.min(ids.length, OVERLAPPED_READS));
    } finally {
      viewLock.holder = outer;
    }
  }

  /** How much can be prefetched at once and still be there when it is read. */
  final long batchBytes() {
    return Math.max(Limits.PAGE_FILL_BYTES, cache.budgetBytes() / STRETCH_SHARE);
  }

  public final void prefetch(PageMasks wanted) {
    prefetch(wanted, all -> all);
  }

  @Override
  final void prefetchBuckets(long[] buckets) {
    PageMasks lacking = new PageMasks();
    for (long id : buckets) {
      if (!(cache.page(Ids.page(id)) instanceof Page holder
          && holder.find(Ids.slot(id), snapshot, head)
          && head.length != Cursor.WITHHELD)) {
        lacking.add(id);
      }
    }
    if (lacking.pageCount() > 1) {
      prefetch(lacking);
    }
  }

  /** The same, but fetches no large value. */
  public final void prefetchVersions(PageMasks wanted) {
    prefetch(wanted, all -> 0);
  }

  private void follow(long[] ids, long limitBytes) {
    checkOpen();
    if (isOffline()) {
      return;
    }
    Hint hint = new Hint(cache, ids, limitBytes, this::oldArrivedBytes);
    if (hint.start(stretch -> prefetch(stretch, hint::admit))) {
      unfinished = hint;
    }
  }

  private void prefetch(PageMasks wanted, IntUnaryOperator largeValues) {
    checkOpen();
    if (isOffline()) {
      return;
    }
    long start = session.platform.nanoTime();
    tryOnline(() -> persist(() -> tryToPrefetch(wanted, largeValues)));
    awaitPicture();
    waitedNanos += session.platform.nanoTime() - start;
  }

  /** Does a step that may need the cluster. An edit does the other if no node can be reached. */
  public <T> T onlineOrElse(Supplier<T> online, Supplier<T> offline) {
    return online.get();
  }

  /** The same for a step that an edit can do without. */
  public final void tryOnline(Runnable step) {
    onlineOrElse(
        () -> {
          step.run();
          return true;
        },
        () -> false);
  }

  private void tryToPrefetch(PageMasks wanted, IntUnaryOperator largeValues) {
    PageMasks lacking =
        fetcher.prefetch(cache, snapshot, wanted, at.isSparse, held(), largeValues, this::deadline);
    if (cache.picture.isKept()) {
      session.runInOrder(() -> notePrefetched(wanted));
    }
    if (lacking.pageCount() > 0) {
      misses += lacking.size();
      prefetched = prefetched == null ? new PageMasks() : prefetched;
      prefetched.addAll(lacking);
    }
  }

  private void notePrefetched(PageMasks objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      cache.picture.onUsed(objects.page(i), objects.mask(i), snapshot);
      if (cache.page(objects.page(i)) instanceof Page holder) {
        noteSeen(holder);
      }
    }
  }

  /** Ends the reading. Does nothing the second time. */
  public final void endReading() {
    long outer = viewLock.acquire();
    try {
      if (!ended) {
        ended = true;
        endedNanos = session.platform.nanoTime();
        pageId = NO_PAGE;
        page = null;
        unfinished = null;
        values.clear();
        refetched.clear();
        if (held != null) {
          session.runInOrder(held::close);
        }
        session.closeReader(cache, this);
        if (cache.picture.isKept()) {
          session.runInOrder(() -> cache.picture.onRead(Math.min(newestSeen, snapshot)));
        }
        cache.decodedShare.report(decodes);
        session.counters.onReads(hits, misses);
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  /** Ends the reading where no commit follows. Does nothing if it has ended. */
  protected final void closeReading() {
    long outer = viewLock.acquire();
    try {
      if (!ended) {
        endReading();
        awaitPicture();
      }
    } finally {
      viewLock.holder = outer;
    }
  }

  public final boolean hasEnded() {
    return ended;
  }

  /** When the reading ended, or now if it has not. */
  public final long endedNanos() {
    return ended ? endedNanos : session.platform.nanoTime();
  }

  @Override
  public final void checkOpen() {
    if (ended) {
      throw new IllegalStateException("This transaction or snapshot has ended");
    }
  }

  /** Memory gives a whole page in the time of a few objects that are read one after another. */
  private void readAhead() {
    if (mayBeCold && page != null) {
      mayBeCold = false;
      loaded += page.packed().readAhead();
    }
  }

  /**
   * Loads those of these objects that are the first on their pages. Each pass takes one step for
   * all of them, so that its loads do not wait for one another.
   */
  private void readAhead(long[] ids, int from, int to) {
    long cold = 0;
    int sum = 0;
    for (int i = from; i < to; i++) {
      boolean turns = i == from || Ids.page(ids[i]) != Ids.page(ids[i - 1]);
      if (turns && cache.page(Ids.page(ids[i])) instanceof Page next && next.lastUsed < clock) {
        cold |= 1L << (i - from);
        sum += (int) next.packed().entry(Ids.slot(ids[i]));
      }
    }
    for (; cold != 0; cold &= cold - 1) {
      long id = ids[from + Long.numberOfTrailingZeros(cold)];
      if (cache.page(Ids.page(id)) instanceof Page next) {
        Packed packed = next.packed();
        sum += packed.readAhead(packed.entry(Ids.slot(id)));
      }
    }
    loaded += sum;
  }
}
