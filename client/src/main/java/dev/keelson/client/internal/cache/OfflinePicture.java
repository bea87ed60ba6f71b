package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * For a client with a cache file, the last commit at which the cache is <i>whole</i>: it has the
 * value of every {@linkplain Page#wantedSlots wanted} object as of that commit. Offline views start
 * there, and the file is saved as of there.
 *
 * <p>The present is often not whole, because a change came without its value or a page is not
 * tracked. The cache then keeps the versions of the picture while a later one is being built. What
 * is missing is never recorded. It is worked out by {@link #lacking}, for each page that changes.
 *
 * <p>This only chooses numbers. Whether a copy is current at one is for {@link Cache#find} to say.
 * Guarded by the client's lock.
 */
public final class OfflinePicture {
  private static final long NONE = -1;

  public final ChangedIndexes indexes;
  public final TouchedPages touched;
  public final UnsavedWrites unsaved;

  private final Cache cache;
  private final SequencedSet<Long> toReview = new LinkedHashSet<>();

  /** The pages that are not tracked, or lack something at the present or at {@link #building}. */
  private final Set<Long> unfinished = new LinkedHashSet<>();

  /** The pages with changes that the picture lacks, and that nobody has wanted so far. */
  private final Set<Long> withUnwanted = new LinkedHashSet<>();

  /** The index nodes that only pictures after {@link #whole} need. */
  private final PageMasks laterNodes = new PageMasks();

  /** Set while the cache file may still hold the history that this cache has replaced. */
  private volatile @Nullable LongConsumer fileSwitch;

  private boolean isKept;
  private boolean lacksRoom;

  // The cache keeps its versions at each of these.
  private long whole = NONE;
  private long building = NONE;
  private long saving = NONE;

  /**
   * The last commit at which all was cached that was wanted by then. Its versions are kept too. It
   * stands in for a picture that a newly wanted object has ended, until the next is whole.
   */
  private long lastFilled = NONE;

  /** The work of the calls that have asked for a save rests on this. At most {@link #ownWork}. */
  private long required;

  /** An own commit that an earlier run could not save, and what its unsaved commits wrote. */
  private long lostCommit;

  private ObjectSet lostWrites = ObjectSet.EMPTY;

  /** The commit as of which the file was saved, until a session opens. */
  private long loaded = NONE;

  /** A picture from before this would hide the workstation's own work, so it counts for nothing. */
  private long ownWork;

  /** The last commit that the workstation knows for its own. At most {@link #ownWork}. */
  private long ownCommit;

  /** A picture from before this is out of date, and no longer just catching up. */
  private long overdue;

  private long lastReported;

  OfflinePicture(Cache cache) {
    this.cache = cache;
    this.unsaved = new UnsavedWrites(cache::pageCount);
    this.touched = new TouchedPages(cache::pageCount);
    this.indexes = new ChangedIndexes(cache);
  }

  /** Begins to keep a picture, at first that of this commit. No page goes cold from now on. */
  public void keepFrom(long number) {
    isKept = true;
    loaded = number > 0 ? number : NONE;
    whole = number;
  }

  public boolean isKept() {
    return isKept;
  }

  /** Whether there is a picture of this commit or a later one. */
  public boolean reaches(long number) {
    review();
    return whole >= number;
  }

  /** The same, and it lacks no index node to which keys have moved that were read since. */
  public boolean isCompleteAt(long number) {
    return reaches(number) && indexes.areFollowedTo(whole);
  }

  /**
   * The picture's commit, or else the last one's unless that would hide own work. Without either it
   * is the file's, or once online the present.
   */
  public long number() {
    return reaches(0) ? whole : lastFilled >= ownWork ? lastFilled : unfilledNumber();
  }

  private long unfilledNumber() {
    return loaded >= ownWork ? loaded : cache.through();
  }

  /** For a number from {@link #numberForSave}: whether it had all that was wanted by then. */
  public boolean isFilledAt(long number) {
    return reaches(number) || number < unfilledNumber();
  }

  /** The commit to save. One from before the latest own work will do from {@code earliest} on. */
  public long numberForSave(long earliest) {
    return !reaches(0) && lastFilled >= Math.max(earliest, required) ? lastFilled : number();
  }

  /** Every save from now on must have this commit. */
  public void require(long number) {
    required = Math.max(required, number);
  }

  public long required() {
    return required;
  }

  /** Where an offline view starts. A listener that redraws must find the change it was told of. */
  public long numberForView(boolean isOnline) {
    long number = number();
    return isOnline && number < lastReported ? cache.through() : number;
  }

  /**
   * The earliest commit that a new offline view may show. Without a picture pages go cold, and stay
   * readable as they were.
   */
  public long earliestView() {
    return isKept ? ownCommit : 0;
  }

  /** The last own commit that is known, even if an earlier run could not save it. */
  public long lastOwnCommit() {
    return Math.max(ownCommit, lostCommit);
  }

  /** The earliest commit as of which any view may show this object. */
  public long earliestViewOf(long id) {
    return lostWrites.contains(id) ? lostCommit : 0;
  }

  /** The wanted objects of a page whose values as of this commit are not cached. */
  public long lacking(Page page, long number) {
    long wanted = page.wantedSlots();
    return page.verified() < number
        ? wanted
        : (wanted & ~page.known()) | cache.withoutValues(page, number, wanted);
  }

  /** Whether there is something to fetch, or to look at, before the present can be the picture. */
  public boolean hasWork() {
    review();
    return !unfinished.isEmpty()
        || indexes.hasPostponed()
        || !indexes.areFollowedTo(cache.through());
  }

  public List<Page> unfinishedPages() {
    review();
    List<Page> pages = new ArrayList<>();
    for (long id : unfinished) {
      if (cache.page(id) instanceof Page page) {
        pages.add(page);
      }
    }
    return pages;
  }

  /** Keeps the versions of the present while what it lacks is fetched, and returns its number. */
  public long beginBuilding() {
    building = cache.through();
    return building;
  }

  /** Takes what was built as the picture, if it is whole. */
  public void endBuilding(boolean hasFetchedAll) {
    if (hasFetchedAll && !cache.unloaded.isLoading()) {
      lastFilled = Math.max(lastFilled, building);
    }
    review();
    moveIfWhole(building);
    building = NONE;
    toReview.addAll(unfinished);
    indexes.tidy();
  }

  /** Keeps the versions at this number while the file is written. */
  public void beginSaving(long number) {
    saving = number;
  }

  public void endSaving() {
    saving = NONE;
  }

  /** The workstation has made this commit, and does not know what it wrote. */
  public void onOwnCommit(long number) {
    onOwnCommit(number, null);
  }

  void onOwnCommit(long number, @Nullable ObjectSet written) {
    unsaved.add(number, written);
    ownCommit = Math.max(ownCommit, number);
    onOwnWork(number);
  }

  /**
   * The file lacks own commits up to this one, which wrote these objects. Views may show the others
   * as they were saved, until there is a picture with those commits.
   */
  public void onLostCommits(long number, ObjectSet written) {
    unsaved.add(number, written);
    lostCommit = number;
    lostWrites = written;
  }

  /** The last commit that the workstation's own commits and edits rest on. */
  public long ownWork() {
    return ownWork;
  }

  /** The workstation has done something that rests on this commit, such as an unsaved edit. */
  public void onOwnWork(long number) {
    ownWork = Math.max(ownWork, number);
    whole = whole < ownWork ? NONE : whole;
  }

  /** A picture of this commit should be there by now. */
  public void expect(long number) {
    overdue = number;
    loaded = NONE;
    lacksRoom = false;
  }

  /** A view has read or prefetched up to this version, which an overdue picture must not hide. */
  public void onRead(long number) {
    toReview.addAll(withUnwanted);
    if (!reaches(overdue) && lastFilled < Math.max(overdue, ownWork)) {
      onOwnWork(number);
    }
  }

  /** Those of these objects whose values at a view's snapshot are cached become wanted. */
  public void onUsed(long pageId, long slots, long snapshot) {
    if (isKept && cache.page(pageId) instanceof Page page) {
      indexes.onUsed(pageId);
      for (long rest = slots & ~page.wantedSlots(); rest != 0; rest &= rest - 1) {
        long id = Ids.of(pageId, Long.numberOfTrailingZeros(rest));
        if (cache.find(id, snapshot) instanceof Copy copy && !copy.isWithheld()) {
          page.want(Ids.bit(id));
          onChanged(pageId);
        }
      }
    }
  }

  /**
   * The picture that is being built needs this index node, which the earlier one did without. Tells
   * whether it has just become wanted. One that is not known yet must be fetched first.
   */
  public boolean needNode(long id) {
    Page page = cache.page(Ids.page(id));
    if (page != null && (page.wantedSlots() & Ids.bit(id)) != 0) {
      return false;
    }
    laterNodes.add(id);
    if (page == null || (page.known() & Ids.bit(id)) == 0) {
      return false;
    }
    page.want(Ids.bit(id));
    onChanged(page.id);
    return true;
  }

  /** Whether its own older versions have lately had to go, so that a new picture might not last. */
  public boolean lacksRoom() {
    return lacksRoom;
  }

  void onOutOfRoom(long id, long from, long to) {
    lastFilled = from <= lastFilled && lastFilled <= to ? NONE : lastFilled;
    lacksRoom |= anyIn(from, to);
    onChanged(Ids.page(id));
  }

  /** A listener is about to be told of this commit. */
  public void onReported(long number) {
    lastReported = Math.max(lastReported, number);
  }

  public long lastReported() {
    return lastReported;
  }

  /** The page, or an older version on it, has come, gone or changed in any way. */
  void onChanged(long page) {
    if (isKept) {
      toReview.add(page);
      touched.add(page);
    }
  }

  /** Judges the pages that have changed. The cache must not be half-way through an answer. */
  void review() {
    while (!toReview.isEmpty()) {
      long id = toReview.getFirst();
      Page page = cache.page(id);
      if (page != null && whole != NONE && (lacking(page, whole) & ~laterNodes.maskOf(id)) != 0) {
        whole = NONE;
      }
      boolean isUnfinished =
          page != null
              && (!page.isTracked() || lacksAny(page, cache.through()) || lacksAny(page, building));
      file(id, unfinished, isUnfinished);
      file(id, withUnwanted, page != null && hasUnwantedChanges(page));
      toReview.removeFirst();
    }
    moveIfWhole(cache.through());
  }

  /** Whether versions are kept for a number in this range, both ends included. */
  boolean anyIn(long from, long to) {
    return (from <= whole && whole <= to)
        || (from <= building && building <= to)
        || (from <= lastFilled && lastFilled <= to)
        || (from <= saving && saving <= to);
  }

  /** Has the first calls wait for this, for the time that they have left. */
  public void setFileSwitch(LongConsumer waitNanos) {
    fileSwitch = waitNanos;
  }

  /**
   * Precedes showing the program anything of this history, so that after a crash the cache file
   * does not show the one before. Not under the client's lock.
   */
  public void awaitFileSwitch(long mostNanos) {
    if (fileSwitch instanceof LongConsumer waitNanos) {
      waitNanos.accept(mostNanos);
      fileSwitch = null;
    }
  }

  private void moveIfWhole(long number) {
    if (!isKept || number <= whole || number < ownWork || cache.unloaded.isLoading()) {
      return;
    }
    for (long id : unfinished) {
      if (cache.page(id) instanceof Page page && lacksAny(page, number)) {
        return;
      }
    }
    if (indexes.areFollowedTo(number)) {
      whole = number;
      lastFilled = Math.max(lastFilled, number);
      laterNodes.clear();
      if (ownCommit < lostCommit && lostCommit <= number) {
        onOwnCommit(lostCommit, ObjectSet.EMPTY);
      }
    }
  }

  private boolean hasUnwantedChanges(Page page) {
    for (long rest = page.unwantedValues(); rest != 0; rest &= rest - 1) {
      if (page.number(Long.numberOfTrailingZeros(rest)) > Math.max(whole, 0)) {
        return true;
      }
    }
    return false;
  }

  private static void file(long page, Set<Long> set, boolean belongs) {
    if (belongs) {
      set.add(page);
    } else {
      set.remove(page);
    }
  }

  private boolean lacksAny(Page page, long number) {
    return number != NONE && lacking(page, number) != 0;
  }
}
