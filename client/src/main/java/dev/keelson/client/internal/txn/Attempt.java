package dev.keelson.client.internal.txn;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cursor;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.client.internal.view.OnlineView;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a transaction's body: a view that remembers what it read, so that its snapshot can
 * advance. This class alone is a read-only attempt.
 *
 * <p>A read is still current at a later number exactly if the object's version there is no newer
 * than the snapshot. The cache can tell for each page that is verified that far, and the servers
 * for any other. So the check depends on no record of changes, and eviction, a gap or an hour's
 * pause cannot make it miss one (I5, I6).
 */
public class Attempt extends OnlineView {
  /** A connection that can watch objects from the snapshot of an attempt that has ended. */
  public interface Watching {
    /** Refuses inside a body, whose rerun would follow the query again. */
    void checkMayFollow();

    Watch watchSince(Attempt ended, ObjectSet objects, Runnable onChanged);

    /** A listener is about to be told what such an attempt has read. */
    void onReporting(Attempt ended);
  }

  /** In place of a read index's number, while none has been sent since the caller's call began. */
  static final long NO_READ_INDEX = Long.MAX_VALUE;

  /** In place of a read index's number, for an attempt that need not see the present. */
  public static final long ANY_PRESENT = -2;

  private static final long PIN_AFTER_NANOS = 1_000_000_000;

  /** Up to this many pages, a check is cheap enough for every miss. */
  private static final int CHEAP_CHECK_PAGES = 256;

  private static final int MAX_CONFLICTS = 4096;

  protected final PageMasks reads = cache.spares.takeReadSet();

  private boolean hasScannedFully;

  /** Its call's place among those that run, if it has one of its own. */
  ConcurrencyLimiter.@Nullable Permit permit;

  /** Is given the id of each commit before that is sent. */
  @Nullable Consumer<String> beforeCommit;

  /** Frees a commit's lane once the caller has the outcome, which the lane's next commit erases. */
  Executor onceAnswered = Runnable::run;

  /** The newer versions that are known to have replaced what was read. */
  final List<Version> conflicts = new ArrayList<>();

  /**
   * What it has lost on with no commit to name: a deferred commit replaces it, or readers hold it.
   */
  final PageMasks lostWithoutNumber = new PageMasks();

  /** Newer versions that a check has found of objects which were {@link #isReadInPart}. */
  private final List<Version> suspects = new ArrayList<>();

  /** The hot objects among those read. */
  final PageMasks hotReads = new PageMasks();

  /** How many nested reads have shown the snapshot's number, and may still read. */
  private volatile int nestedAtNumber;

  /** A number that covers every commit acknowledged before the caller's call began (I3). */
  private long present;

  /** Whether a read index came that was asked for once this run's body had ended. */
  private boolean isCommitAnswered;

  /** A read index that was asked for after this call will do. */
  private long afterCall = Request.Sync.NOW;

  /** Those that have probably changed since the cache last moved, or soon will. */
  private final ObjectSet hotObjects;

  /** As the body began. A group has one for each area that it may read. */
  public final List<Long> rootPages = cache.rootPages();

  private @Nullable Deadline deadline;
  private long indexedPage = NO_PAGE;
  private int pageIndex;
  private long hotSlots;
  private long firstHotRead;
  private int pagesAtLastCheck;
  private boolean risksHotCopies;
  private boolean hasFetched;

  /** Whether it has moved back, to where the old copy of a pulled page is current. */
  private boolean wentBack;

  /** Whether nothing but the read set ties the body to its snapshot. */
  private boolean isFreeToMove = true;

  /** The hot object whose newest value comes with the read index, or 0. */
  private long wantedWithIndex;

  private volatile boolean numberShown;
  private boolean mayRunAgain = true;
  private boolean interrupted;
  private BooleanSupplier mayMove = () -> true;
  private boolean leftBehind;
  private volatile boolean pinned;
  private @Nullable RecentSnapshot recent;

  Attempt(Session session, Fetcher fetcher, Cache cache, long present, ObjectSet hotObjects) {
    super(session, fetcher, cache);
    this.hotObjects = hotObjects;
    this.present = present;
  }

  @Override
  public void locate(long id, Need need) {
    turnTo(id);
    if (Ids.page(id) != indexedPage) {
      indexedPage = NO_PAGE; // Until all is done, as in turnTo.
      pageIndex = reads.indexOf(Ids.page(id));
      hotSlots = hotObjects.maskOf(Ids.page(id));
      indexedPage = Ids.page(id);
      if (isOnPulledPage() && reads.mask(pageIndex) == 0) {
        pull(id);
      }
    }
    boolean first = (reads.mask(pageIndex) & Ids.bit(id)) == 0 && need != Need.EXISTENCE;
    pointAtCommitted(id, need, first);
    if (first) {
      onFirstRead(id);
      reads.addAt(pageIndex, Ids.bit(id));
    }
  }

  @Override
  protected final void locateWithheld(long id) {
    turnTo(id);
    pointAtCommitted(id, Need.VALUE, false);
  }

  /** Points the cursor at an object of the page at hand, which may be read for the first time. */
  protected void pointAtCommitted(long id, Need need, boolean first) {
    if (isCached(id, need) && !(first && (hotSlots & Ids.bit(id)) != 0)) {
      countHit(id);
    } else {
      locateSlowly(id, need, first);
    }
  }

  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    int index = reads.indexOf(holder.id);
    if ((reads.mask(index) & Ids.bit(id)) == 0) {
      if (hotObjects.contains(id)) {
        return false;
      }
      onFirstRead(id);
      reads.addAt(index, Ids.bit(id));
    }
    return true;
  }

  /** Whether an error has left it unable to go on. One that only reads is never left so. */
  protected boolean isBroken() {
    return false;
  }

  /**
   * An attempt that stands never shows a stale number. All that it reads from then on is as of that
   * number.
   */
  @Override
  public final long commitNumber() {
    long outer = viewLock.acquire();
    try {
      beforeShowingNumber();
      if (!isConfirmed() && !isKnownStale()) {
        checkOpen();
        catchUp();
      }
      numberShown = true;
      return snapshot();
    } finally {
      viewLock.holder = outer;
    }
  }

  @Override
  protected final PageMasks readSet() {
    return reads;
  }

  @Override
  public boolean needsPin(long nowNanos) {
    return pinned || nowNanos - beganNanos >= PIN_AFTER_NANOS;
  }

  /**
   * If the attempt before lost its snapshot, this one is pinned now and is the body's last. After
   * one that was only stale, this one has no pin yet, and so may lose its snapshot once.
   */
  final void follow(Attempt earlier) {
    if (earlier.interrupted) {
      mayRunAgain = false;
      pinned = true;
      announcePin();
    }
  }

  /** Lets a read-only attempt take its place at any moment from now on, and not only at its end. */
  final void settleForPresentAtStart() {
    afterCall = session.lastCallId();
  }

  /**
   * Has a read-only attempt use the copies of hot objects and pulled pages that it finds. It will
   * probably run again, but does not wait in its body. See journal/measurements/cpu-of-a-read.md.
   *
   * @param likelyHotObject the hot object whose copy the next attempt should find, or 0
   */
  final void riskHotCopies(long likelyHotObject) {
    risksHotCopies = true;
    wantedWithIndex = likelyHotObject;
  }

  final boolean hasRiskedOldCopy() {
    return wentBack || (risksHotCopies && firstHotRead != 0);
  }

  /** Whether it has needed more than the cache had, other than a hot object. */
  final boolean hasFetched() {
    return hasFetched;
  }

  /** Refreshes before the body runs, so the wait counts against the deadline of the whole call. */
  final void refreshBy(Deadline deadline, PageMasks objects) {
    this.deadline = deadline;
    try {
      refresh(objects);
    } finally {
      this.deadline = null;
    }
  }

  /**
   * Fetches what the last attempt read and the cache no longer has: the stale values of a few
   * pages, and as many evicted objects as the view can hold.
   */
  void refresh(PageMasks objects) {
    PageMasks cached = new PageMasks();
    LongStream.Builder evicted = LongStream.builder();
    for (int i = 0; i < objects.pageCount(); i++) {
      long known = cache.page(objects.page(i)) instanceof Page page ? page.known() : 0;
      if (known != 0 && i < Limits.FETCH_PAGES && cache.rights().mayRead(objects.page(i))) {
        cached.addAt(cached.indexOf(objects.page(i)), objects.mask(i) & known);
      }
      for (long rest = objects.mask(i) & ~known; rest != 0; rest &= rest - 1) {
        evicted.add(Ids.of(objects.page(i), Long.numberOfTrailingZeros(rest)));
      }
    }
    if (cached.pageCount() > 0) {
      prefetch(cached);
    }
    long[] ids = evicted.build().filter(BaseView::isObject).toArray();
    if (ids.length > 0) {
      prefetch(ids);
    }
  }

  /** What it has read so far. The caller is its only user. */
  public final ObjectSet readSoFar() {
    return reads.toSet();
  }

  /** Notes that a query went through all it could find, so that its reads are too many to watch. */
  public final void onFullScan() {
    hasScannedFully = true;
  }

  public final boolean hasScannedFully() {
    return hasScannedFully;
  }

  public final boolean isInHistoryOf(Attempt other) {
    return cache.equals(other.cache);
  }

  /** The first of the hot objects read, or 0. */
  final long firstHotRead() {
    return firstHotRead;
  }

  final long present() {
    return present;
  }

  /** The time that the body took, less its waits for the cluster. */
  final long computeNanos() {
    return endedNanos() - beganNanos - waitedNanos;
  }

  /** Whether the attempt sees every commit that was acknowledged before the caller's call. */
  protected final boolean isConfirmed() {
    return snapshot() >= present;
  }

  /** Whether the body may have been denied, or shown too few roots, by rights that were stale. */
  final boolean ranOnOtherRights() {
    return !rootPages.equals(cache.rootPages());
  }

  final boolean isKnownStale() {
    return !conflicts.isEmpty() || lostWithoutNumber.pageCount() > 0 || leftBehind;
  }

  /** Forgets what was read and moves to where the cache stands. The body must have seen nothing. */
  public final void startAfresh() {
    reads.clear();
    indexedPage = NO_PAGE;
    conflicts.clear();
    if (recent == null) {
      advance(false);
    } else {
      recent.place(this);
    }
  }

  /** Puts an attempt that has read nothing at the recent snapshot, which no miss makes it leave. */
  public final void stayAt(RecentSnapshot snapshot) {
    recent = snapshot;
    snapshot.place(this);
  }

  /**
   * For a body that is given something which goes with the snapshot and is not in the read set.
   * Once the condition fails, the snapshot stands still, as after a change to what was read.
   */
  public final void moveOnlyWhile(BooleanSupplier condition) {
    mayMove = condition;
    isFreeToMove = false;
  }

  /** For a body in another process, which may outlive this one and then needs the id. */
  public final void tellBeforeCommit(Consumer<String> listener, Executor onceAnswered) {
    beforeCommit = listener;
    this.onceAnswered = onceAnswered;
  }

  /** For a body that is known to be waiting, and so need not keep other calls from starting. */
  public final void leavePlace() {
    if (permit != null) {
      permit.close();
    }
  }

  /** Ends the reading. All waits from here on share this deadline. */
  final void endBy(Deadline deadline) {
    endReading();
    this.deadline = deadline;
  }

  /** A body may make any number of calls, so until it has ended each gets a timeout of its own. */
  @Override
  protected final Deadline deadline() {
    return deadline != null ? deadline : fetcher.newDeadline();
  }

  /**
   * Tells whether a {@code read} whose body has ended stands. Either way a server has answered a
   * request made after the body ended (promise 4).
   */
  final boolean commitReadOnly() {
    if (isConfirmed()) {
      if (!isCommitAnswered || cache.isVoid()) {
        fetcher.refresh(cache, 0, deadline()); // It has its place in the order already.
      }
    } else if (!confirm()) {
      return false;
    }
    cache.spares.giveBack(reads);
    return true;
  }

  /** Tells whether the attempt is confirmed, after a read index if that can still make it so. */
  final boolean confirm() {
    if (cache.isVoid()) {
      throw new DatabaseReplacedException();
    }
    if (isBroken()) {
      // Its read set cannot be trusted, so only its snapshot can vouch for it.
      if (!isConfirmed()) {
        onReadIndex(fetcher.readIndex(cache, deadline()));
      }
      return isConfirmed();
    }
    return !restsOnDeferredValues()
        && (isConfirmed() || (!(isKnownStale() && present != NO_READ_INDEX) && catchUp()));
  }

  /** Syncs, and advances to the present unless something that was read has changed. */
  final boolean catchUp() {
    onReadIndex(
        wentBack
            ? fetcher.pullWithReadIndex(cache, reads, wantedWithIndex, afterCall, deadline())
            : fetcher.readIndex(cache, wantedWithIndex, afterCall, deadline()));
    return advance(true);
  }

  /** Like {@link #catchUp}, and from now on only a snapshot from after this call is confirmed. */
  final boolean renewPresent() {
    present = fetcher.readIndex(cache, deadline());
    return advance(true);
  }

  /**
   * Moves the snapshot to where the cache stands, if nothing that was read has changed. While it
   * {@link #standsStill}, this only checks.
   *
   * @param mayAsk whether to ask the servers about pages that the cache cannot vouch for
   */
  final boolean advance(boolean mayAsk) {
    long target = cache.through();
    leftBehind |= target != snapshot() && !mayMove.getAsBoolean();
    if (isKnownStale() || target == snapshot()) {
      return !isKnownStale();
    }
    pagesAtLastCheck = reads.pageCount();
    suspects.clear();
    PageMasks unknown = new PageMasks();
    for (int i = 0; i < reads.pageCount(); i++) {
      long pageId = reads.page(i);
      long slots = reads.mask(i) | slotsThatMustExist(pageId);
      Page cached = slots == 0 ? null : cache.page(pageId);
      long vouched = cached == null || cached.verified() < target ? 0 : cached.known();
      if (cached != null && cached.newest() > snapshot()) {
        vouched &= findNewer(cached, slots);
      }
      if ((slots & ~vouched) != 0 && !wasEmpty(pageId)) {
        unknown.addAt(unknown.indexOf(cache.rights().pageWithVersionsOf(pageId)), slots & ~vouched);
      }
    }
    if (!isKnownStale() && unknown.pageCount() > 0) {
      if (!mayAsk) {
        return false;
      }
      fetcher.changes(cache, snapshot(), unknown, this::deadline, this::onNewerAsked);
    }
    if (!isKnownStale() && !suspects.isEmpty()) {
      if (!mayAsk) {
        return false;
      } else if (!partsAreUnchanged(suspects, target, !standsStill())) {
        conflicts.addAll(suspects);
      }
    }
    if (!isKnownStale() && !standsStill()) {
      moveTo(target);
    }
    return !isKnownStale();
  }

  /** Counts a nested read that shows the snapshot's number or, with -1, one of those that ends. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the view's lock writes.
  final void countNestedAtNumber(int change) {
    nestedAtNumber += change;
  }

  /** Whether the body has been told the snapshot's number, and may still read. */
  final boolean standsStill() {
    return (numberShown || nestedAtNumber > 0) && !hasEnded();
  }

  /** Whether a read had to throw because the attempt is doomed. */
  protected final boolean wasInterrupted() {
    return interrupted;
  }

  /**
   * Whether the page was given to this attempt empty, so that nobody else can have written in it.
   */
  boolean wasEmpty(long pageId) {
    return false;
  }

  /** Whether it has read a value that has no number yet. Only the sequencer can then confirm it. */
  boolean restsOnDeferredValues() {
    return false;
  }

  /** Is told that the body asks for the snapshot's number. */
  protected void beforeShowingNumber() {}

  final void noteHotRead(long id) {
    hotReads.add(id);
    firstHotRead = firstHotRead == 0 ? id : firstHotRead;
  }

  /** Is told of each object as it joins the read set, with the cursor at it. */
  protected void onFirstRead(long id) {}

  /** The slots of a page, which has been located, where only a deletion is a conflict. */
  long slotsThatMustExist(long pageId) {
    return 0;
  }

  /** Whether a newer version of an object that was read need not be a conflict. */
  boolean isReadInPart(long id) {
    return false;
  }

  /** Whether what was read of such objects is the same at this number. */
  boolean partsAreUnchanged(List<Version> changed, long number, boolean willMove) {
    return false;
  }

  @Override
  public boolean wantsLaterPages() {
    return !isConfirmed();
  }

  /** Whether a later snapshot is of any use. */
  boolean gainsByAdvancing() {
    return !isConfirmed();
  }

  /** Moves the cache, if that pays before a hot object's first read, and tells whether it did. */
  protected boolean movesForHotObject(long id) {
    if (isConfirmed()) {
      return false;
    } else if (risksHotCopies && (isCached(id, Need.VALUE) || session.hasSite())) {
      wantedWithIndex = firstHotRead;
      return false;
    }
    onReadIndex(fetcher.readIndex(cache, id, afterCall, deadline()));
    return true;
  }

  /** What to throw when the snapshot's versions are gone and it cannot advance. */
  KeelsonException stuck() {
    return new SnapshotTooOldException(
        "This attempt's snapshot is gone, so its body will run again");
  }

  /** One without a body cannot be run again, so it keeps a snapshot that may still be had. */
  boolean hasBody() {
    return true;
  }

  @Override
  public final boolean escape() {
    onReadIndex(fetcher.readIndex(cache, deadline()));
    boolean isValid = advance(true);
    if (isValid && !standsStill()) {
      return true;
    } else if (!mayRunAgain || (isValid && !hasBody())) {
      return false;
    }
    throw interrupt();
  }

  /** What a read throws to cut a doomed attempt short. It is lost even if the body catches that. */
  final KeelsonException interrupt() {
    interrupted = true;
    return stuck();
  }

  @Override
  protected final boolean mayAdvance() {
    return recent == null && gainsByAdvancing() && !isKnownStale() && !standsStill();
  }

  @Override
  protected final void advanceIfReplaced(long id) {
    if (mayAdvance()) {
      advanceIfCheap(isReplaced(id));
    }
  }

  private boolean isReplaced(long id) {
    return cache.page(Ids.page(id)) instanceof Page cached
        && cached.peek(Ids.slot(id), at) > snapshot()
        && at.number() != Page.UNKNOWN_NUMBER;
  }

  /**
   * A {@code read} that meets a pulled page may run on the old copy. Otherwise a copy whose range
   * ends before the snapshot is an ordinary miss.
   */
  private void pull(long id) {
    session.counters.onPull();
    boolean mayGoBack =
        afterCall != Request.Sync.NOW && mayAdvance() && isFreeToMove && !session.hasSite();
    hasFetched |= !(mayGoBack && session.callInOrder(() -> fitsOldCopy(Ids.page(id))));
  }

  /**
   * Whether all that was read was already current where this page's range ends. If so, an attempt
   * that risks old copies moves back there. Needs the client's lock.
   */
  private boolean fitsOldCopy(long pageId) {
    if (!(cache.page(pageId) instanceof Page pulled)
        || pulled.completeThrough() < pulled.verified()
        || reads.pageCount() > CHEAP_CHECK_PAGES) {
      return false;
    }
    long number = Math.min(pulled.verified(), snapshot());
    for (int i = 0; i < reads.pageCount(); i++) {
      Page page = cache.page(reads.page(i));
      for (long rest = reads.mask(i); rest != 0; rest &= rest - 1) {
        if (page == null
            || page.verified() < snapshot()
            || page.number(Long.numberOfTrailingZeros(rest)) > number) {
          return false;
        }
      }
    }
    if (risksHotCopies) {
      wentBack = true;
      moveTo(number);
    }
    return true;
  }

  private void locateSlowly(long id, Need need, boolean first) {
    long start = session.platform.nanoTime() - waitedNanos;
    boolean newer = isReplaced(id);
    boolean hot = first && (hotSlots & Ids.bit(id)) != 0 && countsAsHot(id, need);
    if (hot) {
      noteHotRead(id);
    }
    if (mayAdvance()) {
      if (hot && movesForHotObject(id)) {
        advance(true);
      } else {
        advanceIfCheap(newer && first);
      }
    }
    if (isCached(id, need)) {
      countHit(id);
    } else {
      hasFetched |= !hot || wentBack;
      load(id, need);
    }
    if (hot && at.length <= Limits.SMALL_OBJECT_BYTES) {
      cache.views.noteHotRead(id, clock);
    }
    waitedNanos = session.platform.nanoTime() - start;
  }

  /**
   * A hot object's value comes with each read index, which the version of a large one is not worth.
   */
  boolean countsAsHot(long id, Need need) {
    return need != Need.VERSION || !cache.ordinary.contains(id);
  }

  /** An attempt that is about to read a replaced version is lost unless it advances. */
  private void advanceIfCheap(boolean urgent) {
    int pages = reads.pageCount();
    if (urgent || pages <= CHEAP_CHECK_PAGES || pages >= 2 * pagesAtLastCheck) {
      advance(urgent);
    }
  }

  private void onReadIndex(long number) {
    present = Math.min(present, number);
    isCommitAnswered |= hasEnded();
  }

  /** Takes the lock, since the reading may have ended. Returns the slots that it could judge. */
  private long findNewer(Page cached, long slots) {
    return session.callInOrder(
        () -> {
          for (long rest = slots & cached.known(); rest != 0; rest &= rest - 1) {
            int slot = Long.numberOfTrailingZeros(rest);
            if (cached.number(slot) > snapshot()) {
              boolean deleted = cached.length(slot) == Cursor.ABSENT;
              onNewer(Version.mark(Ids.of(cached.id, slot), cached.number(slot), deleted));
            }
          }
          return cached.known();
        });
  }

  private void onNewerAsked(Version version) {
    onNewer(version);
    if (Ids.isRootPage(Ids.page(version.id())) && version.number() > snapshot()) {
      for (int i = 0; i < reads.pageCount(); i++) {
        long id = Ids.of(reads.page(i), Ids.slot(version.id()));
        if (cache.rights().pageWithVersionsOf(reads.page(i)) != reads.page(i)
            && reads.contains(id)) {
          noteConflict(Version.withheld(id, version.number()));
        }
      }
    }
  }

  private void onNewer(Version version) {
    long id = version.id();
    boolean deleted = version.kind() == Version.Kind.DELETED;
    boolean matters =
        reads.contains(id) || (deleted && (slotsThatMustExist(Ids.page(id)) & Ids.bit(id)) != 0);
    if (matters && version.number() > snapshot()) {
      if (isReadInPart(id)) {
        suspects.add(Version.mark(id, version.number(), deleted));
      } else {
        noteConflict(version);
      }
    }
  }

  private void noteConflict(Version newer) {
    if (conflicts.size() < MAX_CONFLICTS) {
      conflicts.add(Version.mark(newer.id(), newer.number(), newer.kind() == Version.Kind.DELETED));
    }
  }
}
