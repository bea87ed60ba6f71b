package dev.keelson.client.internal.view;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.Watch.Change;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One watch. It works in rounds, one at a time: a round reads the objects that may have changed at
 * one snapshot, and reports those that are newer than the last round's snapshot. So it misses
 * nothing, however the cache got there.
 *
 * <p>Each round has a fresh thread. An idle watch therefore costs none, and whatever a listener
 * does to its thread, such as throwing or interrupting, ends with the round.
 *
 * <p>The methods that are not private need the client's lock.
 */
final class Watcher {
  private static final System.Logger LOG = System.getLogger(Watcher.class.getName());

  /** How often a watch looks by itself while the gateway is not tracking all its pages. */
  private static final long POLL_NANOS = 1_000_000_000;

  final ObjectSet objects;

  private final Session session;
  private final Fetcher fetcher;
  private final Consumer<List<Change>> listener;

  // Guarded by the client's lock.
  private @Nullable PageMasks suspects;
  private boolean running;
  private boolean pollScheduled;
  private volatile boolean stopped;

  // Only the running round uses these.
  private Cache cache;

  /** Every change up to this number has been reported. */
  private long reported;

  /** Whether the last round left every page tracked, so that the cache notes all changes. */
  private boolean tracked = true;

  Watcher(
      Session session,
      Fetcher fetcher,
      ObjectSet objects,
      Consumer<List<Change>> listener,
      Cache cache,
      long since) {
    this.session = session;
    this.fetcher = fetcher;
    this.objects = objects;
    this.listener = listener;
    this.cache = cache;
    this.reported = since;
  }

  /** Has the next round look at those of these slots that it watches. */
  void check(long page, long slots) {
    long watched = slots & objects.maskOf(page);
    if (watched != 0) {
      suspects = suspects == null ? new PageMasks() : suspects;
      suspects.addAt(suspects.indexOf(page), watched);
      startRound();
    }
  }

  void checkAll() {
    suspects = new PageMasks();
    suspects.addAll(objects);
    startRound();
  }

  void stop() {
    stopped = true;
  }

  private void startRound() {
    if (!running && !stopped && suspects != null) {
      running = true;
      session.platform.startPreemptible("keelson-watch", this::round);
    }
  }

  private void round() {
    boolean afresh = !tracked;
    tracked = false;
    try {
      report(collect(afresh));
    } catch (KeelsonException | IllegalStateException e) {
      LOG.log(Level.DEBUG, "A watch will try again", e);
    } finally {
      session.runInOrder(
          () -> {
            running = false;
            if (!tracked && !pollScheduled) {
              pollScheduled = true;
              session.platform.schedule(POLL_NANOS, this::poll);
            }
            startRound();
          });
    }
  }

  private void poll() {
    session.runInOrder(
        () -> {
          pollScheduled = false;
          checkAll();
        });
  }

  /** After a round that failed or left a page untracked, the suspects do not tell all. */
  private List<Change> collect(boolean afresh) {
    if (cache.isVoid()) {
      cache = session.cache();
      reported = -1; // In another history anything may differ.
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
    try (view) {
      ObjectSet wanted = afresh ? objects : taken.toSet();
      fetcher.track(cache, view.snapshot(), wanted);
      LongStream.Builder candidates = LongStream.builder();
      boolean allTracked = session.callInOrder(() -> survey(wanted, view.snapshot(), candidates));
      long[] ids = candidates.build().filter(id -> view.version(id) > reported).toArray();
      List<byte @Nullable []> values = view.getMany(ids);
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < ids.length; i++) {
        changes.add(new Change(ids[i], view.version(ids[i]), values.get(i)));
      }
      changes.sort(Comparator.comparingLong(Change::version));
      reported = view.snapshot();
      tracked = allTracked;
      return changes;
    }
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
          page != null && page.isTracked() && Asks.unknown(page, wanted.mask(i)) == 0;
      allTracked &= followed;
      for (long rest = wanted.mask(i); rest != 0; rest &= rest - 1) {
        int slot = Long.numberOfTrailingZeros(rest);
        if (page == null || !followed || page.number(slot) > reported) {
          candidates.add(Ids.of(wanted.page(i), slot));
        }
        if (page != null && Asks.unknown(page, 1L << slot) == 0 && page.number(slot) > snapshot) {
          check(page.id, 1L << slot);
        }
      }
    }

    return allTracked;
  }

  private void report(List<Change> changes) {
    if (changes.isEmpty() || stopped) {
      return;
    }
    try {
      listener.accept(Collections.unmodifiableList(changes));
    } catch (RuntimeException e) {
      LOG.log(Level.WARNING, "A watch's listener threw. The watch goes on.", e);
    }
  }
}
