package dev.keelson.client.internal;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.Watch;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The client's watches. A push only moves the cache and wakes their threads. Each thread then
 * reports the objects whose versions are newer than its last report, so it misses nothing, however
 * the cache got there.
 */
final class Watches implements Session.Tenant {
  private static final System.Logger LOG = System.getLogger(Watches.class.getName());

  /** How often a watch looks by itself while the gateway is not tracking all its pages. */
  private static final long POLL_NANOS = 1_000_000_000;

  private static final long FOR_EVER_NANOS = Long.MAX_VALUE / 4;

  private final Session session;
  private final Fetcher fetcher;
  private final long timeoutNanos;
  private final Set<Watcher> watchers = new LinkedHashSet<>();
  private ObjectSet watched = ObjectSet.EMPTY;
  private boolean gatewayTold = true;

  Watches(Session session, Fetcher fetcher, long timeoutNanos) {
    this.session = session;
    this.fetcher = fetcher;
    this.timeoutNanos = timeoutNanos;
  }

  Watch watch(Cache cache, ObjectSet objects, Consumer<List<Watch.Change>> listener) {
    Watcher watcher =
        new Watcher(objects, listener, cache, fetcher.sync(cache, fetcher.newDeadline()));
    try (var _ = session.lock()) {
      watchers.add(watcher);
      ObjectSet all = union();
      if (all.size() > Limits.WATCHED_OBJECTS) {
        watchers.remove(watcher);
        throw new LimitExceededException(
            "A client watches at most " + Limits.WATCHED_OBJECTS + " objects");
      }
      setWatched(all);
    }
    session.flush();
    session.platform.start("keelson-watch", watcher::run);
    return watcher;
  }

  void close() {
    try (var _ = session.lock()) {
      watchers.forEach(Watcher::wake);
      watchers.clear();
    }
  }

  @Override
  public void onOpened() {
    gatewayTold = watchers.isEmpty();
    onTick();
    watchers.forEach(Watcher::wake);
  }

  @Override
  public void onAnswer() {
    if (session.cache().takeWatchedChanged()) {
      watchers.forEach(Watcher::wake);
    }
  }

  @Override
  public void onTick() {
    if (!gatewayTold) {
      gatewayTold = true;
      session.post(new Request.Watch(watched), reply -> gatewayTold &= reply instanceof Reply.Done);
    }
  }

  @Override
  public boolean isRelying() {
    return !watchers.isEmpty();
  }

  private ObjectSet union() {
    PageMasks all = new PageMasks();
    watchers.forEach(watcher -> all.addAll(watcher.objects));
    return all.toSet();
  }

  private void setWatched(ObjectSet all) {
    watched = all;
    session.cache().setWatched(all);
    gatewayTold = false;
    onTick();
  }

  private final class Watcher implements Watch {
    final ObjectSet objects;
    private final Consumer<List<Change>> listener;
    private Cache cache;

    /** Every change up to this number has been reported. */
    private long reported;

    private boolean tracked = true;
    private Platform.@Nullable Signal signal;

    Watcher(ObjectSet objects, Consumer<List<Change>> listener, Cache cache, long reported) {
      this.objects = objects;
      this.listener = listener;
      this.cache = cache;
      this.reported = reported;
    }

    @Override
    public void close() {
      try (var _ = session.lock()) {
        if (watchers.remove(this)) {
          wake();
          setWatched(union());
        }
      }
      session.flush();
    }

    void wake() {
      if (signal != null) {
        signal.raise();
        signal = null;
      }
    }

    void run() {
      while (true) {
        Platform.Signal next = session.platform.newSignal();
        try (var _ = session.lock()) {
          if (!watchers.contains(this)) {
            return;
          }
          signal = next;
        }
        try {
          report(collect());
        } catch (KeelsonException | IllegalStateException e) {
          LOG.log(Level.DEBUG, "A watch will try again", e);
          tracked = false;
        }
        next.await(session.platform.nanoTime() + (tracked ? FOR_EVER_NANOS : POLL_NANOS));
      }
    }

    private List<Change> collect() {
      if (cache.isVoid()) {
        cache = session.cache();
        reported = -1; // In another history anything may differ.
      }
      if (!tracked) {
        fetcher.sync(cache, fetcher.newDeadline());
      }
      try (PinnedView view = new PinnedView(session, fetcher, cache, timeoutNanos)) {
        fetcher.track(cache, view.snapshot(), objects);
        long[] ids = suspects().filter(id -> view.version(id) > reported).toArray();
        List<byte @Nullable []> values = view.getMany(ids);
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < ids.length; i++) {
          changes.add(new Change(ids[i], view.version(ids[i]), values.get(i)));
        }
        changes.sort(Comparator.comparingLong(Change::version));
        reported = view.snapshot();
        return changes;
      }
    }

    /** The objects that may have changed. Also finds out whether all pages are tracked. */
    private LongStream suspects() {
      PageMasks suspects = new PageMasks();
      tracked = true;
      for (int i = 0; i < objects.pageCount(); i++) {
        Page page = cache.page(objects.page(i));
        boolean followed = page != null && page.isTracked();
        tracked &= followed;
        if (page == null || !followed || page.newest() > reported) {
          suspects.addAt(suspects.indexOf(objects.page(i)), objects.mask(i));
        }
      }
      LongStream.Builder ids = LongStream.builder();
      suspects.toSet().forEach(ids);
      return ids.build();
    }

    private void report(List<Change> changes) {
      try (var _ = session.lock()) {
        if (changes.isEmpty() || !watchers.contains(this)) {
          return;
        }
      }
      try {
        listener.accept(Collections.unmodifiableList(changes));
      } catch (RuntimeException e) {
        LOG.log(Level.WARNING, "A watch's listener threw. The watch goes on.", e);
      }
    }
  }
}
