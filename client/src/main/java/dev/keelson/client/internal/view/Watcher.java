package dev.keelson.client.internal.view;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Watch.Change;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Rights;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One watch. It works in rounds, one at a time: a round reads the objects that may have changed at
 * one snapshot, and reports those that are newer than the last round's snapshot. So it misses
 * nothing, however the cache got there. A round whose values do not fit in one call of the listener
 * reports the oldest, and leaves the rest to the next.
 *
 * <p>The methods that are not private need the client's lock.
 */
final class Watcher {
  private static final System.Logger LOG = System.getLogger(Watcher.class.getName());

  private static final int CHANGE_BYTES = 40;

  /** A change's place in the order of reporting. */
  private record Place(long version, long id) implements Comparable<Place> {
    static Place endOf(long commit) {
      return new Place(commit, Long.MAX_VALUE);
    }

    @Override
    public int compareTo(Place other) {
      return version != other.version
          ? Long.compare(version, other.version)
          : Long.compare(id, other.id);
    }
  }

  /** The objects whose changes {@link Watches} hands to this one. */
  ObjectSet indexed;

  /** The same, unless hidden parts would pass the limit. It then polls them all. */
  private volatile ObjectSet objects;

  private final HiddenParts parts;

  /** Changes {@link #indexed}, and tells whether it could. Null if no parts are followed. */
  private final @Nullable BiPredicate<Watcher, ObjectSet> move;

  private final Session session;
  private final Fetcher fetcher;
  private final Refiller refiller;
  private final Reports reports;
  private final WatchThreads threads;
  private final Consumer<List<Change>> listener;

  /** Made beforehand, so that a round can end while the heap is full. */
  private final Runnable endRound = this::endRound;

  // Guarded by the client's lock.
  private @Nullable PageMasks suspects;

  /** Whether a round has its turn. */
  private boolean running;

  /** Whether a thread has begun that round. */
  private boolean begun;

  private volatile boolean stopped;

  // Only the running round uses these.
  private Cache cache;

  /** Every change up to here has been reported. */
  private Place reported;

  /** What the round has taken from {@link Reports#account}. */
  private long takenBytes;

  /** What the round would have needed from it, if it found no room. */
  private long wantedBytes;

  /** Whether the last round left every page tracked, so that the cache notes all changes. */
  private boolean tracked = true;

  /** Whether {@link #indexed} has all the {@link #objects}. */
  private boolean followsAll = true;

  private boolean isDenied;

  /** The objects whose last report was a denial. Each is reported once it can be read again. */
  private final Set<Long> toldDenied = new HashSet<>();

  private Rights rightsChecked = Rights.FULL;

  /** Those of the client when its query last ran. Null if it watches for no query. */
  @Nullable List<Long> queryRootPages;

  Watcher(
      Session session,
      Fetcher fetcher,
      Refiller refiller,
      Reports reports,
      WatchThreads threads,
      ObjectSet objects,
      @Nullable BiPredicate<Watcher, ObjectSet> move,
      Consumer<List<Change>> listener,
      Cache cache,
      long since) {
    this.session = session;
    this.fetcher = fetcher;
    this.refiller = refiller;
    this.reports = reports;
    this.threads = threads;
    this.objects = objects;
    this.indexed = objects;
    this.parts = new HiddenParts(objects);
    this.move = move;
    this.listener = listener;
    this.cache = cache;
    this.reported = Place.endOf(since);
  }

  /** Has the next round look at those of these slots that it watches. */
  void suspect(long page, long slots) {
    long watched = slots & objects.maskOf(page);
    if (watched != 0) {
      suspects = suspects == null ? new PageMasks() : suspects;
      suspects.addAt(suspects.indexOf(page), watched);
    }
  }

  void suspectAll() {
    suspects = new PageMasks();
    suspects.addAll(objects);
  }

  /** The last session may have ended with an error, which lost a round before it began. */
  void onNewSession() {
    running = begun;
    suspectAll();
  }

  void checkAll() {
    suspectAll();
    startRound();
  }

  /** Looks at all its objects, if the last round failed or left a page untracked. */
  void poll() {
    if (!begun && !tracked) {
      checkAll();
    }
  }

  /** Takes the turn for a round, if one is due. The caller must then {@link #resume} it. */
  boolean reserve() {
    boolean due = !running && !stopped && suspects != null;
    running |= due;
    return due;
  }

  void addSuspectsTo(PageMasks all) {
    if (suspects != null) {
      all.addAll(suspects);
    }
  }

  void stop() {
    stopped = true;
  }

  /** Goes on after a round, and tells whether that has started another. */
  boolean resume() {
    running = false;
    startRound();
    return running;
  }

  private void startRound() {
    if (reserve()) {
      threads.run(this::round);
    }
  }

  private void round() {
    try (var held = session.lock()) {
      if (begun) {
        return;
      }
      begun = true;
    }
    boolean afresh = !tracked;
    tracked = false;
    wantedBytes = 0;
    try {
      reportDenials();
      report(collect(afresh));
      isDenied = false;
    } catch (AccessDeniedException e) {
      LOG.log(
          isDenied ? Level.DEBUG : Level.WARNING,
          "A watch reports nothing while it is denied: " + e.getMessage());
      isDenied = true;
    } catch (KeelsonException | IllegalStateException e) {
      LOG.log(Level.DEBUG, "A watch will try again", e);
    } finally {
      giveBack(takenBytes);
      session.runInOrder(endRound);
    }
  }

  private void reportDenials() {
    Rights rights = session.cache().rights();
    if (rights.isRestricted() && !rights.equals(rightsChecked)) {
      rightsChecked = rights;
      List<Change> denials = new ArrayList<>();
      parts.given.forEach(
          id -> {
            if (!rights.mayRead(Ids.page(id)) && toldDenied.add(id)) {
              denials.add(new Change(id, Change.DENIED, null));
            }
          });
      boolean hasOtherRoots = queryRootPages != null && !queryRootPages.equals(rights.rootPages());
      queryRootPages = hasOtherRoots ? rights.rootPages() : queryRootPages;
      if (!denials.isEmpty() || hasOtherRoots) {
        tell(denials);
      }
    }
  }

  private ObjectSet readable(ObjectSet all) {
    Rights rights = cache.rights();
    if (!rights.isRestricted()) {
      return all;
    }
    return ObjectSet.ofPages(
        IntStream.range(0, all.pageCount()).mapToLong(all::page).filter(rights::mayRead).toArray(),
        all::maskOf);
  }

  private boolean isDue(Place place) {
    return place.compareTo(reported) > 0
        || (!toldDenied.isEmpty() && toldDenied.contains(place.id));
  }

  private void endRound() {
    begun = false;
    if (wantedBytes > 0) {
      reports.await(this, wantedBytes);
    } else {
      resume();
    }
    reports.wake();
  }

  /** After a round that failed or left a page untracked, the suspects do not tell all. */
  private List<Change> collect(boolean afresh) {
    if (cache.isVoid()) {
      cache = session.cache();
      reported = Place.endOf(-1); // In another history anything may differ.
    }
    if (afresh) {
      takeSuspects(); // So that a sync that fails does not start the next round at once.
      fetcher.readIndex(cache, fetcher.newDeadline());
    }
    PageMasks taken = new PageMasks();
    // Together, so that the suspects cover the snapshot.
    PinnedView view =
        session.callInOrder(
            () -> {
              taken.addAll(takeSuspects());
              return new PinnedView(session, fetcher, cache);
            });
    boolean allTracked;
    List<Change> changes;
    Place reached;
    try (view) {
      ObjectSet wanted = trackWithParts(view, afresh ? objects : taken.toSet());
      LongStream.Builder candidates = LongStream.builder();
      allTracked = session.callInOrder(() -> survey(wanted, view.snapshot(), candidates));
      long[] changed = candidates.build().toArray();
      Map<Long, Long> versions = new HashMap<>();
      for (long id : changed) {
        versions.merge(parts.wholeOf(id), view.storedVersion(id), Math::max);
      }
      List<Place> due =
          versions.entrySet().stream()
              .map(newest -> new Place(newest.getValue(), newest.getKey()))
              .filter(this::isDue)
              .sorted()
              .toList();
      changes = readOldest(view, due);
      if (listener instanceof ReadsAlong reader) {
        reader.readAlong(view, changes);
      }
      List<Place> left = due.subList(changes.size(), due.size());
      if (left.isEmpty()) {
        reached = Place.endOf(view.snapshot());
      } else {
        reached =
            changes.isEmpty()
                ? reported
                : Collections.max(List.of(reported, due.get(changes.size() - 1)));
        session.runInOrder(
            () -> LongStream.of(changed).forEach(id -> suspect(Ids.page(id), Ids.bit(id))));
      }
    }
    cache.picture.awaitFileSwitch(fetcher.newDeadline().remainingNanos());
    // Last, so that a round which fails at any step is made up for by the next.
    reported = reached;
    if (!toldDenied.isEmpty()) {
      changes.forEach(change -> toldDenied.remove(change.id()));
    }
    tracked = allTracked && followsAll;
    return changes;
  }

  /** Returns what the round must look at: all the objects, if they have other parts now. */
  private ObjectSet trackWithParts(PinnedView view, ObjectSet suspected) {
    ObjectSet wanted = readable(suspected);
    fetcher.track(cache, view.snapshot(), wanted);
    while (findsOtherParts(view, wanted)) {
      wanted = readable(objects);
      fetcher.track(cache, view.snapshot(), wanted);
    }
    return wanted;
  }

  /** If so, the next round looks at them all too, for changes after this snapshot. */
  private boolean findsOtherParts(PinnedView view, ObjectSet among) {
    BiPredicate<Watcher, ObjectSet> mover = move;
    if (mover == null || !parts.learn(view, among)) {
      return false;
    }
    ObjectSet all = parts.all();
    objects = all;
    followsAll =
        session.callInOrder(
            () -> {
              suspectAll();
              return mover.test(this, all);
            });
    session.flush();
    return true;
  }

  /**
   * Reads as many commits' changes as fit in one call, or a part of one that alone is too large.
   */
  private List<Change> readOldest(PinnedView view, List<Place> due) {
    List<Change> changes = new ArrayList<>();
    long largest = 0;
    for (int prefetched = 0; changes.size() < due.size(); ) {
      if (prefetched == changes.size()) {
        // Sizes are known only once the values have come, so the largest so far stands for all.
        long room = Math.min(reports.bytesOfOneCall() - takenBytes, view.batchBytes());
        long count = room / (largest == 0 ? Limits.OBJECT_BYTES : largest);
        prefetched += Math.clamp(count, 1, due.size() - prefetched);
        view.prefetch(
            due.subList(changes.size(), prefetched).stream().mapToLong(Place::id).toArray());
      }
      Place next = due.get(changes.size());
      Change change = new Change(next.id, next.version, view.get(next.id));
      long bytes = bytesOf(change);
      boolean full = !changes.isEmpty() && takenBytes + bytes > reports.bytesOfOneCall();
      if (full && changes.getFirst().version() == next.version) {
        break;
      } else if (full || !reports.account.tryTake(bytes)) {
        long wanted = takenBytes + bytes;
        while (!changes.isEmpty() && changes.getLast().version() == next.version) {
          giveBack(bytesOf(changes.removeLast()));
        }
        wantedBytes = changes.isEmpty() ? wanted : 0;
        break;
      }
      takenBytes += bytes;
      largest = Math.max(largest, bytes);
      changes.add(change);
    }
    return changes;
  }

  private void giveBack(long bytes) {
    takenBytes -= bytes;
    reports.account.add(-bytes);
  }

  private static long bytesOf(Change change) {
    return CHANGE_BYTES
        + (change.value() instanceof byte[] value ? ObjectSizes.bytes(value.length) : 0);
  }

  private PageMasks takeSuspects() {
    return session.callInOrder(
        () -> {
          PageMasks taken = suspects == null ? new PageMasks() : suspects;
          suspects = null;
          return taken;
        });
  }

  /**
   * Lists the objects that may have changed, and tells whether all their pages are tracked. A page
   * that another thread brought in may hold changes past the snapshot, which nobody has noted.
   */
  private boolean survey(ObjectSet wanted, long snapshot, LongStream.Builder candidates) {
    boolean allTracked = true;
    for (int i = 0; i < wanted.pageCount(); i++) {
      Page page = cache.page(wanted.page(i));
      boolean followed =
          page != null && page.isTracked() && MissQueries.unknown(page, wanted.mask(i)) == 0;
      allTracked &= followed;
      for (long rest = wanted.mask(i); rest != 0; rest &= rest - 1) {
        int slot = Long.numberOfTrailingZeros(rest);
        long id = Ids.of(wanted.page(i), slot);
        if (page == null || !followed || isDue(new Place(page.number(slot), parts.wholeOf(id)))) {
          candidates.add(id);
        }
        if (page != null
            && MissQueries.unknown(page, 1L << slot) == 0
            && page.number(slot) > snapshot) {
          suspect(page.id, 1L << slot);
        }
      }
    }
    return allTracked;
  }

  private void report(List<Change> changes) {
    if (changes.isEmpty() || stopped) {
      return;
    }
    // A listener may redraw from an offline view, which must have the change and all the rest.
    long newest = changes.getLast().version();
    refiller.awaitPicture(newest, fetcher.newDeadline());
    session.runInOrder(() -> cache.picture.onReported(newest));
    tell(changes);
  }

  private void tell(List<Change> changes) {
    try {
      if (!stopped) {
        listener.accept(Collections.unmodifiableList(changes));
      }
    } catch (RuntimeException e) {
      LOG.log(Level.WARNING, "A watch's listener threw. The watch goes on.", e);
    }
  }
}
