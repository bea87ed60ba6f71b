package dev.keelson.client.internal.view;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Cursor;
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
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Brings the cache to the present, and brings into it what a view lacks at its snapshot. */
public final class Fetcher {
  private static final int PAGES_TAKEN_ALONG = Limits.FETCH_PAGES / 2;

  /**
   * An object's version at a snapshot.
   *
   * @param page its page as it then was, which stays readable even if it is evicted at once
   */
  record Found(Copy copy, @Nullable Page page, boolean waited) {}

  /** How many queries go in one call, and how many calls are in flight. */
  private record Batching(int queries, int calls) {
    /** A gateway sends an answer in one go, and its other workstations wait meanwhile. */
    static final Batching WHOLE_PAGES = new Batching(16, 16);

    static final Batching PARTS = new Batching(64, 6);
    static final Batching LARGE_OBJECTS = new Batching(4, 6);
    static final Batching CHECKS = new Batching(Limits.FETCH_PAGES, 6);
  }

  private final Session session;
  private final long timeoutNanos;

  /** The session in which a batch of pages is being refreshed, if any. */
  private long refreshingIn;

  public Fetcher(Session session, long timeoutNanos) {
    this.session = session;
    this.timeoutNanos = timeoutNanos;
  }

  public Deadline newDeadline() {
    return new Deadline(session.platform, timeoutNanos);
  }

  /** Returns a number that covers every commit acknowledged before this call (I3). */
  public long readIndex(Cache cache, Deadline deadline) {
    return readIndex(cache, 0, deadline);
  }

  /** Also asks for the newest value of one object, unless that is 0. */
  public long readIndex(Cache cache, long id, Deadline deadline) {
    move(cache, id, Request.Sync::new, Reply.Synced.class, deadline);
    return cache.through();
  }

  /**
   * Moves the cache as far as the gateway has come, which takes no quorum read and proves nothing.
   * It suits an update, which is validated anyway.
   */
  public void refresh(Cache cache, long id, boolean startsUpdate, Deadline deadline) {
    move(
        cache,
        id,
        held -> new Request.Refresh(held, startsUpdate),
        Reply.Refreshed.class,
        deadline);
  }

  /** Finds an object's version at the snapshot of a view that is open. */
  Found load(Cache cache, long snapshot, long id, boolean withValue) {
    Caller caller = new Caller(session, timeoutNanos);
    @Nullable Found[] latest = {null};
    while (true) {
      List<Ask> asks = new ArrayList<>();
      Found found =
          session.<@Nullable Found>callInOrder(
              () -> {
                Found known = latest[0] != null ? latest[0] : look(cache, snapshot, id, false);
                if (known != null && !(withValue && known.copy.isWithheld())) {
                  return known;
                }
                asks.addAll(asksFor(cache, snapshot, id, known != null));
                return null;
              });
      if (found != null) {
        return found;
      }
      session.counters.onFetchWaits(1);
      caller.checkTime();
      boolean outOfDate = cache.page(Ids.page(id)) != null;
      Exchange exchange =
          submit(cache, snapshot, asks, () -> latest[0] = look(cache, snapshot, id, true));
      if (outOfDate) {
        refreshOthers(cache, Ids.page(id));
      }
      Caller.expect(caller.finish(exchange), Reply.Pages.class);
    }
  }

  /**
   * Caches these objects' values: first their pages, then what is stale, then what is large.
   *
   * @return those of them that were not cached
   */
  PageMasks prefetch(Cache cache, long snapshot, PageMasks wanted) {
    PageMasks missed = new PageMasks();
    List<Ask> asks = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < wanted.pageCount(); i++) {
            Page page = cache.page(wanted.page(i));
            long slots = wanted.mask(i);
            if (page == null || page.verified() < snapshot) {
              asks.add(wholePage(wanted.page(i), page, snapshot));
            } else {
              slots = lacking(cache, page, snapshot, slots, true);
            }
            if (slots != 0) {
              missed.addAt(missed.indexOf(wanted.page(i)), slots);
            }
          }
        });
    if (missed.pageCount() == 0) {
      return missed;
    }
    fetchPages(cache, snapshot, asks);
    fetchAll(cache, snapshot, missingValues(cache, snapshot, wanted, false), Batching.PARTS);
    List<Ask> alone = missingValues(cache, snapshot, wanted, true);
    fetchAll(cache, snapshot, alone, Batching.LARGE_OBJECTS);
    return missed;
  }

  /** Has these pages tracked, as far as the gateway will. */
  void track(Cache cache, long snapshot, ObjectSet objects) {
    List<Ask> asks = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < objects.pageCount(); i++) {
            Page page = cache.page(objects.page(i));
            if (page == null || !page.isTracked()) {
              asks.add(wholePage(objects.page(i), page, snapshot));
            }
          }
        });
    fetchPages(cache, snapshot, asks);
  }

  /** Brings pages up to where the cache stands, without waiting. Like {@link Session#post}. */
  void verifyLater(Cache cache, List<Page> pages, Consumer<Reply> then) {
    long snapshot = cache.through();
    List<Ask> asks = pages.stream().map(page -> wholePage(page.id, page, snapshot)).toList();
    session.post(
        request(snapshot, asks),
        reply -> {
          install(cache, snapshot, asks, reply);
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
    List<Ask> asks = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < objects.pageCount(); i++) {
            Page page = cache.page(objects.page(i));
            asks.add(
                page == null
                    ? new Ask(new PageQuery(objects.page(i), objects.mask(i), since, false), null)
                    : wholePage(page.id, page, since));
          }
        });
    int round = Batching.CHECKS.queries * Batching.CHECKS.calls;
    Consumer<PageImage> tell = image -> image.versions().forEach(told);
    for (int from = 0; from < asks.size(); from += round) {
      List<Ask> some = asks.subList(from, Math.min(from + round, asks.size()));
      persist(
          () -> fetchAll(cache, cache.through(), some, Batching.CHECKS, deadlines, tell),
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

  private void move(
      Cache cache,
      long id,
      Function<List<Request.Held>, Request> request,
      Class<? extends Reply.Moved> expected,
      Deadline deadline) {
    Copy base = id == 0 ? null : deltaBase(cache, id);
    List<Request.Held> wanted =
        id == 0 ? List.of() : List.of(new Request.Held(id, base == null ? 0 : base.number()));
    Exchange exchange =
        session.submit(
            cache,
            request.apply(wanted),
            reply -> {
              if (reply instanceof Reply.Moved moved) {
                moved.wanted().forEach(v -> cache.offer(v.id(), Copy.of(v, base), cache.through()));
              }
            });
    Caller.expect(new Caller(session, deadline).finish(exchange), expected);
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
    if (page != null && page.uses == 0) {
      page.uses = 1;
      page.lastUsed = cache.clock();
    }
    return copy == null ? null : new Found(copy, page, waited);
  }

  /** Asks for all that the cache lacks of a page, and at least for the changes after a number. */
  private static Ask wholePage(long id, @Nullable Page page, long number) {
    long since = page == null ? 0 : Math.min(page.verified(), number);
    return new Ask(new PageQuery(id, Ids.ALL_SLOTS, since, true), null);
  }

  private static Ask oneSlot(long id, @Nullable Page page, long snapshot) {
    Copy base = page == null ? null : page.head(Ids.slot(id)).deltaBase();
    if (base != null && base.number() > snapshot) {
      base = null;
    }
    long since = base == null ? 0 : base.number();
    return new Ask(new PageQuery(Ids.page(id), Ids.bit(id), since, false), base);
  }

  private static List<Ask> asksFor(Cache cache, long snapshot, long id, boolean versionKnown) {
    Page page = cache.page(Ids.page(id));
    if (page == null || page.verified() < snapshot) {
      return List.of(
          versionKnown ? oneSlot(id, page, snapshot) : wholePage(Ids.page(id), page, snapshot));
    }
    long others = lacking(cache, page, snapshot, ~Ids.bit(id), false);
    Ask own = oneSlot(id, page, snapshot);
    return others == 0 ? List.of(own) : List.of(own, smallValues(page, others, snapshot));
  }

  /** Asks for values in passing. A large one would come if it were the only slot in the mask. */
  private static Ask smallValues(Page page, long slots, long snapshot) {
    long since = snapshot;
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      long number = page.number(Long.numberOfTrailingZeros(rest));
      since = Math.min(since, number > snapshot ? 0 : number - 1);
    }
    long mask = Long.bitCount(slots) == 1 ? slots | Long.rotateLeft(slots, 1) : slots;
    return new Ask(new PageQuery(page.id, mask, since, false), null);
  }

  /** Those of these slots whose values at the snapshot are not cached. */
  private static long lacking(Cache cache, Page page, long snapshot, long slots, boolean large) {
    long lacking = 0;
    for (long rest = slots & page.doubtfulSlots(snapshot); rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      if (page.number(slot) > snapshot || page.length(slot) == Cursor.WITHHELD) {
        Copy copy = cache.find(Ids.of(page.id, slot), snapshot);
        boolean hasDeltaBase = page.head(slot).deltaBase() != null;
        if ((copy == null || copy.isWithheld()) && (large || !hasDeltaBase)) {
          lacking |= 1L << slot;
        }
      }
    }
    return lacking;
  }

  private List<Ask> missingValues(Cache cache, long snapshot, PageMasks wanted, boolean alone) {
    List<Ask> asks = new ArrayList<>();
    session.runInOrder(
        () -> {
          for (int i = 0; i < wanted.pageCount(); i++) {
            Page page = cache.page(wanted.page(i));
            if (page == null) {
              continue;
            }
            long mask = lacking(cache, page, snapshot, wanted.mask(i), alone);
            if (alone) {
              for (; mask != 0; mask &= mask - 1) {
                asks.add(
                    oneSlot(Ids.of(page.id, Long.numberOfTrailingZeros(mask)), page, snapshot));
              }
            } else if (mask != 0) {
              asks.add(new Ask(new PageQuery(page.id, mask, 0, false), null));
            }
          }
        });
    return asks;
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
    List<Ask> asks = new ArrayList<>();
    for (Page page : cache.takeStale(PAGES_TAKEN_ALONG)) {
      long stale = lacking(cache, page, snapshot, Ids.ALL_SLOTS, false);
      if (stale != 0) {
        asks.add(smallValues(page, stale, snapshot));
      }
    }
    asks.removeIf(ask -> ask.query().page() == except);
    if (asks.isEmpty()) {
      return;
    }
    refreshingIn = session.counters.sessions();
    session.post(
        request(snapshot, asks),
        reply -> {
          refreshingIn = 0;
          install(cache, snapshot, asks, reply);
        });
  }

  private void fetchPages(Cache cache, long snapshot, List<Ask> asks) {
    boolean anyWhole = asks.stream().anyMatch(ask -> ask.query().wantsWholePage());
    fetchAll(cache, snapshot, asks, anyWhole ? Batching.WHOLE_PAGES : Batching.PARTS);
  }

  private void fetchAll(Cache cache, long snapshot, List<Ask> asks, Batching batching) {
    fetchAll(cache, snapshot, asks, batching, this::newDeadline, answer -> {});
  }

  private void fetchAll(
      Cache cache,
      long snapshot,
      List<Ask> asks,
      Batching batching,
      Supplier<Deadline> deadlines,
      Consumer<PageImage> told) {
    if (!asks.isEmpty()) {
      session.counters.onFetchWaits(Math.ceilDiv(asks.size(), batching.queries * batching.calls));
    }
    ArrayDeque<Exchange> ahead = new ArrayDeque<>();
    for (int next = 0; next < asks.size() || !ahead.isEmpty(); ) {
      for (; next < asks.size() && ahead.size() < batching.calls; next += batching.queries) {
        List<Ask> some = asks.subList(next, Math.min(next + batching.queries, asks.size()));
        ahead.add(submit(cache, snapshot, some, () -> {}));
      }
      Reply reply = new Caller(session, deadlines.get()).finish(ahead.removeFirst());
      Caller.expect(reply, Reply.Pages.class).pages().forEach(told);
    }
  }

  private Exchange submit(Cache cache, long snapshot, List<Ask> asks, Runnable onInstalled) {
    return session.submit(
        cache,
        request(snapshot, asks),
        reply -> {
          install(cache, snapshot, asks, reply);
          onInstalled.run();
        });
  }

  private static Request request(long snapshot, List<Ask> asks) {
    return new Request.Fetch(snapshot, asks.stream().map(Ask::query).toList());
  }

  private static void install(Cache cache, long snapshot, List<Ask> asks, Reply reply) {
    if (reply instanceof Reply.Pages(List<PageImage> images)) {
      for (int i = 0; i < asks.size(); i++) {
        if (images.size() != asks.size() || images.get(i).page() != asks.get(i).query().page()) {
          throw new MalformedException("the pages that came are not those asked for");
        }
        cache.install(snapshot, asks.get(i), images.get(i));
      }
    }
  }
}
