package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.Budget;
import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one history of one database. Every answer moves it to a later commit number, {@link
 * #through}, and a view's snapshot is always a number at which it once stood.
 *
 * <p>Every copy has a range of numbers over which it is known to be current (I5). For a head that
 * ends at its page's verified number, which keeps up with the cache while the gateway tracks the
 * page and is frozen when that stops, for whatever reason. So eviction, a pulled page, a new
 * session and the cache file are all one case: ask what has changed since the frozen number (I6).
 *
 * <p>A page may know only some of its slots. They share its verified number, and while it is
 * tracked the gateway tracks at least those.
 *
 * <p>{@link #page}, {@link #through} and {@link #isVoid} need no lock. All else needs the client's,
 * and so does looking at a page's heads, unless an open view does it.
 */
public final class Cache {
  private static final int HOT_READ_TRANSACTIONS = 16;
  private static final int OLD_COPIES_SHARE = 8;
  private static final int POOL_SHARE = 64;
  private static final int LAST_ROOM_SHARE = 8;
  private static final int MAX_TO_REFRESH = 1024;
  private static final int MAX_TO_TIDY = 256;

  /** An open view, for which superseded copies are kept. */
  public interface Reader {
    /** Sets its snapshot. */
    void moveTo(long number);

    long snapshot();

    /** Whether the servers should keep the versions at its snapshot too. */
    boolean needsPin(long nowNanos);

    /** Whether it may move on to pages past its snapshot. A hint, which any thread may ask for. */
    default boolean wantsLaterPages() {
      return false;
    }

    /** The cache's clock when it began. */
    default long clock() {
      return 0;
    }
  }

  /** A query, and the copy that its {@code since} names if it asks for a delta. */
  public record Ask(PageQuery query, @Nullable Copy base) {}

  public final OfflinePins offlinePins = new OfflinePins();

  public final OfflinePicture picture = new OfflinePicture(this);

  public final Unloaded unloaded = new Unloaded();

  public final OrdinaryObjects ordinary = new OrdinaryObjects();

  public final PullPolicy pullPolicy;
  public final Granularity granularity;

  public final DecodedShare decodedShare;

  public final Budget budget;

  private final long budgetBytes;
  private final PageTable pages = new PageTable();
  private Eviction eviction = new Eviction();
  private OldCopies oldCopies = newOldCopies();
  private final ArrayPool pool;

  /** The open views, the oldest first. */
  private final Map<Reader, ArrayPool.Epochs> readers = new LinkedHashMap<>();

  /** Objects that the gateway may still track though the cache no longer follows them. */
  private PageMasks toForget = new PageMasks();

  /** Whether a pulled page is among them. */
  private boolean hasPulled;

  /** Pages that a gap left unverified, the most recently used first. */
  private final LinkedHashSet<Long> toVerify = new LinkedHashSet<>();

  /** Tracked pages with changes that came without their values, the latest last. */
  private final LinkedHashSet<Long> toRefresh = new LinkedHashSet<>();

  /** Pages that changed under an open view, and are best packed when there is none. */
  private final ArrayDeque<Long> toTidy = new ArrayDeque<>();

  private final AtomicReference<@Nullable PageMasks> spareReadSet = new AtomicReference<>();
  private final AtomicReference<@Nullable SeenVersions> spareSeen = new AtomicReference<>();

  /** The watched slots of each page that has any. */
  private final Map<Long, Long> watched = new HashMap<>();

  private @Nullable PageMasks watchedChanges;
  private volatile long arrivedBytes;
  private volatile long lastLargeBytes = Limits.SMALL_OBJECT_BYTES;
  private long lastHotRead;

  /** The {@link #clock} when the hot object {@link #lastHotRead} was read. */
  private long lastHotReadAt;

  /** The database's identity, or 0 while the cache belongs to none. */
  private long identity;

  /** The epoch in which the cache reached {@link #through} (I10). */
  private long epoch;

  /**
   * The commit number at which the cache stands. Once a view has used the cache, it never falls.
   */
  private volatile long through;

  private volatile boolean isVoid;

  /** The identity of the earliest database that restores have led from, or 0 if not known yet. */
  public volatile long origin;

  /** Counts the views that have begun. Recency and heat are measured in it. */
  private long clock = 1;

  public Cache(long budgetBytes) {
    this(budgetBytes, () -> false);
  }

  /** A simulation forces pulls, which its small pages and short runs would seldom earn. */
  public Cache(long budgetBytes, BooleanSupplier forcesPull) {
    this(new Budget(budgetBytes), forcesPull);
  }

  private Cache(Budget budget, BooleanSupplier forcesPull) {
    this.pullPolicy = new PullPolicy(forcesPull);
    this.budget = budget;
    this.budgetBytes = budget.cacheBytes();
    this.pool = new ArrayPool(budgetBytes / POOL_SHARE);
    this.decodedShare = new DecodedShare(pages, budgetBytes);
    this.granularity = new Granularity(pages, budgetBytes);
  }

  public @Nullable Page page(long id) {
    return pages.get(id);
  }

  /** Makes it quicker to look at these pages next. */
  public void expect(int count, IntToLongFunction ids) {
    pages.load(count, ids, false);
  }

  /** Makes it quicker to add objects to these pages next. */
  public void expectToChange(int count, IntToLongFunction ids) {
    pages.load(count, ids, true);
  }

  public long through() {
    return through;
  }

  /** Whether the database has turned out to have another history (I10). */
  public boolean isVoid() {
    return isVoid;
  }

  public long identity() {
    return identity;
  }

  public long epoch() {
    return epoch;
  }

  public long clock() {
    return clock;
  }

  public long budgetBytes() {
    return budgetBytes;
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

  /** About how much fetching has brought, ever. Needs no lock. */
  public long arrivedBytes() {
    return arrivedBytes;
  }

  /** The size of the last large value that came, as a guess at the next. Needs no lock. */
  public long lastLargeBytes() {
    return lastLargeBytes;
  }

  public List<Page> pages() {
    return pages.all();
  }

  /** All pages, the most recently used first. */
  public List<Page> byRecency() {
    record Used(Page page, long at) {} // Readers go on changing the pages during the sort.
    return pages.all().stream()
        .map(page -> new Used(page, page.lastUsed))
        .sorted(Comparator.comparingLong(Used::at).reversed())
        .map(Used::page)
        .toList();
  }

  /** Notes a read of a hot object. Like {@link #likelyHotObject}, a hint that needs no lock. */
  public void noteHotRead(long id, long readAt) {
    lastHotRead = id;
    lastHotReadAt = readAt;
  }

  /** A hot object that the next transaction may well read, or 0. */
  public long likelyHotObject() {
    return clock - lastHotReadAt <= HOT_READ_TRANSACTIONS ? lastHotRead : 0;
  }

  // Views.

  /** Registers a view and returns its tick of the clock. */
  public long open(Reader reader) {
    readers.put(reader, pool.onOpened());
    return ++clock;
  }

  /** Begins a transaction that may have several attempts. Needs no lock. */
  public PullPolicy.Use beginUse() {
    return pullPolicy.beginUse(clock + 1);
  }

  /** The view is between two reads, so no cursor of its own points into a page. */
  public void onQuiet(Reader reader) {
    if (readers.get(reader) instanceof ArrayPool.Epochs epochs) {
      pool.onQuiet(epochs);
      pool.free(readers.values());
    }
  }

  public void close(Reader reader) {
    readers.remove(reader);
    pool.free(readers.values());
    if (!keepsOldCopies()) {
      oldCopies.dropUnneeded();
    }
  }

  public HeldPages newHeldPages() {
    return new HeldPages(budget.heldPages, pool);
  }

  public boolean hasReaders() {
    return !readers.isEmpty();
  }

  /** Whether all open views could use pages that are newer than their snapshots. */
  public boolean mayReadersAdvance() {
    return readers.keySet().stream().allMatch(Reader::wantsLaterPages);
  }

  /** Whether an open view's snapshot is in this range, both ends included. */
  boolean hasReaderIn(long from, long to) {
    for (Reader reader : readers.keySet()) {
      long snapshot = reader.snapshot();
      if (from <= snapshot && snapshot <= to) {
        return true;
      }
    }
    return false;
  }

  /** An empty read set, which allocates nothing as it fills if one was given back. No lock. */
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

  public long[] pins(long nowNanos) {
    if (readers.isEmpty()) {
      return new long[0];
    }
    return readers.keySet().stream()
        .filter(reader -> reader.needsPin(nowNanos))
        .mapToLong(Reader::snapshot)
        .sorted()
        .distinct()
        .limit(Limits.HEARTBEAT_PINS)
        .toArray();
  }

  public void dropUnneededCopies() {
    if (readers.isEmpty()) {
      picture.indexes.forgetEndedViews();
    }
    oldCopies.dropUnneeded();
  }

  /** The object's version at the snapshot, if the cache knows it. */
  public @Nullable Copy find(long id, long snapshot) {
    Page page = pages.get(Ids.page(id));
    Copy head =
        page != null && snapshot <= page.verified() && page.number(Ids.slot(id)) <= snapshot
            ? page.head(Ids.slot(id))
            : null;
    Copy old = head == null || head.isWithheld() ? oldCopies.find(id, snapshot) : null;
    return old == null || (head != null && old.isWithheld()) ? head : old;
  }

  /** Those of these slots that the page knows, but whose values at the snapshot are not cached. */
  public long withoutValues(Page page, long snapshot, long slots) {
    long lacking = 0;
    for (long rest = slots & page.doubtfulSlots(snapshot); rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      if (page.number(slot) > snapshot || page.length(slot) == Cursor.WITHHELD) {
        Copy copy = find(Ids.of(page.id, slot), snapshot);
        lacking |= copy == null || copy.isWithheld() ? 1L << slot : 0;
      }
    }
    return lacking;
  }

  public void keepDecoded(long id, long number, Object decoder, Object value, long bytes) {
    if (decodedShare.renew()) {
      eviction.onNewPeriod();
      // What is kept whole for offline work is worth more than any decoded value.
      decodedShare.hasColdPages = eviction.hasOverflowed() || !picture.isKept();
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

  // Sessions.

  /** Places a cache that no view has used yet. */
  public void moveTo(long identity, long epoch, long number) {
    this.identity = identity;
    this.epoch = epoch;
    this.through = number;
  }

  /** Freezes every page, because the session that tracked them has ended. */
  public void onGap() {
    for (Page page : byRecency().reversed()) {
      if (page.isTracked()) {
        page.setVerified(through);
        toVerify.addFirst(page.id);
        picture.onChanged(page.id);
      }
    }
    toVerify.removeIf(id -> pages.get(id) == null);
    toForget.clear();
  }

  /**
   * Recovers from an error half-way through a change, after which the session was not used again.
   * Every page is right as far as {@link #through}, since readers may look at any step of a change.
   * The sizes and the eviction queues are rebuilt.
   */
  public void mend() {
    oldCopies = newOldCopies();
    pool.clear();
    pages.recount();
    eviction = new Eviction();
    for (Page page : byRecency().reversed()) {
      page.mend();
      account(page);
      toVerify.addFirst(page.id);
    }
    onGap();
    trim();
  }

  /**
   * Leaves all values to the collector, since timers and the application may point at the cache for
   * long. No session may be open: a view that has a page at hand can go on reading it.
   */
  public void clear() {
    unloaded.end();
    pages.clear();
    eviction = new Eviction();
    oldCopies = newOldCopies();
    pool.clear();
    toVerify.clear();
    picture.indexes.clear();
  }

  /** Empties this cache, and returns another in its place. */
  public Cache replace() {
    isVoid = true;
    clear();
    Cache next = new Cache(budget, pullPolicy.isForced);
    next.watched.putAll(watched);
    if (picture.isKept()) {
      next.picture.keepFrom(0);
    }
    return next;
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

  // Watches. A watched page stays tracked: it is never pulled, and eviction takes only its values.

  public long watchedSlots(long page) {
    return watched.isEmpty() ? 0 : watched.getOrDefault(page, 0L);
  }

  public void setWatched(long pageId, long slots) {
    if (slots != 0) {
      watched.put(pageId, slots);
    } else if (watched.remove(pageId) != null && pages.get(pageId) instanceof Page page) {
      account(page);
    }
  }

  /** The watched objects that have changed since the last time that this was asked, if any. */
  public @Nullable PageMasks takeWatchedChanges() {
    PageMasks changes = watchedChanges;
    watchedChanges = null;
    return changes;
  }

  // Answers. Their changes come first, then their reply, then trim().

  public void advance(Answer.Changes changes) {
    if (changes.through() < through) {
      throw new MalformedException(
          "the gateway went back from " + through + " to " + changes.through());
    }
    Set<Page> changed = changes.versions().isEmpty() ? Set.of() : new LinkedHashSet<>();
    PageMasks hot = new PageMasks();
    changes.hot().forEach(object -> hot.add(object.id()));
    for (Version version : changes.versions()) {
      Page page = pages.get(Ids.page(version.id()));
      if (page != null && page.isTracked() && (page.known() & Ids.bit(version.id())) != 0) {
        supersede(page, version, through);
        changed.add(page);
        pullPolicy.onPushed(page, version, hot.contains(version.id()), changes.through());
        if (page.length(Ids.slot(version.id())) == Cursor.WITHHELD && !isLongUnread(page)) {
          toRefresh.addLast(page.id);
        }
      }
    }
    while (toRefresh.size() > MAX_TO_REFRESH) {
      toRefresh.removeFirst();
    }
    epoch = changes.epoch();
    through = changes.through();
    for (Page page : changed) {
      settle(page);
      if (pullPolicy.shouldPull(page, clock) && !staysPushed(page) && !isInUse(page)) {
        pull(page);
      }
    }
    while (readers.isEmpty() && !toTidy.isEmpty()) {
      if (pages.get(toTidy.removeFirst()) instanceof Page page) {
        settle(page);
      }
    }
  }

  /** Takes in what was fetched at a snapshot, whatever has happened to the page meanwhile. */
  public void install(long snapshot, Ask ask, PageImage image) {
    PageQuery query = ask.query();
    Page page = pages.get(query.page());
    count(image, page == null);
    boolean adds = query.since() == 0 && query.track() && query.mask() != 0;
    if (page == null && adds && !unloaded.contains(query.page())) {
      page = addEmpty(query.page(), snapshot);
    } else if (page == null) {
      offerAll(snapshot, ask, image, query.mask());
      forget(query.page(), image.tracked() ? query.mask() : 0);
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
      toVerify.add(page.id); // The snapshot may have been too old to track from.
    }
    if (image.tracked()) {
      if (covers && page.verified() >= snapshot) {
        verify(page, Page.TRACKED, image.later());
        pullPolicy.onTracked(page, image, clock);
        page.pulled = false;
      }
      long followed = page.isTracked() ? page.known() : 0;
      long before = toForget.maskOf(page.id);
      long after = (before | query.mask()) & ~followed;
      if (after != before) {
        toForget.setAt(toForget.indexOf(page.id), after);
      }
    }
    settle(page);
  }

  /** Takes in a version that is current at this number. */
  public void offer(long id, Copy copy, long currentAt) {
    Page page = pages.get(Ids.page(id));
    int slot = Ids.slot(id);
    byte[] value = copy.value();
    boolean isHead = page != null && page.number(slot) == copy.number();
    if (page != null && isHead && value != null && page.length(slot) == Cursor.WITHHELD) {
      page.setHead(slot, page.head(slot).filled(value));
      account(page);
    }
    if (page == null || !isHead || page.verified() < currentAt) {
      oldCopies.offer(id, copy, currentAt);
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
    for (int from = 0, to = 0; from < writes.size() && number <= through; from = to) {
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
        add(pageId, number, wasEmpty.test(pageId) ? Ids.ALL_SLOTS : slots, versions).uses = 1;
      }
    }
  }

  int pageCount() {
    return pages.size();
  }

  /**
   * Like {@link #committed}, for one that was in doubt. Its values are fetched like any others.
   *
   * @param written the objects that it gave values
   * @param changed those and the ones that it deleted, or null if they are unknown
   */
  public void committedWithoutValues(long number, ObjectSet written, @Nullable ObjectSet changed) {
    picture.onOwnCommit(number, changed);
    for (int i = 0; i < written.pageCount() && picture.isKept() && number <= through; i++) {
      long pageId = written.page(i);
      Page page = pages.get(pageId);
      if (page == null && !unloaded.contains(pageId)) {
        List<Version> versions = new ArrayList<>();
        for (long rest = written.mask(i); rest != 0; rest &= rest - 1) {
          versions.add(Version.withheld(Ids.of(pageId, Long.numberOfTrailingZeros(rest)), number));
        }
        page = add(pageId, number, written.mask(i), versions);
      }
      if (page != null) {
        page.want(written.mask(i));
        settle(page);
      }
    }
    trim();
  }

  /** Adds a page that is not there, from the versions of its used slots at the verified number. */
  Page add(long id, long verified, List<Version> versions) {
    return add(id, verified, Ids.ALL_SLOTS, versions);
  }

  /** Whether a page of the cache file would displace nothing but decoded values. */
  public boolean savedPageFits(long bytes) {
    return bytes() - eviction.decodedBytes() + pool.bytes() + bytes <= budget.room();
  }

  /** Adds some slots of a page from the cache file. Pages come most recently used first. */
  public void restore(long id, long verified, long known, long lost, List<Version> versions) {
    Page page = add(id, verified, known, versions);
    page.want(lost);
    settle(page);
    page.lastUsed = -pages.size();
    page.saved = true;
    toVerify.add(id);
  }

  /** Evicts a page that is of no more use. */
  void drop(Page page) {
    remove(eviction.take(page));
  }

  /** Gets back within the budget. */
  public void trim() {
    picture.review();
    oldCopies.shrinkTo(budgetBytes / OLD_COPIES_SHARE);
    if (bytes() - eviction.decodedBytes() > budget.room() - budgetBytes / LAST_ROOM_SHARE) {
      granularity.onShortOfRoom();
    }
    while (isOverfull() && (eviction.dropDecoded() || evict())) {}
    pool.free(readers.values());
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
      thin(page, keep | watchedSlots(page.id));
    } else if (watchedSlots(page.id) != 0) {
      page.strip();
      picture.onChanged(page.id);
    } else {
      untrack(page);
      pages.remove(page);
      picture.onChanged(page.id);
      page.dropDecoded();
      if (page.holder == null || !page.holder.offer(page)) {
        pool.retire(page);
      }
    }
    return true;
  }

  private void thin(Page page, long keep) {
    forget(page.id, page.isTracked() ? page.known() & ~keep : 0);
    page.retain(keep);
    account(page);
  }

  private Page add(long id, long verified, long known, List<Version> versions) {
    Page page = addEmpty(id, verified);
    page.admit(known, Heads.of(known, versions));
    account(page);
    return page;
  }

  private Page addEmpty(long id, long verified) {
    Page page = new Page(id, verified, pool);
    page.lastUsed = clock - 1;
    page.readIn = decodedShare.period();
    pages.add(page);
    return page;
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
      Copy old = page.head(slot, mayBeBase || keepsOldCopies());
      oldCopies.offer(id, old, oldUntil);
      Copy next = Copy.of(version, old.withValue()).after(old, clock, isDifference);
      if (picture.isKept()) {
        picture.indexes.onReplaced(id, old, oldUntil, next);
      }
      page.setHead(slot, next);
      if ((watchedSlots(page.id) & Ids.bit(id)) != 0) {
        watchedChanges = watchedChanges == null ? new PageMasks() : watchedChanges;
        watchedChanges.add(id);
      }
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
    settle(page);
  }

  private static Version versionOf(Write write, long number) {
    return write.kind() == Write.Kind.DELETE
        ? Version.deleted(write.id(), number)
        : Version.value(write.id(), number, write.value());
  }

  private boolean keepsOldCopies() {
    return !readers.isEmpty() || !offlinePins.isEmpty() || picture.isKept();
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
    return hasReaderIn(from, to) ? OldCopies.Need.OPEN_VIEW : OldCopies.Need.NOBODY;
  }

  private boolean isLongUnread(Page page) {
    return clock - page.lastUsed > PullPolicy.COLD_TRANSACTIONS;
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
    return picture.isKept() || watchedSlots(page.id) != 0;
  }

  private boolean isInUse(Page page) {
    return pullPolicy.isInUse(page, clock, readers.keySet());
  }

  private void settle(Page page) {
    page.tidy(clock, readers.isEmpty());
    if (!readers.isEmpty() && page.hasPatches() && toTidy.size() < MAX_TO_TIDY) {
      toTidy.add(page.id);
    }
    account(page);
  }

  /** Follows every change of a page. */
  private void account(Page page) {
    eviction.charge(page);
    picture.onChanged(page.id);
  }

  private void untrack(Page page) {
    if (page.isTracked()) {
      page.setVerified(through);
      forget(page.id, Ids.ALL_SLOTS);
    }
  }

  private void forget(long page, long slots) {
    if (slots != 0) {
      toForget.addAt(toForget.indexOf(page), slots);
    }
  }
}
