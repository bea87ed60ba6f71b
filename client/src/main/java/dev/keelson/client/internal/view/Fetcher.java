package dev.keelson.client.internal.view;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.ahead.ReadAhead;
import dev.keelson.client.internal.ahead.ReadAhead.Companions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.HeldPages;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Exchange;
import dev.keelson.client.internal.session.OutOfReachException;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings the cache to the present, and brings into it what a view lacks at its snapshot. */
public final class Fetcher {
  private static final int PAGES_TAKEN_ALONG = Limits.FETCH_PAGES / 2;

  /**
   * An object's version at a snapshot.
   *
   * @param page its page as it then was, which may have been evicted since
   */
  record Found(Copy copy, @Nullable Page page, boolean waited) {}

  final ReadAhead readAhead;

  private final Session session;
  private final long timeoutNanos;

  /** By thread, the deadline of its {@link #inCall}. */
  private final Map<Object, Deadline> calls = new ConcurrentHashMap<>();

  /** The session in which a batch of pages is being refreshed, if any. */
  private long refreshingIn;

  public Fetcher(Session session, long timeoutNanos) {
    this.session = session;
    this.timeoutNanos = timeoutNanos;
    this.readAhead = new ReadAhead(session, new GuessFetching());
    session.addParticipant(readAhead);
  }

  /** The deadline of an operation that begins now. Within {@link #inCall}, it is that call's. */
  public Deadline newDeadline() {
    return callUnderWay() instanceof Deadline shared
        ? shared
        : new Deadline(session.platform, timeoutNanos);
  }

  /** Runs a call of the application that takes several operations, which share its deadline. */
  public <T extends @Nullable Object> T inCall(Deadline deadline, Supplier<T> operations) {
    Object thread = session.platform.currentThread();
    Deadline outer = calls.put(thread, deadline);
    try {
      return operations.get();
    } finally {
      if (outer == null) {
        calls.remove(thread);
      } else {
        calls.put(thread, outer);
      }
    }
  }

  /** Runs a part of such a call whose time does not count, like the application's own code. */
  public <T extends @Nullable Object> T outsideCall(Supplier<T> body) {
    return callUnderWay() instanceof Deadline shared ? shared.<T>excluding(body) : body.get();
  }

  private @Nullable Deadline callUnderWay() {
    return !calls.isEmpty()
            && calls.get(session.platform.currentThread()) instanceof Deadline shared
            && !shared.isPaused()
        ? shared
        : null;
  }

  /** Returns a number that covers every commit acknowledged before this call (I3). */
  public long readIndex(Cache cache, Deadline deadline) {
    return readIndex(cache, 0, Request.Sync.NOW, deadline);
  }

  /**
   * Also asks for the newest value of one object, unless that is 0.
   *
   * @param afterCall the number need only cover what was acknowledged while this was the {@link
   *     Session#lastCallId}
   */
  public long readIndex(Cache cache, long id, long afterCall, Deadline deadline) {
    Caller.expect(
        move(cache, oneOrNone(id), held -> new Request.Sync(held, afterCall), deadline),
        Reply.Synced.class);
    return cache.through();
  }

  /**
   * Moves the cache as far as the gateway has come, which takes no quorum read and proves nothing.
   * It suits an update, which is validated anyway.
   */
  public void refresh(Cache cache, long id, Deadline deadline) {
    Caller.expect(
        move(cache, oneOrNone(id), Request.Refresh::new, deadline), Reply.Refreshed.class);
  }

  /** Moves the cache as far as the site node has come, which does not cross the long link. */
  public void catchUpWithSite(Cache cache, Deadline deadline) {
    new Caller(session, deadline)
        .call(cache, request(cache.through(), List.of()), Reply.Pages.class);
  }

  /**
   * Brings the pulled pages among these up to date once a body has run on their old copies, and
   * asks for a read index in the same round trip.
   *
   * @return as {@link #readIndex(Cache, long, long, Deadline)}
   */
  public long pullWithReadIndex(
      Cache cache, PageMasks reads, long wanted, long afterCall, Deadline deadline) {
    long through = cache.through();
    List<Ask> missQueries = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < reads.pageCount() && missQueries.size() < Limits.FETCH_PAGES; i++) {
            if (cache.page(reads.page(i)) instanceof Page page && page.isPulled()) {
              missQueries.add(MissQueries.check(page, through));
            }
          }
        });
    if (missQueries.isEmpty()) {
      return readIndex(cache, wanted, afterCall, deadline);
    }
    Exchange pull =
        session.submitUnflushed(
            cache,
            request(through, missQueries, true),
            reply -> install(cache, missQueries, reply));
    long present = readIndex(cache, wanted, afterCall, deadline);
    // If it is refused, the pages stay as they were, and are asked about again.
    new Caller(session, deadline).finish(pull);
    return present;
  }

  /**
   * Finds an object's version at the snapshot of a view that is open. A view that may advance gets
   * the page as it is now, and moves on if the object is too new for it.
   *
   * @param onArrival is given the page if it was waited for, under the client's lock
   */
  Found load(OnlineView view, long id, boolean withValue, Consumer<Page> onArrival) {
    Cache cache = view.cache;
    cache.unloaded.load(Ids.page(id));
    boolean mayGuess = view.guessesOnMiss();
    boolean waited = mayGuess && readAhead.onMiss(cache, id, view.trail, view.readSet());
    if (waited) {
      session.counters.onFetchWaits(1);
      view.advanceIfReplaced(id);
    }
    Caller caller = new Caller(session, timeoutNanos);
    @Nullable Found[] latest = {null};
    for (boolean first = true; ; first = false) {
      long snapshot = view.snapshot();
      List<Ask> missQueries = new ArrayList<>();
      boolean hasWaited = waited || !first;
      Found found =
          session.<@Nullable Found>callInOrder(
              () -> {
                Found known = latest[0] != null ? latest[0] : look(cache, snapshot, id, hasWaited);
                if (known != null && !(withValue && known.copy.isWithheld())) {
                  cache.picture.onUsed(Ids.page(id), Ids.bit(id), snapshot);
                  if (waited && known.page != null) {
                    onArrival.accept(known.page);
                  }
                  return known;
                }
                missQueries.addAll(
                    MissQueries.forObject(
                        cache, snapshot, id, known != null, withValue, !mayGuess));
                return null;
              });
      if (found != null) {
        return found;
      }
      session.counters.onFetchWaits(1);
      caller.checkTime();
      boolean outOfDate = MissQueries.unknown(cache.page(Ids.page(id)), Ids.bit(id)) == 0;
      long sentNanos = session.platform.nanoTime();
      Runnable onInstalled =
          () -> {
            latest[0] = look(cache, snapshot, id, true);
            forEachPage(cache, missQueries, onArrival);
          };
      boolean orLater = first && missQueries.getFirst().query().track() && view.mayAdvance();
      Companions guesses =
          missQueries.getFirst().query().track()
              ? readAhead.companionsOf(cache, Ids.page(id), snapshot)
              : null;
      Reply.Pages fetched;
      try {
        Exchange exchange = submitMiss(cache, snapshot, missQueries, orLater, guesses, onInstalled);
        if (outOfDate) {
          refreshOthers(cache, Ids.page(id));
        }
        fetched = Caller.expect(finishTimed(caller, exchange, sentNanos), Reply.Pages.class);
      } finally {
        if (guesses != null) {
          guesses.end();
        }
      }
      if (mayGuess) {
        int last = missQueries.size() - 1;
        readAhead.onLoaded(cache, id, missQueries.get(last).query(), fetched.pages().get(last));
      }
      if (orLater && latest[0] == null) {
        view.advanceIfReplaced(id);
      }
    }
  }

  /**
   * Caches these objects' values: first their versions, then what is stale, then what is large.
   *
   * @param isSparse whether the rest of their pages is known to be of no use
   * @param held gets what arrives, in case the cache does not keep it
   * @param largeValues tells how many of the large values that are left may come now. With 0 it
   *     ends
   * @return those of them that were not cached
   */
  PageMasks prefetch(
      Cache cache,
      long snapshot,
      PageMasks wanted,
      boolean isSparse,
      HeldPages held,
      IntUnaryOperator largeValues,
      Supplier<Deadline> deadlines) {
    cache.unloaded.loadAll(wanted);
    PageMasks missed = new PageMasks();
    PageMasks oldValues = new PageMasks(); // None is fetched again, even if it has not been kept.
    List<Ask> missQueries = new ArrayList<>();
    session.runInOrder(
        () -> {
          cache.expect(wanted.pageCount(), wanted::page);
          for (int i = 0; i < wanted.pageCount(); i++) {
            Page page = cache.page(wanted.page(i));
            long slots = wanted.mask(i);
            if (page != null && page.verified() >= snapshot) {
              slots =
                  MissQueries.unknown(page, slots)
                      | MissQueries.withoutValues(cache, page, snapshot, slots, true);
            }
            long isHeld = held.copies.among(wanted.page(i), slots, snapshot);
            if (isHeld != 0) {
              oldValues.addAt(oldValues.indexOf(wanted.page(i)), isHeld);
              slots &= ~isHeld;
            }
            if (slots != 0) {
              missed.addAt(missed.indexOf(wanted.page(i)), slots);
              readAhead.onPrefetch(wanted.page(i));
            }
          }
          missQueries.addAll(MissQueries.forObjects(cache, snapshot, missed, isSparse));
        });
    if (missed.pageCount() == 0) {
      return missed;
    }
    ObjectSet asked = wanted.toSet();
    Consumer<Page> onArrival =
        page -> {
          held.claim(page);
          long slots = asked.maskOf(page.id) & ~oldValues.maskOf(page.id);
          long taken = held.copies.takeFrom(cache, page, slots, snapshot);
          if (taken != 0) {
            oldValues.addAt(oldValues.indexOf(page.id), taken);
          }
        };
    fetchAll(
        cache, snapshot, missQueries, FetchBatching.OBJECTS, deadlines, onArrival, image -> {});
    List<Ask> together = missingValues(cache, snapshot, wanted, oldValues, false);
    fetchAll(cache, snapshot, together, FetchBatching.PARTS, deadlines, onArrival, image -> {});
    List<Ask> alone = missingValues(cache, snapshot, wanted, oldValues, true);
    while (!alone.isEmpty()) {
      int count = largeValues.applyAsInt(alone.size());
      fetchEach(cache, snapshot, alone.subList(0, count), deadlines, onArrival);
      alone = count == 0 ? List.of() : alone.subList(count, alone.size());
    }
    return missed;
  }

  /** Has these objects tracked, as far as the gateway will. */
  void track(Cache cache, long snapshot, ObjectSet objects) {
    for (int i = 0; i < objects.pageCount(); i++) {
      cache.unloaded.load(objects.page(i));
    }
    List<Ask> missQueries = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < objects.pageCount(); i++) {
            Page page = cache.page(objects.page(i));
            long unknown = MissQueries.unknown(page, objects.mask(i));
            MissQueries.addTracking(objects.page(i), page, unknown, snapshot, missQueries);
          }
        });
    fetchAll(
        cache,
        snapshot,
        missQueries,
        FetchBatching.OBJECTS,
        this::newDeadline,
        page -> {},
        image -> {});
  }

  /** Brings pages up to where the cache stands, without waiting. Like {@link Session#post}. */
  void verifyLater(Cache cache, List<Page> pages, Consumer<Reply> then) {
    long snapshot = cache.through();
    List<Ask> missQueries = pages.stream().map(page -> MissQueries.check(page, snapshot)).toList();
    session.post(
        request(snapshot, missQueries),
        reply -> {
          install(cache, missQueries, reply);
          then.accept(reply);
        });
  }

  /**
   * Tells of at least those of these objects that changed after this number and up to where the
   * cache stands. Each round asks at the newest number, so a long check needs no old versions.
   */
  public void changes(
      Cache cache,
      long since,
      PageMasks objects,
      Supplier<Deadline> deadlines,
      Consumer<Version> told) {
    List<Ask> missQueries = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < objects.pageCount(); i++) {
            MissQueries.addChanges(cache, objects.page(i), objects.mask(i), since, missQueries);
          }
        });
    int round = FetchBatching.CHECKS.queries() * FetchBatching.CHECKS.calls();
    Consumer<PageImage> tell = image -> image.versions().forEach(told);
    for (int from = 0; from < missQueries.size(); from += round) {
      List<Ask> some = missQueries.subList(from, Math.min(from + round, missQueries.size()));
      persist(
          () ->
              fetchAll(
                  cache, cache.through(), some, FetchBatching.CHECKS, deadlines, page -> {}, tell),
          deadlines,
          () -> {
            readIndex(cache, deadlines.get());
            return true;
          });
    }
  }

  /**
   * Repeats a fetch whose versions were not found, until they prove to be gone or the time is up.
   *
   * @param moveOn tries to give the fetch a later snapshot, and tells whether it did
   */
  void persist(Runnable fetch, Supplier<Deadline> deadlines, BooleanSupplier moveOn) {
    Caller caller = null;
    while (true) {
      try {
        fetch.run();
        return;
      } catch (SnapshotTooOldException | OutOfReachException e) {
        if (!moveOn.getAsBoolean() && e instanceof SnapshotTooOldException) {
          throw e;
        }
        caller = caller == null ? new Caller(session, deadlines.get()) : caller;
        caller.pauseAfter(
            new Reply.Refused(Reply.Reason.UNAVAILABLE, String.valueOf(e.getMessage())));
      }
    }
  }

  /** Makes a call that moves the cache, and asks it for the newest values of a few objects. */
  public Reply move(
      Cache cache,
      ObjectSet objects,
      Function<List<Request.Held>, Request> request,
      Deadline deadline) {
    List<Request.Held> wanted = new ArrayList<>();
    Map<Long, Copy> bases = new HashMap<>();
    objects.forEach(
        id -> {
          if (wanted.size() < Request.Held.MAX_WANTED) {
            Copy base = deltaBase(cache, id);
            wanted.add(new Request.Held(id, base == null ? 0 : base.number()));
            if (base != null) {
              bases.put(id, base);
            }
          }
        });
    long sentNanos = session.platform.nanoTime();
    Exchange exchange =
        session.submit(
            cache,
            request.apply(wanted),
            reply -> {
              if (reply instanceof Reply.Moved moved) {
                for (Version version : moved.wanted()) {
                  cache.updates.offer(
                      version.id(), Copy.of(version, bases.get(version.id())), cache.through());
                }
              }
            });
    return finishTimed(new Caller(session, deadline), exchange, sentNanos);
  }

  private Reply finishTimed(Caller caller, Exchange exchange, long sentNanos) {
    Reply reply = caller.finish(exchange);
    readAhead.onRoundTrip(session.platform.nanoTime() - sentNanos);
    return reply;
  }

  private static ObjectSet oneOrNone(long id) {
    return id == 0 ? ObjectSet.EMPTY : ObjectSet.of(id);
  }

  private @Nullable Copy deltaBase(Cache cache, long id) {
    return session.<@Nullable Copy>callInOrder(
        () -> {
          Page page = cache.page(Ids.page(id));
          return page == null ? null : page.head(Ids.slot(id)).deltaBase();
        });
  }

  private static @Nullable Found look(Cache cache, long snapshot, long id, boolean waited) {
    Copy copy = cache.find(id, snapshot);
    Page page = cache.page(Ids.page(id));
    if (page != null) {
      page.noteRead(Ids.slot(id));
      if (page.uses == 0) {
        page.uses = 1;
        page.lastUsed = cache.views.clock();
      }
    }
    return copy == null ? null : new Found(copy, page, waited);
  }

  private List<Ask> missingValues(
      Cache cache, long snapshot, PageMasks wanted, PageMasks except, boolean alone) {
    return session.callInOrder(() -> MissQueries.forValues(cache, snapshot, wanted, except, alone));
  }

  /**
   * A miss on a page that is cached means that others are probably out of date too. They are
   * brought up in a call of their own, so that a dead shard among them delays nobody.
   */
  private void refreshOthers(Cache cache, long except) {
    session.runInOrder(() -> postRefresh(cache, except));
    session.flush();
  }

  private void postRefresh(Cache cache, long except) {
    if (!session.isOpen() || refreshingIn == session.counters.sessions()) {
      return;
    }
    long snapshot = cache.through();
    List<Ask> missQueries = new ArrayList<>();
    for (Page page : cache.tracking.takeStale(PAGES_TAKEN_ALONG)) {
      long stale = MissQueries.withoutValues(cache, page, snapshot, Ids.ALL_SLOTS, false);
      if (stale != 0) {
        missQueries.add(MissQueries.smallValues(page, stale, snapshot));
      }
    }
    missQueries.removeIf(ask -> ask.query().page() == except);
    if (missQueries.isEmpty()) {
      return;
    }
    refreshingIn = session.counters.sessions();
    session.post(
        request(snapshot, missQueries),
        reply -> {
          refreshingIn = 0;
          install(cache, missQueries, reply);
        });
  }

  /** Fetches a value with each query. Those that a full answer withholds are asked for again. */
  private void fetchEach(
      Cache cache,
      long snapshot,
      List<Ask> missQueries,
      Supplier<Deadline> deadlines,
      Consumer<Page> onArrival) {
    Set<Long> withheld = new HashSet<>();
    Consumer<PageImage> note =
        image ->
            image.versions().stream()
                .filter(version -> version.kind() == Version.Kind.WITHHELD)
                .forEach(version -> withheld.add(version.id()));
    for (List<Ask> left = missQueries; !left.isEmpty(); withheld.clear()) {
      fetchAll(cache, snapshot, left, FetchBatching.LARGE_OBJECTS, deadlines, onArrival, note);
      left =
          withheld.size() == left.size()
              ? List.of()
              : left.stream().filter(ask -> withheld.contains(onlyObjectOf(ask))).toList();
    }
  }

  private static long onlyObjectOf(Ask ask) {
    return Ids.of(ask.query().page(), Long.numberOfTrailingZeros(ask.query().mask()));
  }

  private void fetchAll(
      Cache cache,
      long snapshot,
      List<Ask> missQueries,
      FetchBatching batching,
      Supplier<Deadline> deadlines,
      Consumer<Page> onArrival,
      Consumer<PageImage> told) {
    List<List<Ask>> calls = batching.split(missQueries);
    session.counters.onFetchWaits(Math.ceilDiv(calls.size(), batching.calls()));
    ArrayDeque<Exchange> ahead = new ArrayDeque<>();
    for (int next = 0; next < calls.size() || !ahead.isEmpty(); ) {
      for (; next < calls.size() && ahead.size() < batching.calls(); next++) {
        List<Ask> call = calls.get(next);
        ahead.add(
            submit(
                cache, request(snapshot, call), call, () -> forEachPage(cache, call, onArrival)));
      }
      Reply reply = new Caller(session, deadlines.get()).finish(ahead.removeFirst());
      Caller.expect(reply, Reply.Pages.class).pages().forEach(told);
    }
  }

  private static void forEachPage(Cache cache, List<Ask> missQueries, Consumer<Page> action) {
    for (Ask ask : missQueries) {
      if (cache.page(ask.query().page()) instanceof Page page) {
        action.accept(page);
      }
    }
  }

  private Exchange submitMiss(
      Cache cache,
      long snapshot,
      List<Ask> own,
      boolean orLater,
      @Nullable Companions guesses,
      Runnable onInstalled) {
    if (guesses == null) {
      return submit(cache, request(snapshot, own, orLater), own, onInstalled);
    }
    List<Ask> all = Stream.concat(own.stream(), guesses.asks().stream()).toList();
    return session.submit(
        cache,
        request(snapshot, all, orLater),
        reply -> {
          install(cache, own, part(reply, 0, own.size()));
          onInstalled.run();
          guesses.onReply(part(reply, own.size(), Integer.MAX_VALUE));
        });
  }

  /** Those of a reply's pages that lie in this range, or else its refusal. */
  private static Reply part(Reply reply, int from, int to) {
    return reply instanceof Reply.Pages(long snapshot, List<PageImage> images)
        ? new Reply.Pages(
            snapshot, images.subList(Math.min(from, images.size()), Math.min(to, images.size())))
        : reply;
  }

  private Exchange submit(
      Cache cache, Request request, List<Ask> missQueries, Runnable onInstalled) {
    return session.submit(
        cache,
        request,
        reply -> {
          install(cache, missQueries, reply);
          onInstalled.run();
        });
  }

  static Request request(long snapshot, List<Ask> missQueries) {
    return request(snapshot, missQueries, false);
  }

  private static Request request(long snapshot, List<Ask> missQueries, boolean orLater) {
    return new Request.Fetch(
        snapshot, missQueries.stream().map(Ask::query).toList(), false, orLater);
  }

  static void install(Cache cache, List<Ask> missQueries, Reply reply) {
    if (reply instanceof Reply.Pages(long snapshot, List<PageImage> images)) {
      cache.expectToChange(missQueries.size(), i -> missQueries.get(i).query().page());
      for (int i = 0; i < missQueries.size(); i++) {
        if (images.size() != missQueries.size()
            || images.get(i).page() != missQueries.get(i).query().page()) {
          throw new MalformedException("the pages that came are not those asked for");
        }
        cache.updates.install(snapshot, missQueries.get(i), images.get(i));
      }
    }
  }
}
