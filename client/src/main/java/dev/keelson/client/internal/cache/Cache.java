package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Rights;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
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
 * <p>This class says where the cache stands and what it knows there. Its parts do the rest: {@link
 * #updates} puts versions in, {@link #store} keeps them within the budget, and {@link #tracking}
 * follows which pages the gateway pushes.
 *
 * <p>{@link #page}, {@link #through} and {@link #isVoid} need no lock. All else needs the client's,
 * and so does looking at a page's heads, unless an open view does it.
 */
public final class Cache {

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

  public final SpareSets spares = new SpareSets();
  public final WatchedObjects watched = new WatchedObjects();
  public final OpenViews views;
  public final Tracking tracking;
  public final PageCache store;
  public final PageUpdates updates;

  public final PullPolicy pullPolicy;
  public final Granularity granularity;

  public final DecodedShare decodedShare;

  public final Budget budget;
  public final ValueFormat format;

  private final long budgetBytes;
  private final PageTable pages = new PageTable();

  /** The database's identity, or 0 while the cache belongs to none. */
  private long identity;

  /** The epoch in which the cache reached {@link #through} (I10). */
  private long epoch;

  /**
   * The commit number at which the cache stands. Once a view has used the cache, it never falls.
   */
  private volatile long through;

  private volatile boolean isVoid;

  /** The last commit that this history shares with that of the pages that it is restored from. */
  private long sharedThrough = Long.MAX_VALUE;

  /** The identity of the earliest database that restores have led from, or 0 if not known yet. */
  public volatile long origin;

  private volatile @Nullable Rights rights;

  /** Those of the run that saved the cache file, or null if they cannot be read. */
  private volatile @Nullable Rights remembered = Rights.FULL;

  public Cache(long budgetBytes) {
    this(budgetBytes, ValueFormat.OPAQUE, () -> false);
  }

  /** A simulation forces pulls, which its small pages and short runs would seldom earn. */
  public Cache(long budgetBytes, ValueFormat format, BooleanSupplier forcesPull) {
    this(new Budget(budgetBytes), format, forcesPull);
  }

  private Cache(Budget budget, ValueFormat format, BooleanSupplier forcesPull) {
    this.format = format;
    this.pullPolicy = new PullPolicy(forcesPull);
    this.budget = budget;
    this.budgetBytes = budget.cacheBytes();
    this.decodedShare = new DecodedShare(pages, budgetBytes);
    this.granularity = new Granularity(pages, budgetBytes);
    ArrayPool pool = new ArrayPool(budgetBytes / PageCache.POOL_SHARE);
    views = new OpenViews(pool);
    tracking = new Tracking(pages, pullPolicy, views, watched, picture, this::through);
    store =
        new PageCache(
            pages,
            budget,
            pool,
            views,
            tracking,
            watched,
            offlinePins,
            picture,
            granularity,
            decodedShare);
    updates =
        new PageUpdates(
            pages,
            store,
            tracking,
            views,
            watched,
            pullPolicy,
            granularity,
            picture,
            unloaded,
            this::through);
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

  /** Whether it replaced a cache whose history it shares up to a take-over. */
  public boolean followsTakeOver() {
    return sharedThrough != Long.MAX_VALUE;
  }

  /** As the cluster last told them. Needs no lock. */
  public Rights rights() {
    return Objects.requireNonNullElse(rights, Rights.FULL);
  }

  /** Null until the cluster has told them. */
  public @Nullable Rights toldRights() {
    return rights;
  }

  /**
   * Like {@link #rights}, but an earlier run's until then. They place new objects, and find roots.
   */
  public Rights knownRights() {
    Rights told = rights;
    return told != null ? told : Objects.requireNonNullElse(remembered, Rights.FULL);
  }

  /** The pages in which this client looks for roots. Needs no lock. */
  public List<Long> rootPages() {
    return knownRights().rootPages();
  }

  /** Whether {@link #knownRights} tells the area of each cached page. */
  public boolean knowsAreas() {
    return rights != null || remembered != null;
  }

  public void remember(@Nullable Rights earlier) {
    remembered = earlier;
  }

  /** Erases the pages that these do not allow. None of those may be tracked. */
  public void setRights(Rights later) {
    if (later.isRestricted()) {
      pages.all().stream().filter(page -> !later.mayRead(page.id)).toList().forEach(store::drop);
      unloaded.removeIf(page -> !later.mayRead(page));
    }
    rights = later;
  }

  public long identity() {
    return identity;
  }

  public long epoch() {
    return epoch;
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  public List<Page> pages() {
    return pages.all();
  }

  /** Begins a transaction that may have several attempts. Needs no lock. */
  public PullPolicy.Use beginUse() {
    return pullPolicy.beginUse(views.clock() + 1);
  }

  /** Ends a view, and drops the old copies if nobody else can need any. */
  public void close(Reader reader) {
    views.close(reader);
    store.onViewClosed();
  }

  /** The object's version at the snapshot, if the cache knows it. */
  public @Nullable Copy find(long id, long snapshot) {
    Page page = pages.get(Ids.page(id));
    Copy head =
        page != null && snapshot <= page.verified() && page.number(Ids.slot(id)) <= snapshot
            ? page.head(Ids.slot(id))
            : null;
    Copy old = head == null || head.isWithheld() ? store.oldCopies().find(id, snapshot) : null;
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

  /** Places a cache that no view has used yet. */
  public void moveTo(long identity, long epoch, long number) {
    this.identity = identity;
    this.epoch = epoch;
    this.through = number;
  }

  /** Moves the cache to an answer's number. */
  public void advance(Answer.Changes changes) {
    if (changes.through() < through) {
      throw new MalformedException(
          "the gateway went back from " + through + " to " + changes.through());
    }
    Set<Page> changed = updates.push(changes);
    epoch = changes.epoch();
    through = changes.through();
    for (Page page : changed) {
      store.settle(page);
      tracking.considerPulling(page);
    }
    store.tidy();
  }

  /**
   * Recovers from an error half-way through a change, after which the session was not used again.
   * Every page is right as far as {@link #through}, since readers may look at any step of a change.
   */
  public void mend() {
    store.mend();
    tracking.onGap();
    store.trim();
  }

  /**
   * Leaves all values to the collector, since timers and the application may point at the cache for
   * long. No session may be open: a view that has a page at hand can go on reading it.
   */
  public void clear() {
    unloaded.end();
    store.clear();
    tracking.clearUnverified();
    picture.indexes.clear();
  }

  /**
   * Empties this cache, and returns another in its place. If their histories are the same up to a
   * commit, the new cache takes over the versions up to there, unverified (I6), and the rest of the
   * cache file.
   */
  public Cache replace(long shared) {
    isVoid = true;
    ArrayDeque<Page> kept = new ArrayDeque<>(shared == 0 ? List.of() : pages.byRecency());
    Unloaded pending = unloaded.take();
    clear();
    Cache next = new Cache(budget, format, pullPolicy.isForced);
    next.watched.addAll(watched);
    if (picture.isKept()) {
      next.picture.keepFrom(0);
    }
    if (shared != 0) {
      next.sharedThrough = Math.min(shared, pending.isLoading() ? sharedThrough : shared);
      next.unloaded.takeOver(pending);
      while (kept.poll() instanceof Page page) {
        next.restore(page.id, page.verified(), page.known(), 0, Heads.versionsOf(page));
      }
    }
    return next;
  }

  /**
   * Adds a page of the cache file or of the last cache, without what a take-over has lost of it.
   */
  public void restore(long id, long verified, long known, long lost, List<Version> versions) {
    long later = 0;
    for (Version version : versions) {
      later |= version.number() > sharedThrough ? Ids.bit(version.id()) : 0;
    }
    if (later == 0 || (known & ~later) != 0) {
      updates.restore(
          id, Math.min(verified, sharedThrough), known & ~later, lost | later, versions);
    }
  }

  /** Watches these slots of a page, in place of any others. */
  public void setWatched(long pageId, long slots) {
    if (watched.set(pageId, slots) && pages.get(pageId) instanceof Page page) {
      store.account(page);
    }
  }

  int pageCount() {
    return pages.size();
  }
}
