package dev.keelson.client.internal.view;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Rights;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The client's watches, indexed by page. A push only moves the cache, which notes the watched
 * objects that changed. This class hands each to the {@link Watcher}s that it concerns, and tells
 * the gateway what is watched.
 */
public final class Watches implements Session.Participant {
  private static final System.Logger LOG = System.getLogger(Watches.class.getName());

  /** Up to this many watches fetch for themselves, so that none waits for another's shard. */
  private static final int FEW_WATCHERS = 8;

  /** More share their fetches in groups of this size. */
  private static final int GROUP_WATCHERS = 1024;

  /** How often a watch looks by itself while the gateway is not tracking all its pages. */
  private static final long POLL_NANOS = 1_000_000_000;

  private final Session session;
  private final Fetcher fetcher;
  private final Refiller refiller;
  private final Reports reports;
  private final WatchThreads threads;
  private final Set<Watcher> watchers = new LinkedHashSet<>();
  private final Map<Long, Set<Watcher>> byPage = new HashMap<>();
  private int watchedObjects;
  private long polledNanos;
  private Rights rightsSeen = Rights.FULL;
  private boolean gatewayTold = true;

  /** The whole set is sent each time, so a burst of new watches shares one message a tick. */
  private boolean toldSinceTick;

  public Watches(Session session, Fetcher fetcher, Refiller refiller) {
    this.session = session;
    this.fetcher = fetcher;
    this.refiller = refiller;
    this.polledNanos = session.platform.nanoTime();
    this.threads = new WatchThreads(session);
    this.reports = new Reports(session.cache().budget.reports);
  }

  public Watch watch(Cache cache, ObjectSet objects, Consumer<List<Watch.Change>> listener) {
    return open(cache, objects, null, fetcher.readIndex(cache, fetcher.newDeadline()), listener);
  }

  /**
   * Tells of the changes after this commit to these very objects, and to no parts under them. It
   * also tells once the client has other pages of roots than the query had, as after a grant.
   */
  public Watch watchForQuery(
      Cache cache, ObjectSet objects, long since, List<Long> rootPages, Runnable onChanged) {
    return open(cache, objects, rootPages, since, changes -> onChanged.run());
  }

  private Watch open(
      Cache cache,
      ObjectSet objects,
      @Nullable List<Long> queryRootPages,
      long since,
      Consumer<List<Watch.Change>> listener) {
    for (int i = 0; i < objects.pageCount(); i++) {
      if (!cache.rights().mayRead(objects.page(i))) {
        throw new AccessDeniedException(
            cache
                .rights()
                .denialOf(new PageQuery(objects.page(i), objects.mask(i), 0, true))
                .message());
      }
    }
    Watcher watcher =
        new Watcher(
            session,
            fetcher,
            refiller,
            reports,
            threads,
            objects,
            queryRootPages == null ? this::move : null,
            listener,
            cache,
            since);
    watcher.queryRootPages = queryRootPages;
    session.runInOrder(() -> add(watcher));
    session.flush();
    return () -> {
      session.runInOrder(() -> remove(watcher));
      session.flush();
    };
  }

  public void close() {
    session.runInOrder(
        () -> {
          watchers.forEach(Watcher::stop);
          watchers.clear();
        });
  }

  @Override
  public void onOpened() {
    gatewayTold = watchers.isEmpty();
    onTick();
    watchers.forEach(Watcher::onNewSession);
    start(watchers, false);
  }

  @Override
  public void onAnswer() {
    Rights rights = session.cache().rights();
    if (rights.isRestricted() && !rights.equals(rightsSeen)) {
      rightsSeen = rights;
      gatewayTold &= watchers.isEmpty();
      watchers.forEach(Watcher::suspectAll);
      start(watchers, false);
    }
    PageMasks changed = session.cache().watched.takeChanges();
    if (changed == null) {
      return;
    }
    Set<Watcher> concerned = new LinkedHashSet<>();
    for (int i = 0; i < changed.pageCount(); i++) {
      for (Watcher watcher : byPage.getOrDefault(changed.page(i), Set.of())) {
        watcher.suspect(changed.page(i), changed.mask(i));
        concerned.add(watcher);
      }
    }
    start(concerned, true);
  }

  @Override
  public void onTick() {
    threads.onTick();
    long now = session.platform.nanoTime();
    if (now - polledNanos >= POLL_NANOS) {
      polledNanos = now;
      watchers.forEach(Watcher::poll);
    }
    toldSinceTick = false;
    tellGateway();
  }

  @Override
  public boolean isRelying() {
    return !watchers.isEmpty() || !gatewayTold;
  }

  /** Starts the rounds that are due. If their suspects have changed, they need the values too. */
  private void start(Collection<Watcher> concerned, boolean haveChanged) {
    List<Watcher> due = new ArrayList<>(concerned);
    due.removeIf(watcher -> !watcher.reserve());
    if (due.size() <= FEW_WATCHERS) {
      due.forEach(Watcher::resume);
    } else {
      session.platform.startPreemptible("keelson-watches", () -> startInGroups(due, haveChanged));
    }
  }

  private void startInGroups(List<Watcher> due, boolean haveChanged) {
    boolean fetching = true;
    for (int from = 0; from < due.size(); from += GROUP_WATCHERS) {
      List<Watcher> group = due.subList(from, Math.min(due.size(), from + GROUP_WATCHERS));
      fetching = fetching && fetchFor(group, haveChanged);
      group.forEach(watcher -> session.runInOrder(watcher::resume));
    }
  }

  /** Tells whether it succeeded. If not, each round fetches what it lacks. */
  private boolean fetchFor(List<Watcher> group, boolean haveChanged) {
    PageMasks suspects = new PageMasks();
    session.runInOrder(() -> group.forEach(watcher -> watcher.addSuspectsTo(suspects)));
    try (PinnedView view = new PinnedView(session, fetcher, session.cache())) {
      fetcher.track(view.cache, view.snapshot(), suspects.toSet());
      if (haveChanged) {
        LongStream.Builder ids = LongStream.builder();
        suspects.toSet().forEach(ids::add);
        view.prefetch(ids.build().toArray());
      }
      return true;
    } catch (KeelsonException | IllegalStateException | OutOfMemoryError e) {
      LOG.log(Level.DEBUG, "Watches will fetch one by one", e);
      return false;
    }
  }

  /** Changes what a watch follows, unless that would pass the limit. */
  private boolean move(Watcher watcher, ObjectSet objects) {
    if (!watchers.contains(watcher) || !fits(objects)) {
      return false;
    }
    unindex(watcher);
    watcher.indexed = objects;
    index(watcher);
    tellGateway();
    return true;
  }

  private boolean fits(ObjectSet objects) {
    Cache cache = session.cache();
    int total = watchedObjects;
    for (int i = 0; i < objects.pageCount(); i++) {
      total += Long.bitCount(objects.mask(i) & ~cache.watched.slots(objects.page(i)));
    }
    return total <= Limits.WATCHED_OBJECTS;
  }

  private void add(Watcher watcher) {
    if (!fits(watcher.indexed)) {
      throw new LimitExceededException(
          "A client watches at most " + Limits.WATCHED_OBJECTS + " objects");
    }
    watchers.add(watcher);
    index(watcher);
    tellGateway();
    watcher.checkAll();
  }

  private void index(Watcher watcher) {
    ObjectSet objects = watcher.indexed;
    Cache cache = session.cache();
    for (int i = 0; i < objects.pageCount(); i++) {
      long page = objects.page(i);
      byPage.computeIfAbsent(page, key -> new LinkedHashSet<>()).add(watcher);
      setWatched(page, cache.watched.slots(page) | objects.mask(i));
    }
  }

  private void remove(Watcher watcher) {
    if (!watchers.remove(watcher)) {
      return;
    }
    watcher.stop();
    unindex(watcher);
    tellGateway();
  }

  private void unindex(Watcher watcher) {
    for (int i = 0; i < watcher.indexed.pageCount(); i++) {
      long page = watcher.indexed.page(i);
      Set<Watcher> others = Objects.requireNonNull(byPage.get(page));
      others.remove(watcher);
      if (others.isEmpty()) {
        byPage.remove(page);
      }
      long slots = 0;
      for (Watcher other : others) {
        slots |= other.indexed.maskOf(page);
      }
      setWatched(page, slots);
    }
  }

  private void setWatched(long page, long slots) {
    long before = session.cache().watched.slots(page);
    if (slots != before) {
      watchedObjects += Long.bitCount(slots) - Long.bitCount(before);
      session.cache().setWatched(page, slots);
      gatewayTold = false;
    }
  }

  /** The answer brings what has changed meanwhile, so telling the gateway late loses nothing. */
  private void tellGateway() {
    if (!gatewayTold && !toldSinceTick) {
      gatewayTold = true;
      toldSinceTick = true;
      long[] pages =
          byPage.keySet().stream()
              .mapToLong(page -> page)
              .filter(session.cache().rights()::mayRead)
              .toArray();
      session.post(
          new Request.Watch(ObjectSet.ofPages(pages, session.cache().watched::slots)),
          reply -> gatewayTold &= reply instanceof Reply.Done);
    }
  }
}
